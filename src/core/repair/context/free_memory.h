// Asks nodes how much memory they have free, so that repair can choose among them.
#pragma once

#include <map>
#include <set>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

struct FreeMemory {
  uint64_t bytes = 0;
  uint64_t largest_bytes = 0;
};
using FreeMemoryByNode = std::map<NodeId, FreeMemory>;

// Pings the nodes for their free memory. Those that do not answer soon are left out.
[[nodiscard]] Pending ask_free_memory(RepairContext& ctx, const std::set<NodeId>& nodes,
                                      std::function<void(const FreeMemoryByNode&)> done);

}  // namespace shardkeep::repair
