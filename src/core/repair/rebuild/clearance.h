// A node that the manifest no longer names frees its slot. So a plan only proposes to take a node
// out of a slot, and the proof is gathered here, just before the swap (R13):
//  1. The slot's own nodes verify and list what they have, and scan/freeing.h judges each record.
//     After a complete copy, that is enough.
//  2. Otherwise all the extent's nodes do, and the records that were in doubt are judged again.
//  3. If that has taken long, the nodes that stay verify once more.
//  4. If it has had to wait at all, they confirm that they have lost nothing since they were
//  listed.
//
// Steps 3 and 4 compare a listing's `integrity` and not its records, because an owner may release
// fragments at any time, and a move must end even if it always does.
//
// In a session with a critical window, a notice goes before all that (notices.h).
#pragma once

#include <set>
#include <tuple>

#include "core/repair/plan/repair_plan.h"

namespace shardkeep::repair {

// The nodes that a swap may take out of their slots.
struct Clearance {
  std::set<std::tuple<ExtentId, int, NodeId>> nodes;
  Time expires = Time::max();       // A swap that has not been sent by then is given up.
  std::optional<Revision> only_at;  // Its notice holds only for the manifest of this revision.

  // Whether `after`, which has the same extents, lacks no other node of `before`.
  bool covers(const wire::Manifest& before, const wire::Manifest& after) const;
};

// Removes the changes that would take out a node which a record still needs, or may need. Nodes in
// `silent` are not asked. The first four arguments must outlive the work, which takes as long as
// the nodes keep answering. A session whose end is lost gets no notice, since it has no majority
// for that or for a verdict on its window.
[[nodiscard]] Pending get_clearance(RepairContext& ctx, const wire::SessionView& view,
                                    const BlockTable& blocks, std::vector<SlotChange>& changes,
                                    std::set<NodeId> silent, bool is_end_lost,
                                    std::function<void(Clearance)> done);

}  // namespace shardkeep::repair
