// Asks the machine where a node's storage is, so that the next start can tell a reboot from a
// mistake (R23).
#pragma once

#include "app/daemon/config.h"

namespace shardkeep {

// The arena's path has been filled in, and its folder exists.
Whereabouts whereabouts_of(const NodeConfig& config);

}  // namespace shardkeep
