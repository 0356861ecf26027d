// Checks whether a session's limits have been reached, and whether they are enforced.
#pragma once

#include <string>

#include "core/session/context/context.h"
#include "sim/model/model.h"

namespace shardkeep::sim {

// The counter of the limit that the open extent has reached, or null.
const char* limit_reached_by_extent(const Log& log, const Limits& limits);

// What is wrong with acknowledging this write at this index. Empty if nothing is.
std::string find_excess(const Edit& edit, uint32_t index, const Limits& limits);

// The name, filled up to the greatest length that is allowed.
std::string longest_name(std::string name);

}  // namespace shardkeep::sim
