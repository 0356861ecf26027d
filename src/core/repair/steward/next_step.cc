#include "core/repair/steward/next_step.h"

namespace shardkeep::repair {

using enum NextStep;

NextStep after_scan(const Situation& now, const RepairPlan& plan) {
  const bool would_wait = plan.roll || !plan.changes.empty() || now.is_before_turn;
  if (would_wait && now.is_full && now.window_goes_first) return kProtectWindow;
  if (would_wait && now.is_full && plan.has_work && now.spares_go_first) return kUseSpares;
  if (plan.has_work && now.is_before_turn) return kAwaitTurn;
  if (!now.is_full) return plan.has_work ? kLeaveToFullPass : kEnd;
  if (now.helper_could_roll) return kRollThroughHelper;
  if (would_wait && plan.has_work && now.others_go_first) return kGiveWay;
  if (plan.roll) return now.roll_may_wait ? kRollGently : kRoll;
  return plan.changes.empty() ? kKeepManifest : kSwap;
}

NextStep with_this_manifest(const Situation& now, const RepairPlan& plan) {
  if (now.has_tasks) return kSendTasks;
  if (!plan.last_changes.empty()) return kMakeLastChanges;
  if (plan.unsure || now.end == LogEndState::kUnreachable) return kBackOff;
  if (plan.blocked_reason.empty()) return now.is_at_rest && !now.is_paused ? kTidyUp : kRest;
  // Guests need no free rack, so a repair or a drain that waits for one is no reason to do without.
  const bool may_invite =
      !plan.grace_ends && !now.without_catalog && !now.is_paused && now.end == LogEndState::kKnown;
  return may_invite ? kInviteGuests : kBackOff;
}

NextStep after_tasks(const Situation& now, const RepairPlan& plan,
                     const RepairTaskResults& results) {
  if (why_tasks_fail(now, results) && results.met_full_node && now.end == LogEndState::kKnown &&
      plan.last_changes.empty()) {
    return kFindFreeMemory;
  }
  // The next pass may have the verdict that an owner waits for, and etcd may hold up a swap.
  if (results.done > 0 && now.is_window_awaited) return kScanAgain;
  // A rebuild leaves out the slots that are awaited, so a clearance would then be sought in vain.
  const bool are_moves_complete = results.is_complete() && !now.without_catalog && !plan.unsure &&
                                  !plan.grace_ends && plan.blocked_reason.empty();
  if (are_moves_complete && !plan.changes_after_tasks.empty()) return kEndMoves;
  return plan.last_changes.empty() ? kScanAgain : kMakeLastChanges;
}

const char* why_tasks_fail(const Situation& now, const RepairTaskResults& results) {
  if (results.done > 0 || results.failed == 0 || !now.has_setback) return nullptr;
  return results.met_full_node
             ? "nodes are too full to take its fragments: free or add memory"
             : "nodes keep failing to rebuild its fragments: check the network between them";
}

}  // namespace shardkeep::repair
