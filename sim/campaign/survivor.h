// A session that lives long after losses and recoveries. The rest of a seed deletes a session once
// it has lost anything, because the oracle's model ends there. This one has a cluster of its own,
// in which disasters beyond the tolerance alternate with long stretches of ordinary work.
#pragma once

#include "sim/campaign/run.h"

namespace shardkeep::sim {

// Checks that the session stays small and quick to resume, that a disaster leaves a state which it
// once had, and that only a disaster makes a block lost.
RunResult run_survivor(uint64_t seed, std::ostream* trace);

}  // namespace shardkeep::sim
