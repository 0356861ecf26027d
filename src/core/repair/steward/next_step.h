// What a pass does next. These are pure functions, and repair_pass.h carries their answers out.
#pragma once

#include "core/repair/rebuild/repair_tasks.h"
#include "core/repair/steward/condition.h"

namespace shardkeep::repair {

// What a pass knows, besides its plan.
struct Situation {
  bool is_full = true;  // Its scan has listed everything.
  LogEndState end = LogEndState::kKnown;
  bool has_tasks = false;  // In any batch.
  bool is_paused = false;
  bool without_catalog = false;    // The plan was made without changes to the manifest.
  bool is_before_turn = false;     // As in PassSchedule.
  bool has_setback = false;        // Likewise.
  bool is_window_awaited = false;  // As in WindowWatch.
  bool window_goes_first = false;  // Likewise.
  bool is_at_rest = false;         // As in SessionCondition.
  // Only for `after_scan`.
  bool helper_could_roll = false;
  bool roll_may_wait = false;  // Repair gives way to working sessions, and this one has a margin.
  // Blocks lack fragments that spare slots may take, and a change of the manifest would have to
  // wait, or would hold up other sessions that lack some too.
  bool spares_go_first = false;
  bool others_go_first = false;  // They lack fragments, and this session does not.
};

enum class NextStep : uint8_t {
  kProtectWindow,  // Plan again without etcd, which may not answer, because an owner is waiting.
  kUseSpares,      // The same, because blocks are.
  kAwaitTurn,
  kGiveWay,
  kLeaveToFullPass,
  kRollThroughHelper,
  kRollGently,  // At the session's own time within a period.
  kRoll,
  kKeepManifest,  // Go on as `with_this_manifest` says.
  kSwap,          // The plan's `changes`.
  kSendTasks,
  kEndMoves,  // Its `changes_after_tasks`, along with its `last_changes`.
  kMakeLastChanges,
  kFindFreeMemory,
  kScanAgain,
  kBackOff,       // A quick retry cannot help.
  kInviteGuests,  // The same, but guests may help meanwhile.
  kTidyUp,        // Spread the session over the zones, and even out memory.
  kRest,
  kEnd,  // Without a change to the schedule.
};

NextStep after_scan(const Situation& now, const RepairPlan& plan);
// Once the manifest needs no change before the tasks, or cannot get one.
NextStep with_this_manifest(const Situation& now, const RepairPlan& plan);
NextStep after_tasks(const Situation& now, const RepairPlan& plan,
                     const RepairTaskResults& results);

// Null, or the words for an operator if tasks fail pass after pass.
const char* why_tasks_fail(const Situation& now, const RepairTaskResults& results);

}  // namespace shardkeep::repair
