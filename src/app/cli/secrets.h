// `shardkeep certs`, `keys` and `token`. They work on a folder, and talk to no cluster.
#pragma once

#include <CLI/CLI.hpp>

#include "shardkeep/result.h"

namespace shardkeep::cli {

void add_secret_commands(CLI::App& app);

}  // namespace shardkeep::cli
