// Checks that *lost* is final (R11). It does not wait for a block to come back, but looks into
// every arena, of nodes that are down or no longer named too, for enough fragments that could do
// so.
#pragma once

#include <string>

#include "core/session/records/log.h"
#include "sim/cluster/cluster.h"

namespace shardkeep::sim {

// Whether an operator has forgotten it, or another node has its name.
bool is_given_up(Cluster& cluster, const Node& node);

// For a block that a call which began at `since` has just called lost. Empty if that is final.
std::string find_way_back(Cluster& cluster, const Log& log, uint32_t index, Duration since);

// Whether some node has been given an old copy of its arena, which may bring anything back.
bool was_rolled_back(Cluster& cluster, Duration since);

}  // namespace shardkeep::sim
