// One seed of rollbacks of etcd among power cuts, recoveries, compaction, drains and reboots. See
// docs/testing/simulator.md.
#pragma once

#include "sim/campaign/run.h"

namespace shardkeep::sim::rollbacks {

RunResult run_seed(uint64_t seed, std::ostream* trace = nullptr);

}  // namespace shardkeep::sim::rollbacks
