// Checks that repair terminates. Once faults and calls have ended, it must finish its work or give
// up, even on a cluster that is too full, rather than move slots or fragments for ever.
#pragma once

#include <string>

#include "sim/cluster/cluster.h"

namespace shardkeep::sim {

class RestCheck {
 public:
  explicit RestCheck(Cluster& cluster) : cluster_(cluster) {}

  // Empty once repair is at rest. Call it repeatedly while time passes.
  std::string problem();

 private:
  Cluster& cluster_;
  uint64_t work_ = UINT64_MAX;
  Duration worked_at_{};
};

}  // namespace shardkeep::sim
