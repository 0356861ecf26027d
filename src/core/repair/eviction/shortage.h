// Tells whether memory is short, on this node and in the cluster. Eviction needs both, because a
// session that meets one full node among empty ones simply moves to the others.
#pragma once

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

// How many bytes this node has to free to have its headroom again.
uint64_t bytes_lacking(const RepairContext& ctx);

// Asks a sample of the nodes for their free memory. Ends with the bytes that this node would lack
// if it were as full as the cluster, which is 0 if new extents can easily find room.
[[nodiscard]] Pending ask_cluster_shortage(RepairContext& ctx, std::function<void(uint64_t)> done);

}  // namespace shardkeep::repair
