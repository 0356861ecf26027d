// Spaces work out, so that its bytes move at no more than a given rate.
#pragma once

#include <algorithm>

#include "core/flow/tuning.h"

namespace shardkeep {

inline Duration time_to_move(uint64_t bytes, double bytes_per_s) {
  const std::chrono::duration<double> seconds(static_cast<double>(bytes) / bytes_per_s);
  return std::chrono::duration_cast<Duration>(seconds);
}

class Pacer {
 public:
  // No further work may begin before this time.
  Time next() const { return next_; }
  void begin(Duration takes, Time now) {
    next_ = std::max(next_, now - flow::kPacingSlack) + takes;
  }

 private:
  Time next_ = Time::min();
};

}  // namespace shardkeep
