// The simulated cluster and the session that the fuzzers attack.
#pragma once

#include "sim/cluster/script.h"

namespace shardkeep::fuzz {

inline constexpr const char* kTenant = "acme";
inline constexpr const char* kSession = "acme/s";

// The smallest cluster that can repair, with extents that roll after a few records.
sim::Shape small_shape();

// Leaves kSession with a sealed extent and an open one, and without a living owner.
void leave_a_session(sim::Cluster& cluster);

}  // namespace shardkeep::fuzz
