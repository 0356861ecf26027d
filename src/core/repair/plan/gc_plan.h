// Garbage collection for one extent (R13). It frees what the owner's releases missed, and what a
// writer left behind when it died. It also finds fragments beyond a record's n.
#pragma once

#include "core/repair/context/steps.h"
#include "core/repair/plan/repair_plan.h"

namespace shardkeep::repair {

// For the records of one step, this sends the releases, adds surpluses to the task list, and notes
// orphans in the plan.
void plan_gc(const Planning& planning, const Step& step);

}  // namespace shardkeep::repair
