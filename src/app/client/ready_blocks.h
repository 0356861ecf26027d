// The way to the client's thread and back can take as long as a block does to arrive. So a stream's
// blocking `next` brings along some blocks that are ready, for the calls that follow soon. They
// remain the stream's own until it is told that they were taken.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "base/runtime.h"
#include "shardkeep/types.h"

namespace shardkeep {

// For any thread.
class ReadyBlocks {
 public:
  void offer(std::vector<Block> blocks) {
    const std::lock_guard lock(mutex_);
    last_first_.assign(blocks.rbegin(), blocks.rend());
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

  // Gives the index after that of the last block taken.
  uint32_t withdraw() {
    const std::lock_guard lock(mutex_);
    last_first_.clear();
    return taken_below_;
  }

 private:
  // Short beside the second within which a stream notices that its owner is deposed.
  static constexpr Duration kFreshFor = 50ms;

  std::mutex mutex_;
  std::vector<Block> last_first_;
  Time stale_at_;
  uint32_t taken_below_ = 0;
};

}  // namespace shardkeep
