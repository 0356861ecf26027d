// Spaces work out, so that its bytes move at no more than a given rate.
#pragma once

#include <algorithm>

#include "base/runtime.h"

namespace shardkeep {

inline Duration time_to_move(uint64_t bytes, double bytes_per_s) {
  const std::chrono::duration<double> seconds(static_cast<double>(bytes) / bytes_per_s);
  return std::chrono::duration_cast<Duration>(seconds);
}

class Pacer {
 public:
  // No further work may begin before this time.
  Time next() const { return next_; }
  void begin(Duration takes, Time now) { next_ = std::max(next_, now - kSlack) + takes; }

 private:
  static constexpr Duration kSlack = 1ms;  // Work may catch up by this much, as timers fire late.

  Time next_ = Time::min();
};

}  // namespace shardkeep
