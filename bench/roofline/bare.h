// The floor under the product's figures: a program that does only what must be done to each byte.
// It moves fragments over TCP in sealed records of TLS's size, and codes and checksums them, with
// the product's own cipher and kernels. It has no handshake, protocol or flow control, and its
// threads share nothing.
//
// All functions throw std::runtime_error if they fail.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"

namespace shardkeep::bench {

// Prints its address, and serves from an arena of this size until the standard input ends.
void serve_bare(const std::string& ip, size_t arena_bytes);

struct BareServers {
  std::vector<std::string> addresses;
  size_t connections;  // To all of them together. It is a power of two.
};

// Both take a whole number of usual blocks, and use a thread for each core, up to one for each
// connection. `decoded` is how many of each block's fragments are computed from parity.
void pull_bare(const BareServers& servers, ByteSpan into, int decoded, int times);
void push_bare(const BareServers& servers, ByteView from);

}  // namespace shardkeep::bench
