// One seed of a cluster with disks, through power cuts and bad disks. See
// docs/testing/simulator.md.
#pragma once

#include "sim/campaign/run.h"

namespace shardkeep::sim::disks {

RunResult run_seed(uint64_t seed, std::ostream* trace = nullptr);

}  // namespace shardkeep::sim::disks
