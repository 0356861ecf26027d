// A move ends by giving up one of a slot's two nodes, on the strength of the other's listing. If
// the pass has waited since, that node verifies its fragments once more (R13). If the node that
// goes may have fragments that nothing replaces, all the extent's nodes verify theirs.
//
// The two listings are compared by their `integrity`, and not by their records. An owner may
// release fragments at any time, and a move must end even if it always does.
#pragma once

#include "core/repair/plan/repair_plan.h"

namespace shardkeep::repair {

// Removes the changes that count on a node which has lost something of the slot since it was
// listed. Both arguments must outlive the work, which takes as long as the nodes keep answering.
[[nodiscard]] Pending verify_again(RepairContext& ctx, std::vector<SlotChange>& changes,
                                   const ListedSlots& listed, std::function<void()> done);

}  // namespace shardkeep::repair
