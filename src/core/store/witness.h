// The proof that a node's memory is intact and current (R4). A witness is a few words outside the
// arena that hold a digest of all of the arena's entries. It outlives the process, as the arena
// does, but is not copied or put back with it. So an arena that is old, empty or damaged does not
// match it. spec/witness.pml checks the order of the stores.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/ids.h"

namespace shardkeep {

// How the arena and its witness make a change visible to the next process: with a single store that
// cannot be torn, and across which no other store is reordered. A process that is killed has
// therefore made either this store and all before it, or not this one.
inline void publish(uint64_t& word, uint64_t value) {
  std::atomic_ref(word).store(value, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// A witness of all zeros, as new memory is, matches no arena. Only the process that has the arena
// may use it.
class Witness {
 public:
  // Call this at the start, before the arena changes. The incarnation is kept if `found` is the
  // digest that the last process left, and becomes `fresh` otherwise. Returns whether it was kept.
  bool begin(uint64_t found, Incarnation fresh);

  Incarnation incarnation() const { return Incarnation{incarnation_}; }
  // Gives up the votes of the present incarnation.
  void renew(Incarnation fresh);

  // These go before and after the store that adds or removes an entry. A process that is killed
  // between them has told nobody of the change, so either digest matches.
  void prepare(uint64_t entry_digest);
  void commit();

 private:
  uint64_t incarnation_ = 0;
  uint64_t digest_ = 0;  // The XOR of the digests of the label and of every entry.
  uint64_t next_digest_ = 0;
  [[maybe_unused]] uint64_t spare_ = 0;  // Older programs need a segment of this size.
};

}  // namespace shardkeep
