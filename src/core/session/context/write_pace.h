// How fast a process's writes are acknowledged while they are backed up. From that it tells whether
// a new write would be in time, so that one that would not is refused before it costs anything.
#pragma once

#include <deque>

#include "base/runtime.h"

namespace shardkeep {

class WritePace {
 public:
  void on_acknowledged(size_t bytes, Duration took, Time now);

  // How long that many writes of that many bytes in all will take. It is zero unless the latest
  // writes were all late and they keep ending, so neither a burst nor an outage passes for
  // overload.
  Duration time_for(size_t writes, size_t bytes, Time now) const;

 private:
  struct Ended {
    Time at;
    uint64_t bytes_so_far;
  };

  std::deque<Ended> late_;
};

}  // namespace shardkeep
