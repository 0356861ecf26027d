// Decides, for each slot of an extent, which node is to have its fragments: whom to wait for, whom
// to replace, and which moves to end.
#pragma once

#include "core/repair/repair_plan.h"

namespace shardkeep::repair {

// Adds the roll and the changes of slots to the repair plan.
SlotAssignment assign_slots(RepairContext& ctx, const ScanResult& scan, const ExtentState& state,
                            RepairPlan& plan);

// Candidates to take over a slot that are no worse than `worst`, best first.
std::vector<NodeId> replacements_for(RepairContext& ctx, const wire::Manifest& manifest,
                                     const wire::Extent& extent, int slot, Fitness worst,
                                     uint64_t salt);

}  // namespace shardkeep::repair
