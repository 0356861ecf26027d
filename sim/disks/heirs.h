// One replacement among power cuts, whose draft may lose its blocks at any moment (R20). See
// docs/testing/simulator.md.
#pragma once

#include "sim/campaign/run.h"

namespace shardkeep::sim::disks {

RunResult run_heir(uint64_t seed, std::ostream* trace = nullptr);

}  // namespace shardkeep::sim::disks
