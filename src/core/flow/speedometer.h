// How much faster a process's link is than the 1 Gbit/s up to which the figures for pacing hold as
// they are written. At 25 Gbit/s, a queue of 10 ms would be fifteen blocks long.
#pragma once

#include <algorithm>

#include "base/runtime.h"

namespace shardkeep {

// It goes by long stretches, since what piled up in the sockets while the process stood still
// arrives at any speed.
class Speedometer {
 public:
  // `busy` is for how long something has been due, since the last arrival.
  void add(size_t bytes, Duration busy) {
    stretch_bytes_ += bytes;
    stretch_ += busy;
    if (stretch_bytes_ < kStretchBytes || stretch_ == Duration{}) return;
    const double bytes_per_s = static_cast<double>(std::exchange(stretch_bytes_, 0)) /
                               std::chrono::duration<double>(std::exchange(stretch_, {})).count();
    speed_ = std::clamp(std::max(bytes_per_s / kUnitBytesPerS, speed_ * kFading), 1.0, kHighest);
  }

  double speed() const { return speed_; }

 private:
  static constexpr size_t kStretchBytes = 8 * kMiB;
  static constexpr double kUnitBytesPerS = 125e6;
  static constexpr double kFading = 0.98;
  // Delays that are shorter still would be lost in the noise of the hosts' schedulers.
  static constexpr double kHighest = 12;

  size_t stretch_bytes_ = 0;
  Duration stretch_{};
  double speed_ = 1;
};

}  // namespace shardkeep
