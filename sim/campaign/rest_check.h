// Checks that repair comes to rest: once faults and calls have ended, it finishes its work or gives
// up, also on a cluster that is too full. It does not go on moving slots or fragments for ever.
#pragma once

#include <string>

#include "sim/cluster/cluster.h"

namespace shardkeep::sim {

class RestCheck {
 public:
  explicit RestCheck(Cluster& cluster) : cluster_(cluster) {}

  // Empty once repair is at rest. It is asked again and again while time passes.
  std::string problem();

 private:
  Cluster& cluster_;
  uint64_t work_ = UINT64_MAX;
  Duration worked_at_{};
};

}  // namespace shardkeep::sim
