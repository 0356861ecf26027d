// A run in which drafts compete for one name with resumes and deletions, while their publishers
// die, their requests wait, hints get lost and racks reboot. Its oracle holds every answer against
// the decisions that etcd has committed (R20).
#pragma once

#include "sim/campaign/run.h"

namespace shardkeep::sim {

RunResult run_drafts(uint64_t seed, std::ostream* trace);

}  // namespace shardkeep::sim
