// Creates a session's next extent: chooses its nodes, and has them agree to their slots.
#pragma once

#include "core/gateway/node_search.h"

namespace shardkeep {

// Places the extent that a Prepare asks for, and has its slots agree to it (R3). The reply is OK
// with `prepared.extent`, FULL, TOO_FEW_RACKS or UNAVAILABLE. The manifest of a new session has
// only its id.
[[nodiscard]] Pending new_extent(PlacementContext ctx, const wire::Request& request,
                                 wire::Manifest manifest, std::function<void(wire::Reply)> done);

}  // namespace shardkeep
