// The bytes of a write are a function of its session and its number, so they need not be kept.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "sim/model/state.h"

namespace shardkeep::sim {

inline std::vector<std::byte> contents_of(uint64_t session, CallNumber write, size_t size) {
  std::vector<std::byte> bytes(size);
  uint64_t state = session ^ write;
  for (std::byte& byte : bytes) {
    state = state * 6364136223846793005 + 1442695040888963407;
    byte = static_cast<std::byte>(state >> 56);
  }
  return bytes;
}

}  // namespace shardkeep::sim
