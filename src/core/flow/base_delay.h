// The one-way delay of an empty path, from which the time spent in queues follows (as in RFC 6817).
//
// A sample is the difference between readings of two hosts' clocks. Their offset is unknown, but it
// cancels when the least recent sample is subtracted.
#pragma once

#include <algorithm>

#include "base/runtime.h"
#include "core/flow/tuning.h"

namespace shardkeep {

class BaseDelay {
 public:
  void add(Duration sample, Time now) {
    const bool follows_another = now < period_ends_ + flow::kBaseDelayPeriod;
    change_ = follows_another ? std::chrono::abs(sample - latest_) : Duration{};
    if (now >= period_ends_) {
      previous_ = follows_another ? current_ : Duration::max();
      current_ = Duration::max();
      period_ends_ = now + flow::kBaseDelayPeriod;
    }
    current_ = std::min(current_, sample);
    latest_ = sample;
  }

  Duration least() const { return std::min({latest_, current_, previous_}); }
  // How much longer than the least the latest sample was.
  Duration latest_queueing() const { return latest_ - least(); }
  // By how much it differed from the one before. The mean of this is the jitter of RFC 3550.
  Duration latest_change() const { return change_; }

 private:
  Duration current_ = Duration::max();
  Duration previous_ = Duration::max();
  Duration latest_{};
  Duration change_{};
  Time period_ends_ = Time::min();
};

}  // namespace shardkeep
