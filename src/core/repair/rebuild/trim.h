// Frees fragments beyond a record's n, which demotions and hedged writes leave. Each step is one
// that spec/freeing.pml shows to be needed, in this order:
//  1. An inventory stamps the slot. If another steward lists it afterwards, and may be counting on
//     it, the stamp changes and the slot refuses the trim.
//  2. Only then do n lower slots verify their fragments. Going by the slots' order, two stewards
//     never free each other's n.
//  3. Those are shown to be the holders still, not retired ones that have yet to notice.
//  4. Under a moving window, a mark that is chosen after the stamp shows that no truncation has
//     made the blocks critical again. A later truncation waits for a new stamp (spec/window.pml).
//
// These steps may wait long for a slot or for etcd, and fragments may be lost meanwhile. A trim
// that has waited therefore verifies once more, and frees only what was spare both times. A long
// one that waits between its releases leaves the rest to a later pass.
#pragma once

#include "core/repair/plan/task_list.h"

namespace shardkeep::repair {

// Steps 2 to 4, after the inventory with this stamp. The surpluses are those of a session with so
// many blocks. kUnavailable if something is left to trim. The view must outlive the work.
[[nodiscard]] Pending trim(RepairContext& ctx, const wire::SessionView& view, uint32_t blocks,
                           uint64_t stamp, std::vector<Surplus> surpluses, Callback<Ok> done);

}  // namespace shardkeep::repair
