// Evens out memory, so that new nodes take their share and full ones are relieved. A steward
// compares its session's fullest holder with a few nodes drawn at random, and begins a move if one
// is much emptier. Stewards do this at scattered times, so they do not all rush at the same node.
#pragma once

#include "core/repair/repair_plan.h"

namespace shardkeep::repair {

// Ends with whether it has begun a move. The session must be at rest, and the loads from a full
// look.
[[nodiscard]] Pending balance(RepairContext& ctx, wire::SessionView view, const Loads& loads,
                              Callback<bool> done);

// The same, for a session whose repair is stuck on holders without room. Those may even seem to
// have some, if it lies in small holes. A slot goes only to a node that has room for what it lacks
// too. It waits for moves that are under way.
[[nodiscard]] Pending leave_full_nodes(RepairContext& ctx, wire::SessionView view,
                                       const Loads& loads, Callback<bool> done);

// Drawn so that all stewards together look at about a hundred sessions a second.
Duration balancing_pause(RepairContext& ctx);

}  // namespace shardkeep::repair
