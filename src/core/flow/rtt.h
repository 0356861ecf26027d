// How long answers usually take, smoothed as TCP does it (RFC 6298).
#pragma once

#include <algorithm>

#include "base/runtime.h"
#include "core/flow/tuning.h"

namespace shardkeep {

class RttEstimator {
 public:
  void add(Duration sample) {
    if (!has_samples()) {
      mean_ = std::clamp(sample, Duration(1), flow::kMostSilence);
      deviation_ = mean_ / 2;
      return;
    }
    // One slow node, or a batch of answers after a pause, must not teach us to wait that long.
    sample = std::clamp(sample, Duration(1), 2 * std::max(timeout(), flow::kLeastSilence));
    deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / 8;
    mean_ += (sample - mean_) / 8;
  }

  bool has_samples() const { return mean_ > Duration{}; }
  Duration mean() const { return mean_; }
  // An answer that takes longer than this is probably not coming soon.
  Duration timeout() const { return std::min(2 * mean_ + 4 * deviation_, flow::kMostSilence); }

 private:
  Duration mean_{};
  Duration deviation_{};
};

}  // namespace shardkeep
