#pragma once

#include <algorithm>

#include "base/runtime.h"

namespace shardkeep {

// How long answers usually take, smoothed as TCP does it.
class Latency {
 public:
  explicit Latency(Duration least_patience) : least_patience_(least_patience) {}

  void add(Duration sample) {
    // One crawling node must not teach us to wait for it.
    sample = std::min(sample, 2 * patience());
    deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / 8;
    mean_ += (sample - mean_) / 8;
  }

  Duration mean() const { return mean_; }

  // An answer that takes longer than this is probably not coming soon.
  Duration patience() const {
    return std::clamp(2 * mean_ + 4 * deviation_, least_patience_, kMostPatience);
  }

 private:
  // After a pause or a partition, a whole batch of answers is as late as that was long.
  static constexpr Duration kMostPatience = 1s;

  Duration least_patience_;
  Duration mean_{};
  Duration deviation_{};
};

}  // namespace shardkeep
