// Remembers the bytes that repair has lately stored on this node, and when. `status` estimates the
// cluster's rate from that (io/monitor/repair_totals.cc).
#pragma once

#include <deque>

#include "base/runtime.h"
#include "wire/status.pb.h"

namespace shardkeep::repair {

class RecentBytes {
 public:
  void add(Time now, uint64_t bytes);
  void report(Time now, wire::RepairReport& report) const;

 private:
  struct Bucket {
    Time began;
    uint64_t bytes = 0;
  };

  std::deque<Bucket> buckets_;  // The oldest first.
};

}  // namespace shardkeep::repair
