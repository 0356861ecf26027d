// Hours in the life of idle sessions in a cluster that is far larger than an extent. A seed's own
// faults are over before repair has moved much, and there most nodes know every session. Here
// stewards are away while slots move, moves lose their targets, and owners die with work undone.
#pragma once

#include "sim/campaign/run.h"

namespace shardkeep::sim {

// Checks that repair makes up for each mishap, even beside lost blocks, and that neither
// `ok-to-stop` nor a truncation says so before it has.
RunResult run_wear(uint64_t seed, std::ostream* trace);

}  // namespace shardkeep::sim
