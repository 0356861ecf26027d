// Asks nodes how much memory they have free, so that repair can choose among them.
#pragma once

#include <map>
#include <set>

#include "core/repair/repair_context.h"

namespace shardkeep::repair {

struct Room {
  uint64_t bytes = 0;
  uint64_t in_one_piece = 0;
};
using FreeBytes = std::map<NodeId, Room>;

// Pings the nodes for their free memory. Those that do not answer soon are left out.
[[nodiscard]] Pending ask_free_memory(RepairContext& ctx, const std::set<NodeId>& nodes,
                                      std::function<void(const FreeBytes&)> done);

}  // namespace shardkeep::repair
