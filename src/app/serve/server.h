// `shardkeep serve`: the calls of sessions over HTTP, for programs without the library.
#pragma once

#include <string>

#include "base/bytes.h"
#include "shardkeep/client.h"

namespace shardkeep::serve {

struct ServeOptions {
  std::string listen = "127.0.0.1:7480";  // With a slash, it is the path of a Unix socket.
  std::string certificate;                // With this and `key`, callers need TLS.
  std::string key;
  uint64_t memory_bytes = 2048 * kMiB;
  uint32_t connections = 16'384;
};

// Runs until SIGTERM or SIGINT, and then ends the process at once: it holds nothing that a restart
// loses. Throws a FatalError if it cannot start.
void run_server(const ClientOptions& cluster, const ServeOptions& options);

}  // namespace shardkeep::serve
