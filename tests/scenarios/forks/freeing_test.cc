// A shared block is kept and repaired for as long as anybody needs it, and no longer (F2, F3).
#include "tests/scenarios/forks/keeping.h"

namespace shardkeep::sim {
namespace {

TEST(Horizon, FreesWhatWasOverwrittenWithinAMinuteUnlessASnapshotHasIt) {
  Family s;
  ScriptedSession parent = s.parent({"a", "b"});
  const Snapshot first = *parent.snapshot();
  for (const char* text : {"a1", "a2", "a3"}) ASSERT_TRUE(parent.write(0, text).ok());
  ASSERT_TRUE(parent.truncate(1).ok());
  s.wait(1min);
  EXPECT_EQ(fragments_in(s), 3 * 12);
  EXPECT_THAT(s.blocks_of(first), ElementsAre("a", "b"));

  ASSERT_TRUE(s.drop(first).ok());
  s.wait(1min);
  EXPECT_EQ(fragments_in(s), 12);
  EXPECT_THAT(parent.blocks(), ElementsAre("a3"));
  EXPECT_EQ(lost_blocks_in(s), 0);
}

TEST(Horizon, KeepsUpWithAnOwnerThatNeverRests) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  for (int second = 0; second < 300; ++second) {
    ASSERT_TRUE(parent.write(0, std::to_string(second)).ok());
    s.wait(1s);
    ASSERT_LE(fragments_in(s), 60 * 12);
  }
}

TEST(Horizon, CostsEtcdNothingWhileASessionOnlyGrows) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  ASSERT_TRUE(s.fork(*parent.snapshot(), "child").ok());
  const GatePtr writes = s.hold(writes_of(s, kManifestKeyPrefix));
  for (int i = 0; i < 100; ++i) {
    ASSERT_TRUE(parent.append("more").ok());
    s.wait(3s);
  }
  EXPECT_THAT(writes->held(), testing::IsEmpty());
}

TEST(SharedBlocks, ThatOnlyASnapshotHasMoveWithTheirSlotsAndOutliveThreeMoreRacks) {
  Family s(Shape{.racks = 22});
  ScriptedSession parent = s.parent({"a", "b"});
  const std::vector<Node*> first = holders_of(s, s.manifest_of(parent).extents(0));
  ASSERT_TRUE(s.fork(*parent.snapshot(), "child").ok());
  ASSERT_TRUE(parent.commit({.truncate = 0, .appends = {"new"}}).ok());
  for (int i = 0; i < 5; ++i) {
    first[i]->power_off();
    s.wait(2min);
  }
  EXPECT_EQ(fragments_in(s), 3 * 12);
  const std::vector<Node*> later = holders_of(s, s.manifest_of(parent).extents(0));
  for (int i = 5; i < 8; ++i) later[i]->power_off();
  EXPECT_THAT(s.blocks_of("child"), ElementsAre("a", "b"));
}

TEST(SharedBlocks, ThatAreLostCountOnceHoweverManyForksHaveThem) {
  Family s;
  ScriptedSession parent = s.parent({"a", "b"});
  const Snapshot snapshot = *parent.snapshot();
  for (const char* name : {"one", "two"}) ASSERT_TRUE(s.fork(snapshot, name).ok());
  ASSERT_TRUE(parent.commit({.truncate = 0}).ok());
  std::vector<Node*> holders = holders_of(s, s.manifest_of(parent).extents(0));
  holders.resize(5);
  power_cycle(holders);
  s.wait(2min);
  EXPECT_EQ(lost_blocks_in(s), 2);
  EXPECT_THAT(s.blocks_of("one"), ElementsAre("<lost>", "<lost>"));
}

TEST(DroppedSnapshot, GoesWithItsLastFork) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  const Snapshot snapshot = *parent.snapshot();
  for (const char* name : {"one", "two"}) ASSERT_TRUE(s.fork(snapshot, name).ok());
  ASSERT_TRUE(parent.write(0, "new").ok() && s.drop(snapshot).ok() && s.remove("one").ok());
  s.wait(kFreeingTakes);
  EXPECT_THAT(s.blocks_of("two"), ElementsAre("a"));
  ASSERT_TRUE(s.remove("two").ok());
  s.wait(1min);
  EXPECT_EQ(fragments_in(s), 12);
}

