// Exponential backoff: how long to wait before trying again.
#pragma once

#include <algorithm>

#include "base/runtime.h"

namespace shardkeep {

// A schedule of delays that grows from `first` up to `longest`. The caller counts its own retries,
// and adds jitter with Random::around if many callers may fail at the same moment.
struct Backoff {
  Duration first;
  Duration longest;
  int growth_percent = 200;

  // The delay after this many earlier retries.
  constexpr Duration delay(int retries) const {
    Duration delay = first;
    for (; retries > 0 && delay < longest; --retries) delay = delay * growth_percent / 100;
    return std::min(delay, longest);
  }
};

}  // namespace shardkeep
