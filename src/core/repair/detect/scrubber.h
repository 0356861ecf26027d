// Continuously verifies all that this node holds against its checksums. The store drops what is
// corrupt, and the damage reporter tells the steward.
#pragma once

#include "core/store/storage.h"

namespace shardkeep::repair {

class Scrubber {
 public:
  Scrubber(Runtime& runtime, Storage& store);

 private:
  bool begin_anywhere();
  void step_after(Duration pause);
  void step_when_idle();
  void step();
  size_t scrub(HoldingKey key, RecordId id, size_t size);

  Runtime& runtime_;
  Storage& store_;
  HoldingKey key_;  // Where the next step begins.
  RecordId record_;
  bool is_partial_round_ = false;  // It did not begin at the first fragment.
  size_t bytes_since_pause_ = 0;
  Pending timer_;
};

}  // namespace shardkeep::repair
