// A session that needs a new extent while too few racks are up leaves some of its slots absent
// (R3). The extent keeps its width, and so its majority, and every write its parity.
#pragma once

#include <functional>
#include <vector>

#include "core/placement/topology.h"

namespace shardkeep {

// The slots of `code` that are `lacking`. Their holders are those of the open extent whose racks
// have failed. The result is empty if that would exceed the tolerance, or if enough racks are left.
std::vector<wire::Slot> choose_absent(const Topology& topology, const Membership& membership,
                                      const std::function<bool(size_t)>& has_failed, int lacking,
                                      const wire::Extent& open, const wire::Code& code);

}  // namespace shardkeep
