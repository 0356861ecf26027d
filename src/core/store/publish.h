// The one way in which the arena and its witness make a change visible to the next process.
#pragma once

#include <atomic>
#include <cstdint>

namespace shardkeep {

// A single store that cannot be torn, and across which no other store is reordered. A process that
// is killed has therefore made either this store and all before it, or not this one.
inline void publish(uint64_t& word, uint64_t value) {
  std::atomic_ref(word).store(value, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace shardkeep
