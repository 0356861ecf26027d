// A session that needs a new extent while too few racks are up leaves some of its slots absent
// (R3). The extent keeps its width, and so its majority, and every write its parity.
#pragma once

#include <functional>
#include <vector>

#include "core/placement/topology.h"

namespace shardkeep {

// The holders for the slots of `code` that the usable racks cannot fill. They are taken from the
// open extent, and are down or have departed. The result is empty if that would exceed the
// tolerance, or if racks are lacking for another reason, such as that they are late or full.
std::vector<wire::Holder> choose_absent(const Topology& topology, const Membership& membership,
                                        const std::function<bool(size_t)>& is_usable,
                                        const wire::Extent& open, const wire::Code& code);

}  // namespace shardkeep
