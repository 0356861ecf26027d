// Finds what may be freed in an extent (R13): what the owner's releases missed, what a writer left
// behind when it died, and fragments beyond a record's n.
#pragma once

#include "repair/extent_state.h"

namespace shardkeep::repair {

// The slots whose fragment of the record is surplus: n lower slots have just shown theirs, on nodes
// that are staying. Going by the slots' order, two stewards never free each other's n.
SlotMask surplus_of(const LiveRecord& record, SlotMask staying);

// Adds the releases to the agenda, and notes strays.
void plan_releases(const Findings& findings, const ExtentState& state, SlotMask staying,
                   Agenda& agenda);

}  // namespace shardkeep::repair
