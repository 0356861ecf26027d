// Forced recoveries, and restores of etcd.
#include "core/paxos/roll.h"
#include "core/session/log/log_end.h"
#include "core/store/storage.h"
#include "tests/bugs/known_bug.h"
#include "tests/bugs/procedures.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using Texts = std::vector<std::string>;

// One event takes etcd and half of a session's nodes. The session has rolled twice since the
// snapshot, and the salvage follows both rolls. `recover` expects at most one that etcd lacks, and
// starts again without end (recover.cc, `choose_successor`).
class RecoveryAfterARestore : public testing::Test {
 protected:
  std::string recover_after(uint64_t rolls) {
    ScriptedSession a = s.create("a");
    EXPECT_TRUE(a.append("a0").ok());
    const Revision backup = s.etcd().keys().revision();
    while (s.position() < rolls) EXPECT_TRUE(a.append("more").ok()), s.wait(1s);
    EXPECT_TRUE(a.append("last").ok());
    const std::vector<Node*> holders = s.holders();
    for (int slot = 7; slot < 14; ++slot) holders[slot]->crash(), holders[slot]->lose_witness();
    restore_etcd(s, backup);
    return recovered_blocks(s).back();
  }

  Scenario s{with_extents_of(2)};
};

TEST_F(RecoveryAfterARestore, Ends) { EXPECT_EQ(recover_after(2), "last"); }
TEST_F(RecoveryAfterARestore, ControlWithOneRoll) { EXPECT_EQ(recover_after(1), "last"); }

// Only processes crash, in the middle of a roll. A forced recovery first closes the reserved
// successor (recover.cc, `close_successors`), and then fails for lack of racks. When the nodes are
// back, the roll is finished into that closed extent, which leads nowhere. The session is *lost*
// for good, and blames a restore of etcd that never took place (log_end.cc, `on_chosen`).
class FailedRecovery : public testing::Test {
 protected:
  Texts after_an_outage(bool tries_to_recover) {
    EXPECT_TRUE(s.create("a").append("a0", kCritical).ok());
    const std::vector<Node*> first = s.holders();
    GatePtr closing = s.hold(closed_marks());
    first[0]->crash();  // The steward begins a roll.
    EXPECT_TRUE(s.world().run_until([&] { return !closing->held().empty(); }, 5min));
    std::vector<Node*> staying = holders_of(s, s.manifest(kName)->successors(0));
    std::ranges::stable_sort(staying, {},
                             [&](Node* node) { return std::ranges::count(first, node); });
    staying.resize(8);
    for (Node& node : s.nodes()) {
      if (std::ranges::count(staying, &node) == 0) node.crash();
    }
    closing->drop();
    closing.reset();
    s.wait(1min);
    if (tries_to_recover) {
      EXPECT_EQ(recover(s, {.force = true}).outcome(), "unavailable");
    }
    for (Node& node : s.nodes()) {
      if (!node.is_up()) node.start();
    }
    s.wait(10min);
    const Result<ScriptedSession> resumed = s.resume("b").wait();
    return resumed ? ScriptedSession(*resumed).blocks() : std::vector{resumed.error().message};
  }

  Scenario s;
};

TEST_F(FailedRecovery, LeavesTheSessionAsItWas) {
  EXPECT_THAT(after_an_outage(true), ElementsAre("a0"));
}
TEST_F(FailedRecovery, ControlWithoutIt) { EXPECT_THAT(after_an_outage(false), ElementsAre("a0")); }

// The same without a steward to finish the roll, so that a resume is the first to follow the closed
// mark, and comes to the abandoned successor before etcd has it as the open extent.
TEST(AbandonedSuccessor, IsNotTakenForASignOfARestore) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  const std::vector<Node*> first = s.holders();
  std::vector<Host*> nodes;
  for (Node& node : s.nodes()) nodes.push_back(&node.host());
  const GatePtr no_seal = s.hold(requests(Request::kSeal) & ~from(s.client("b").host()));
  const GatePtr no_steward =
      s.hold((requests(Request::kPromise) | requests(Request::kPeek)) & from(nodes));
  const wire::SessionView view = ask(s.client("a"), *first[13], prepare_successor(s, {})).view();
  const auto run = [&](const wire::SessionView& from, log_end::Action action) {
    const Future<LogEnd> found(s.world());
    const Pending finding = find_log_end(s.client("a").context(), from, action, found.callback());
    return found.wait();
  };
  const Result<LogEnd> closed =
      run(view, log_end::Roll{.successor = successor_in(view, 0), .leaves_seal = true});
  ASSERT_TRUE(closed);
  // As a recovery does before it gives up. It takes *lost* to mean that the extent is closed.
  ASSERT_TRUE(run(rolled(view, closed->mark), log_end::Abandon{}).is(ErrorCode::kLost));
  ASSERT_EQ(s.position(), 0);

  const Result<ScriptedSession> resumed = s.resume("b").wait();
  ASSERT_TRUE(resumed) << resumed.error().message;
  ScriptedSession b = *resumed;
  EXPECT_TRUE(b.append("b1").ok());
  EXPECT_THAT(b.blocks(), ElementsAre("a0", "b1"));
}

// guarantees.md: after a restore, a session "is never silently shorter".
TEST(Restore, DoesNotSilentlyUndoAForcedRecoveryAndTheWritesAfterIt) {
  Scenario s({.racks = 24});
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  s.client("a").crash();
  const Revision backup = s.etcd().keys().revision();
  const std::vector<Node*> first = s.holders();
  for (int slot = 6; slot < 14; ++slot) first[slot]->crash();
  s.wait(1min);
  ASSERT_TRUE(recover(s, {.force = true}).ok());
  ASSERT_TRUE((*s.resume("b")).append("acknowledged", kCritical).ok());
  restore_etcd(s, backup);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0"));
}

// The session rolls a few times after the snapshot. Once etcd is restored and the session is
// recovered, nothing names those extents.
int slots_left_of_forgotten_extents(bool forgets_a_recovery) {
  Scenario s({.racks = 24, .limits = {.extent_records = 2}});
  EXPECT_TRUE(s.create("a").append("a0", kCritical).ok());
  s.client("a").crash();
  const Revision backup = s.etcd().keys().revision();
  if (forgets_a_recovery) {
    const std::vector<Node*> first = s.holders();
    for (int slot = 6; slot < 14; ++slot) first[slot]->crash();
    s.wait(1min);
    EXPECT_TRUE(recover(s, {.force = true}).ok());
  }
  ScriptedSession b = *s.resume("b");
  while (s.position() < 8) EXPECT_TRUE(b.append("more").ok()), s.wait(1s);
  restore_etcd(s, backup);
  s.wait(20min);

  const wire::Manifest manifest = s.manifest(kName).value();
  int left = 0;
  for (Node& node : s.nodes()) {
    const auto& store = node.server().store();
    for (const auto& [session, holdings] : store.sessions()) {
      for (const HoldingKey key : holdings) {
        const HoldingView& holding = *store.find(key);
        left += holding.usage().records > 0 && !find_extent(manifest, key.extent);
      }
    }
  }
  return left;
}

// The collector's `is_forgotten` wants the manifest to count more recoveries than the slot has
// heard of. Here each has seen one, though not the same one.
TEST(ForgottenExtents, AreFreedIfTheRestoreAlsoForgotARecovery) {
  EXPECT_EQ(slots_left_of_forgotten_extents(true), 0);
}
TEST(ForgottenExtents, ControlWithOnlyRolls) {
  EXPECT_EQ(slots_left_of_forgotten_extents(false), 0);
}

}  // namespace
}  // namespace shardkeep::sim
