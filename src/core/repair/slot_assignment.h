// Decides, for each slot of an extent, which node is to have its fragments: whom to wait for, whom
// to replace, and which moves to end.
#pragma once

#include "core/repair/repair_plan.h"

namespace shardkeep::repair {

// Adds the roll and the changes of slots to the agenda.
Cast cast_slots(Workshop& shop, const Findings& findings, const ExtentState& state, Agenda& agenda);

// Candidates to take over a slot that are no worse than `worst`, best first.
std::vector<NodeId> replacements_for(Workshop& shop, const wire::Manifest& manifest,
                                     const wire::Extent& extent, int slot, Fitness worst,
                                     uint64_t salt);

}  // namespace shardkeep::repair
