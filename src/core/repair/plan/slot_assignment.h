// Decides which node is to hold the fragments of each slot of an extent: which holders to wait for,
// which to replace, and which moves to complete.
#pragma once

#include "core/repair/plan/repair_plan.h"

namespace shardkeep::repair {

// Adds the roll and the changes of slots to the repair plan.
SlotAssignment assign_slots(const Planning& planning);

// Candidates to take over a slot that are no worse than `worst`, best first.
std::vector<NodeId> replacements_for(RepairContext& ctx, const wire::Manifest& manifest,
                                     const wire::Extent& extent, int slot, Fitness worst,
                                     uint64_t salt);

}  // namespace shardkeep::repair
