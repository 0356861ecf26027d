// Requests to other nodes that must be answered within some time. A node that stays silent counts
// as having answered UNREACHABLE.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

using Questions = std::vector<std::pair<NodeId, wire::Request>>;
using Replies = std::vector<wire::Reply>;  // In the order of the questions.

[[nodiscard]] Pending ask_all(RepairContext& ctx, const Questions& questions, Duration timeout,
                              std::function<void(const Replies&)> done);
[[nodiscard]] Pending ask(RepairContext& ctx, NodeId node, const wire::Request& request,
                          Duration timeout, std::function<void(const wire::Reply&)> done);

struct FreeMemory {
  uint64_t bytes = 0;
  uint64_t largest_bytes = 0;
};
using FreeMemoryByNode = std::map<NodeId, FreeMemory>;

// Pings the nodes for their free memory. Those that do not answer soon are left out.
[[nodiscard]] Pending ask_free_memory(RepairContext& ctx, const std::set<NodeId>& nodes,
                                      std::function<void(const FreeMemoryByNode&)> done);

// The share of the member's arena that these bytes are.
inline double share_of(const wire::Member& member, double bytes) {
  return bytes / static_cast<double>(std::max<uint64_t>(member.capacity_bytes(), 1));
}

// A request to adopt the slot, without any headers.
wire::Request adopt_request(const wire::Manifest& manifest, const wire::Extent& extent, int slot);

}  // namespace shardkeep::repair
