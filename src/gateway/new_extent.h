#pragma once

#include "gateway/node_search.h"

namespace shardkeep {

// Places the extent that `prepare` asks for, and has its slots agree to it (R3). The reply is OK
// with `prepared.extent`, FULL, TOO_FEW_RACKS or UNAVAILABLE. The manifest of a new session has
// only its id.
[[nodiscard]] Pending new_extent(Placer placer, const wire::Prepare& prepare,
                                 wire::Manifest manifest, std::function<void(wire::Reply)> done);

}  // namespace shardkeep
