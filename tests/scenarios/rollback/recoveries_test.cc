// Recoveries on either side of a rollback of etcd.
#include "core/store/storage.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

// One event takes etcd and half of a session's nodes. The session has rolled twice since the
// snapshot, and the salvage follows both rolls. The recovery must end all the same.
class RecoveryAfterARollback : public testing::Test {
 protected:
  std::string recover_after(uint64_t rolls) {
    ScriptedSession a = s.create("a");
    EXPECT_TRUE(a.append("a0").ok());
    const Revision backup = s.etcd().keys().revision();
    while (s.position() < rolls) EXPECT_TRUE(a.append("more").ok()), s.wait(1s);
    EXPECT_TRUE(a.append("last").ok());
    const std::vector<Node*> holders = s.holders();
    for (int slot = 7; slot < 14; ++slot) holders[slot]->crash(), holders[slot]->lose_witness();
    go_through_a_rollback(s, backup);
    return recovered_blocks(s).back();
  }

  Scenario s{with_extents_of(2)};
};

TEST_F(RecoveryAfterARollback, EndsAfterFollowingTwoRolls) { EXPECT_EQ(recover_after(2), "last"); }

TEST_F(RecoveryAfterARollback, ControlEndsAfterFollowingOneRoll) {
  EXPECT_EQ(recover_after(1), "last");
}

// guarantees.md: after a rollback, a session "is never silently shorter".
TEST(RollbackOfEtcd, DoesNotSilentlyUndoARecoveryAndTheWritesAfterIt) {
  Scenario s({.racks = 24});
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  s.client("a").crash();
  const Revision backup = s.etcd().keys().revision();
  const std::vector<Node*> first = s.holders();
  for (int slot = 6; slot < 14; ++slot) first[slot]->crash();
  s.wait(1min);
  ASSERT_TRUE(forget_all_that_are_down(s));
  ASSERT_TRUE(recover(s).ok());
  ASSERT_TRUE((*s.resume("b")).append("acknowledged", kCritical).ok());
  go_through_a_rollback(s, backup);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0", "acknowledged"));
}

// The session rolls a few times after the snapshot. Once etcd is rolled back and the session is
// recovered, nothing names those extents.
int slots_left_of_undone_extents(bool undoes_a_recovery) {
  Scenario s({.racks = 24, .limits = {.extent_records = 2}});
  EXPECT_TRUE(s.create("a").append("a0", kCritical).ok());
  s.client("a").crash();
  const Revision backup = s.etcd().keys().revision();
  if (undoes_a_recovery) {
    const std::vector<Node*> first = s.holders();
    for (int slot = 6; slot < 14; ++slot) first[slot]->crash();
    s.wait(1min);
    EXPECT_TRUE(forget_all_that_are_down(s));
    EXPECT_TRUE(recover(s).ok());
  }
  ScriptedSession b = *s.resume("b");
  while (s.position() < 8) EXPECT_TRUE(b.append("more").ok()), s.wait(1s);
  go_through_a_rollback(s, backup);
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

// The manifest and the slots have each seen one recovery, though not the same one.
TEST(UndoneExtents, AreFreedIfTheRollbackHasAlsoUndoneARecovery) {
  EXPECT_EQ(slots_left_of_undone_extents(true), 0);
}

TEST(UndoneExtents, ControlAreFreedIfTheRollbackHasUndoneOnlyRolls) {
  EXPECT_EQ(slots_left_of_undone_extents(false), 0);
}

}  // namespace
}  // namespace shardkeep::sim