TEST(DroppedSnapshot, GoesEvenIfTheGatewayThatRemovedItsLastForkDies) {
  Family s;
  ASSERT_TRUE(s.fork(*s.parent({"a"}).snapshot(), "child").ok());
  ASSERT_TRUE(s.remove(kName).ok());
  s.wait(kFreeingTakes);
  ASSERT_TRUE(s.remove("child").ok());
  for (Node& node : s.nodes()) node.crash();
  for (Node& node : s.nodes()) node.start();
  expect_all_to_be_freed(s);
}

TEST(DroppedSnapshot, GainsNoForkFromATransactionThatReachesEtcdLate) {
  for (const bool deletes_the_parent : {false, true}) {
    Family s;
    ScriptedSession parent = s.parent({"a"});
    const Snapshot snapshot = *parent.snapshot();
    GatePtr late = s.hold(writes_of(s, kForkKeyPrefix));
    const Future<ScriptedSession> child = s.fork(snapshot, "child");
    ASSERT_TRUE(s.until_held(late));
    ASSERT_TRUE((deletes_the_parent ? s.remove(kName) : s.drop(snapshot)).ok());
    late.reset();
    EXPECT_FALSE(child.ok());
    EXPECT_FALSE(s.manifest("child"));
  }
}

TEST(Forks, AreNotHeldUpByAParentThatKeepsTakingAndDroppingSnapshots) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  const Snapshot snapshot = *parent.snapshot();
  GatePtr slow = s.hold(writes_of(s, kForkKeyPrefix));
  const Future<ScriptedSession> child = s.fork(snapshot, "child");
  ASSERT_TRUE(s.until_held(slow));
  ASSERT_TRUE(s.drop(*parent.snapshot()).ok());
  slow->release();
  EXPECT_THAT((*child).blocks(), ElementsAre("a"));
}

TEST(Forks, InALineOfThirtyTwoAreAllFreedSoonAfterTheLast) {
  Family s;
  ScriptedSession last = s.parent({"a"});
  std::string name = kName;
  for (int depth = 1; depth <= kMaxBases; ++depth) {
    const std::string next = "depth-" + std::to_string(depth);
    last = *s.fork(*last.snapshot(), next, {.forkable = true}, "forker");
    ASSERT_TRUE(last.append(next).ok() && s.remove(std::exchange(name, next)).ok());
  }
  s.wait(kFreeingTakes);
  EXPECT_EQ(fragments_in(s), (1 + kMaxBases) * 12);
  ASSERT_TRUE(s.remove(name).ok());
  expect_all_to_be_freed(s);
}

void damage(Family& s, const std::string& session) {
  const KeySpace& all = s.etcd().keys();
  for (const KvEntry& entry : all.range({"a", "z"}, all.revision()).entries) {
    if (entry.key.ends_with(key_of(session))) s.etcd().commit({.writes = {{entry.key, "\xff"}}});
  }
}

TEST(DamagedManifest, OfAParentIsRemovedOnlyAfterItsForks) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  ASSERT_TRUE(s.fork(*parent.snapshot(), "child").ok());
  damage(s, stored_name_of(parent));
  EXPECT_THAT(s.remove(kName).wait().error().message, testing::HasSubstr("forks"));
  ASSERT_TRUE(s.remove("child").ok() && s.remove(kName).ok());
  expect_all_to_be_freed(s);
}

TEST(DamagedManifest, OfAForkLeavesNoKeyThatKeepsItsParentForEver) {
  Family s;
  ASSERT_TRUE(s.fork(*s.parent({"a"}).snapshot(), "child").ok());
  ASSERT_TRUE(s.remove(kName).ok());
  damage(s, "child");
  s.wait(kFreeingTakes);
  EXPECT_EQ(fragments_in(s), 12);
  ASSERT_TRUE(s.remove("child").ok());
  expect_all_to_be_freed(s);
}

}  // namespace
}  // namespace shardkeep::sim
