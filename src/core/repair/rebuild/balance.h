// Evens out memory, so that new nodes take their share and full ones are relieved. A steward
// compares its session's fullest holder with a few nodes drawn at random, and begins a move if one
// is much emptier. Stewards do this at scattered times, so they do not all rush at the same node.
#pragma once

#include "core/repair/plan/repair_plan.h"

namespace shardkeep::repair {

// Ends with whether it has begun a move. The session must need no repair, and `loads` must come
// from a full scan.
[[nodiscard]] Pending balance(RepairContext& ctx, wire::SessionView view, const Loads& loads,
                              Callback<bool> done);

// The same, for a session whose repair is stuck on full holders. Those may still report free
// memory, if it is fragmented. A slot moves only to a node that can also take what the slot lacks.
// Moves that are under way finish first.
[[nodiscard]] Pending leave_full_nodes(RepairContext& ctx, wire::SessionView view,
                                       const Loads& loads, Callback<bool> done);

// Moves single slots of sealed extents away from full nodes, even if they are moving already, and
// even if the session's other extents use the new rack.
[[nodiscard]] Pending end_shortages(RepairContext& ctx, wire::Manifest manifest,
                                    const Shortages& shortages, std::function<void()> done);

// A random pause, chosen so that all stewards together examine about a hundred sessions a second.
Duration balancing_pause(RepairContext& ctx);

}  // namespace shardkeep::repair
