// The bytes of a write are a function of its session and its number, so they need not be kept.
#pragma once

#include <map>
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

// Those of the blocks of one name. A block that a fork has inherited keeps its writer's key.
class Contents {
 public:
  explicit Contents(uint64_t seed) : seed_(seed) {}

  uint64_t seed() const { return seed_; }
  uint64_t key_of(CallNumber write) const {
    return inherited_.contains(write) ? inherited_.at(write) : seed_ ^ write;
  }
  std::vector<std::byte> of(CallNumber write, size_t size) const {
    return contents_of(key_of(write), 0, size);
  }
  void inherit(CallNumber number, uint64_t key) { inherited_[number] = key; }

 private:
  uint64_t seed_;
  std::map<CallNumber, uint64_t> inherited_;
};

}  // namespace shardkeep::sim
