// Finds what may be freed in an extent (R13): what the owner's releases missed, what a writer left
// behind when it died, and fragments beyond a record's n.
#pragma once

#include "repair/extent_state.h"

namespace shardkeep::repair {

// Adds releases and surpluses to the agenda, and notes strays.
void plan_releases(const Findings& findings, const ExtentState& state, SlotMask staying,
                   Agenda& agenda);

}  // namespace shardkeep::repair
