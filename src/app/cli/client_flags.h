// The flags that the commands which talk to a cluster share.
#pragma once

#include <CLI/CLI.hpp>
#include <chrono>
#include <optional>

#include "shardkeep/client.h"

namespace shardkeep::cli {

// Adds a command with the flags that fill in `client`.
CLI::App& add_client_command(CLI::App& app, ClientOptions& client, const char* name,
                             const char* help);

void add_seconds(CLI::App& command, const char* flag, std::chrono::milliseconds& time,
                 const char* help);
// `--ttl none` gives zero.
void add_ttl(CLI::App& command, std::optional<std::chrono::milliseconds>& ttl, const char* help);
void add_owner(CLI::App& command, std::string& label);
CLI::Option* add_snapshot(CLI::App& command, const char* flag, std::optional<uint64_t>& id,
                          const char* help);

}  // namespace shardkeep::cli
