// Generates blocks from seeds, so that a test can check any read without keeping a copy.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <vector>

#include "base/bytes.h"

namespace shardkeep::rig {

using Content = std::vector<std::byte>;

// No two seeds or offsets give the same word, so a stale, mixed or misplaced fragment cannot be
// taken for the right one.
inline Content content(uint64_t seed, size_t size) {
  Content bytes(size + sizeof(uint64_t));
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    uint64_t word = ((seed << 25) + offset + 1) * 0x9e37'79b9'7f4a'7c15;
    word ^= word >> 32;
    std::memcpy(&bytes[offset], &word, sizeof word);
  }
  bytes.resize(size);
  return bytes;
}

inline bool same(ByteView left, ByteView right) {
  return left.size() == right.size() &&
         (left.empty() || std::memcmp(left.data(), right.data(), left.size()) == 0);
}

}  // namespace shardkeep::rig
