// The longest of recent durations. It rises at once and halves every second, so even a node that
// makes no more calls soon forgets a slow period.
#pragma once

#include <algorithm>

#include "base/runtime.h"

namespace shardkeep {

class DecayingMax {
 public:
  Duration at(Time now) const {
    return peak_ / (int64_t{1} << std::min<int64_t>((now - noted_) / 1s, 40));
  }

  void note(Time now, Duration taken) {
    if (taken <= at(now)) return;
    peak_ = taken;
    noted_ = now;
  }

 private:
  Duration peak_{};
  Time noted_{};
};

}  // namespace shardkeep
