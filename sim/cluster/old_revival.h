// What releases before 0.4 did after a power cut, and what their slots and manifests still show.
#pragma once

#include "sim/cluster/script.h"

namespace shardkeep::sim {

// Recovers the session exactly, from the disks that are up, and without waiting for the others. All
// but t must be up. Returns false, and ends no vote, if a roll is under way.
bool revive_as_an_old_release(Cluster& cluster, const std::string& session);

}  // namespace shardkeep::sim
