// Spreads a session over the zones again. Placement crowds a zone when it has no other racks, and
// a node's zone may change at a restart. The loss of a crowded zone could then lose blocks.
#pragma once

#include "core/repair/plan/repair_plan.h"

namespace shardkeep::repair {

// Whether some extent has more slots in one zone than its bulk blocks can lose, and a usable rack
// in another zone could take one of them, or a narrower open extent would not be crowded.
// It is also true if guests would help.
bool could_spread(RepairContext& ctx, const wire::Manifest& manifest);
bool could_invite_guests(RepairContext& ctx, const wire::Manifest& manifest);

// Rolls the open extent if it is such an extent, and begins moves in the sealed ones, as far as
// those racks have room. Where that is not enough, it adds guests (guests.h). The session must need
// no repair that can be done now, and `loads` must come from a full scan.
[[nodiscard]] Pending spread_over_zones(RepairContext& ctx, wire::SessionView view,
                                        const Loads& loads, std::function<void()> done);

}  // namespace shardkeep::repair
