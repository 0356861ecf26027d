// A steward's changes to a manifest. Each ends with kUnavailable if it is worth trying again, and
// passes what it has read to the manifest cache.
#pragma once

#include "core/repair/rebuild/clearance.h"

namespace shardkeep::repair {

// Picks the incoming holders, and makes all the changes in one swap (R13).
[[nodiscard]] Pending change_slots(RepairContext& ctx, wire::Manifest manifest,
                                   std::vector<SlotChange> changes, Clearance clearance,
                                   Callback<Ok> done);

// Gives each extent of `before` its slots from `after`, unless somebody has changed them since.
// The same write seals the roll that led to `before`, if that is given. A node may be taken out of
// a slot only with a clearance.
[[nodiscard]] Pending swap_slots(RepairContext& ctx, const wire::Manifest& before,
                                 const wire::Manifest& after,
                                 const std::optional<wire::Roll>& unsealed, Callback<Ok> done,
                                 const Clearance& clearance = {});

bool have_same_slots(const wire::Extent& a, const wire::Extent& b);
void end_move(wire::Slot& slot, const SlotChange& change);
void name_incoming(wire::Slot& slot, const wire::Member& member, Random& random);

// Reserves a successor, closes the view's open extent and seals it (R6). The changes are made
// by the write that seals, so they may concern that extent too. An owner may be waiting for it, so
// there is no time for a clearance, and those that need one are left out.
[[nodiscard]] Pending roll(RepairContext& ctx, wire::SessionView view,
                           const std::vector<NodeId>& avoid, std::vector<SlotChange> changes,
                           Callback<Ok> done);

// Deletes the session and ends with kNotFound, or succeeds if it has been used since the mark
// `idle` of the view's open extent, or touched within `idle_for`, which is `with_clock_slack`. Both
// expiry and eviction end this way.
[[nodiscard]] Pending delete_if_idle(RepairContext& ctx, wire::SessionView view, wire::Mark idle,
                                     Duration idle_for, bool is_expiry, Callback<Ok> done);

}  // namespace shardkeep::repair
