// A cache of a stream's next blocks for the calling thread. A trip to the client's thread and back
// can take as long as a block takes to arrive, so a call for one block brings along some ready
// blocks for the calls that follow. A blocking call then needs no such trip, and an asynchronous
// one a single turn of that thread's loop. The stream keeps them until it is told that they were
// taken.
#pragma once

#include <algorithm>
#include <mutex>
#include <optional>
#include <vector>

#include "base/runtime.h"
#include "shardkeep/types.h"

namespace shardkeep {

// All methods are thread-safe.
class ReadyBlocks {
 public:
  void offer(std::vector<Block> blocks) {
    std::ranges::reverse(blocks);
    const std::lock_guard lock(mutex_);
    last_first_ = std::move(blocks);
    stale_at_ = Time::clock::now() + kFreshFor;
  }

  std::optional<Block> take() {
    const std::lock_guard lock(mutex_);
    if (last_first_.empty() || Time::clock::now() >= stale_at_) return std::nullopt;
    Block block = std::move(last_first_.back());
    last_first_.pop_back();
    taken_below_ = block.info.index + 1;
    return block;
  }

  // Empties the cache, and returns the index after that of the last block taken.
  uint32_t withdraw() {
    const std::lock_guard lock(mutex_);
    last_first_.clear();
    return taken_below_;
  }

 private:
  // Much shorter than the second within which a stream notices that its owner has been fenced.
  static constexpr Duration kFreshFor = 50ms;

  std::mutex mutex_;
  std::vector<Block> last_first_;
  Time stale_at_;
  uint32_t taken_below_ = 0;
};

}  // namespace shardkeep
