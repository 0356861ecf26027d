// The yardstick of the resume benchmark: bare TCP that puts a session's bytes where the client
// does. Eight connections each carry an eighth of every block, as eight holders would.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace shardkeep::bench {

// Prints its loopback port, and then sends an eighth of `bytes` with sendfile to each caller.
// Returns when the standard input ends. Both functions throw std::system_error.
void serve_bare_tcp(size_t bytes);

// Fills `into`, which is a whole number of blocks, from that port.
void pull_bare_tcp(uint16_t port, std::span<std::byte> into);

}  // namespace shardkeep::bench
