// The decisions of a repair pass, as tables. No cluster takes part.
#include <gmock/gmock.h>

#include "core/repair/steward/next_step.h"

namespace shardkeep::repair {
namespace {

using enum NextStep;
using enum LogEndState;

enum PlanHas : uint8_t {
  kNothing = 0,
  kTasks = 1,
  kARoll = 2,
  kChanges = 4,
  kLastChanges = 8,
  kMovesToEnd = 16,
  kDoubts = 32,
  kAGrace = 64,
  kAnObstacle = 128,
};

RepairPlan plan_with(int has) {
  RepairPlan plan;
  plan.roll = (has & kARoll) != 0;
  plan.has_work = (has & (kTasks | kARoll | kChanges | kLastChanges)) != 0;
  plan.unsure = (has & kDoubts) != 0;
  if (has & kChanges) plan.changes.emplace_back();
  if (has & kLastChanges) plan.last_changes.emplace_back();
  if (has & kMovesToEnd) plan.changes_after_tasks.emplace_back();
  if (has & kAGrace) plan.grace_ends = Time{};
  if (has & kAnObstacle) plan.blocked_reason = "no rack is free";
  return plan;
}

struct StepRow {
  const char* rule;
  Situation now;
  int plan;
  NextStep expected;
  RepairTaskResults results = {};
};

TEST(RepairDecisions, AScanIsFollowedByAtMostOneChangeOfTheManifest) {
  const std::vector<StepRow> rows = {
      {"a roll comes before a swap", {}, kARoll | kChanges, kRoll},
      {"a swap comes before tasks", {}, kChanges | kTasks, kSwap},
      {"tasks need no change", {}, kTasks, kKeepManifest},
      {"a roll gives way", {.roll_may_wait = true}, kARoll, kRollGently},
      {"spare slots need no turn",
       {.is_before_turn = true, .spares_go_first = true},
       kARoll,
       kUseSpares},
      {"tasks need no spare slots", {.spares_go_first = true}, kTasks, kKeepManifest},
      {"a roll lets fragments go first", {.others_go_first = true}, kARoll, kGiveWay},
      {"a helper rolls first", {.helper_could_roll = true}, kChanges, kRollThroughHelper},
      {"work waits for its turn", {.is_before_turn = true}, kTasks, kAwaitTurn},
      {"no work needs no turn", {.is_before_turn = true}, kNothing, kKeepManifest},
      {"a partial scan changes nothing", {.is_full = false}, kARoll, kLeaveToFullPass},
      {"a partial scan without work just ends", {.is_full = false}, kNothing, kEnd},
      {"a window does not wait for etcd", {.window_goes_first = true}, kChanges, kProtectWindow},
      {"a window does not wait for a turn",
       {.is_before_turn = true, .window_goes_first = true},
       kTasks,
       kProtectWindow},
      {"a window's tasks need no new plan", {.window_goes_first = true}, kTasks, kKeepManifest},
  };
  for (const StepRow& row : rows)
    EXPECT_EQ(after_scan(row.now, plan_with(row.plan)), row.expected) << row.rule;
}

TEST(RepairDecisions, TasksComeFirstAndOnlyASessionAtRestIsTidiedUp) {
  const std::vector<StepRow> rows = {
      {"tasks wait for no clearance", {.has_tasks = true}, kTasks | kLastChanges, kSendTasks},
      {"nodes are taken out last", {}, kLastChanges, kMakeLastChanges},
      {"a session at rest is tidied up", {.is_at_rest = true}, kNothing, kTidyUp},
      {"a pause stops that", {.is_paused = true, .is_at_rest = true}, kNothing, kRest},
      {"a grace is sat out", {}, kAGrace, kRest},
      {"doubts are a setback", {}, kDoubts | kAnObstacle, kBackOff},
      {"an unreachable end is a setback", {.end = kUnreachable}, kNothing, kBackOff},
      {"guests need no free rack", {}, kAnObstacle, kInviteGuests},
      {"no guests during a grace", {}, kAnObstacle | kAGrace, kBackOff},
      {"no guests during a pause", {.is_paused = true}, kAnObstacle, kBackOff},
      {"no guests without etcd", {.without_catalog = true}, kAnObstacle, kBackOff},
      {"no guests for a lost session", {.end = kLost}, kAnObstacle, kBackOff},
  };
  for (const StepRow& row : rows)
    EXPECT_EQ(with_this_manifest(row.now, plan_with(row.plan)), row.expected) << row.rule;
}

TEST(RepairDecisions, MovesEndOnlyOnceEveryTaskHasSucceeded) {
  const RepairTaskResults all{.done = 2};
  const RepairTaskResults some{.done = 1, .failed = 1};
  const RepairTaskResults full{.failed = 2, .met_full_node = true};
  const std::vector<StepRow> rows = {
      {"complete moves end", {}, kMovesToEnd, kEndMoves, all},
      {"without moves it looks again", {}, kNothing, kScanAgain, all},
      {"a task has failed", {}, kMovesToEnd, kScanAgain, some},
      {"a task was not sent", {}, kMovesToEnd, kScanAgain, {.done = 1, .has_left_some = true}},
      {"a slot is awaited", {}, kMovesToEnd | kAGrace, kScanAgain, all},
      {"the plan has doubts", {}, kMovesToEnd | kDoubts, kScanAgain, all},
      {"the plan met an obstacle", {}, kMovesToEnd | kAnObstacle, kScanAgain, all},
      {"etcd is away", {.without_catalog = true}, kMovesToEnd, kScanAgain, all},
      {"an owner is waiting", {.is_window_awaited = true}, kMovesToEnd, kScanAgain, all},
      {"last changes need no task", {}, kMovesToEnd | kLastChanges, kMakeLastChanges, some},
      {"full nodes are tried again", {}, kNothing, kScanAgain, full},
      {"nodes that stay full are left", {.has_setback = true}, kNothing, kFindFreeMemory, full},
  };
  for (const StepRow& row : rows)
    EXPECT_EQ(after_tasks(row.now, plan_with(row.plan), row.results), row.expected) << row.rule;
}

TEST(RepairDecisions, AScanCallsASessionWholeOrLostOnlyOnEvidence) {
  struct VerdictRow {
    const char* rule;
    ScanFindings found;
    int plan;
    bool is_whole;
    std::optional<uint32_t> lost;
  };
  const std::vector<VerdictRow> rows = {
      {"nothing to do", {}, kNothing, true, 0},
      {"work is left", {}, kTasks, false, 0},
      {"a grace is no repair", {}, kAGrace, false, 0},
      {"a partial scan", {.is_full = false}, kNothing, false, 0},
      {"an obstacle to a drain", {}, kAnObstacle, true, 0},
      {"an obstacle to a rebuild", {.blocks = {.degraded = 1}}, kAnObstacle, false, 0},
      {"lost blocks", {.blocks = {.lost = 2}}, kTasks, false, 2},
      {"live holders may have them",
       {.blocks = {.lost = 2}, .misses_live_holders = true},
       kNothing,
       false,
       {}},
      {"blocks written meanwhile", {.untraced_blocks = 3}, kNothing, true, 0},
      {"blocks behind a gap", {.untraced_blocks = 3, .may_lack_records = true}, kTasks, false, 3},
      {"a lost end", {.end = kLost, .length = 5}, kNothing, false, 5},
      {"a lost end of unknown length", {.end = kLost}, kNothing, false, 1},
      {"voters that may return", {.end = kUnreachable, .length = 5}, kNothing, false, {}},
      {"voters long gone", {.end = kUnreachable, .has_lost_most_voters = true}, kNothing, false, 1},
  };
  for (VerdictRow row : rows) {
    SessionCondition condition;
    row.found.changes = condition.changes();
    condition.on_scan(row.found, plan_with(row.plan));
    EXPECT_EQ(condition.is_whole(), row.is_whole) << row.rule;
    EXPECT_EQ(condition.lost_blocks(), row.lost) << row.rule;
  }
}

TEST(RepairDecisions, AScanVouchesForNoChangeThatCameAfterItBegan) {
  SessionCondition condition;
  const ScanFindings found{.changes = condition.changes()};
  condition.on_change();
  condition.on_scan(found, {});
  EXPECT_FALSE(condition.is_scanned());
  EXPECT_FALSE(condition.is_whole());
  condition.on_scan({.changes = condition.changes()}, {});
  EXPECT_TRUE(condition.is_whole());
}

}  // namespace
}  // namespace shardkeep::repair
