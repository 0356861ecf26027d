// A rewind is one commit, in its place in the pipeline.
#include "tests/scenarios/forks/family.h"

namespace shardkeep::sim {
namespace {

TEST(Rewind, BringsBackBytesNamesPinsAndVersions) {
  Family s;
  ScriptedSession agent = s.parent({"unnamed"});
  ASSERT_TRUE(agent.append("x", {.name = "x"}).ok() && agent.append("y", {.name = "y"}).ok());
  ASSERT_TRUE(agent.append("pinned", kCritical).ok() && agent.append("").ok());
  const auto before = descriptions(agent);
  const Snapshot turn = *agent.snapshot();
  ASSERT_TRUE(agent.write(2, "y1", {.name = "z"}).ok() && agent.write(1, "x1", {.name = "y"}).ok());
  ASSERT_TRUE(agent.write(0, "named", {.critical = true, .name = "x"}).ok());
  ASSERT_TRUE(agent.demote(3).ok() && agent.truncate(4).ok());
  const auto after = descriptions(agent);
  const Snapshot later = *agent.snapshot();

  ASSERT_EQ(*agent.rewind(turn), 5);
  EXPECT_THAT(s.blocks_of(kName), ElementsAre("unnamed", "x", "y", "pinned", ""));
  EXPECT_EQ(descriptions(*s.open("reader")), before);
  EXPECT_EQ(*agent.handle().find("x"), 1);
  ASSERT_EQ(*agent.rewind(later), 4);
  EXPECT_EQ(descriptions(*s.resume("next")), after);
}

TEST(Rewind, OfASessionThatHasOnlyGrownMovesNoBytes) {
  Family s;
  ScriptedSession agent = s.parent({"a", "b"});
  const Snapshot turn = *agent.snapshot();
  ASSERT_TRUE(agent.append("c").ok());
  const GatePtr gets = s.hold(requests(Request::kGet));
  EXPECT_EQ(*agent.rewind(turn), 2);
  EXPECT_EQ(*agent.rewind(turn), 2);
  EXPECT_TRUE(gets->held().empty());
}

TEST(Rewind, UndoesTheWritesAheadOfItAndNoneBehindIt) {
  Family s;
  ScriptedSession agent = s.parent({"a", "b"});
  const Snapshot turn = *agent.snapshot();
  std::ignore = agent.write(0, "undone");
  std::ignore = agent.append("undone");
  std::ignore = agent.rewind(turn);
  std::ignore = agent.write(1, "kept");
  EXPECT_EQ(*agent.append("kept"), 2);
  EXPECT_THAT(s.blocks_of(kName), ElementsAre("a", "kept", "kept"));
}

TEST(Rewind, ToADroppedSnapshotFailsTheWritesBehindIt) {
  Family s;
  ScriptedSession agent = s.parent({"a"});
  const Snapshot turn = *agent.snapshot();
  ASSERT_TRUE(agent.append("b").ok() && s.drop(turn).ok());
  const Future<uint32_t> rewound = agent.rewind(turn);
  EXPECT_EQ(agent.append("behind").outcome(), "unavailable");
  EXPECT_EQ(rewound.outcome(), "not_found");
  EXPECT_THAT(agent.blocks(), ElementsAre("a", "b"));
}

TEST(Rewind, ThatIsCutShortByItsOwnersDeathChangesNothing) {
  Family s;
  ScriptedSession agent = s.parent({"a", "b"});
  const Snapshot turn = *agent.snapshot();
  ASSERT_TRUE(agent.commit({.writes = {{0, "a1"}, {1, "b1"}}, .appends = {"c"}}).ok());
  const GatePtr marks = s.hold(requests(Request::kAccept) & from(agent.host()));
  std::ignore = agent.rewind(turn);
  ASSERT_TRUE(s.until_held(marks));
  agent.client().crash();
  marks->drop();
  EXPECT_THAT((*s.resume("next")).blocks(), ElementsAre("a1", "b1", "c"));
}

TEST(Rewind, NeedsNoMajorityOfEtcd) {
  Family s;
  ScriptedSession agent = s.parent({"a"});
  const Snapshot turn = *agent.snapshot();
  ASSERT_TRUE(agent.write(0, "b").ok());
  s.wait(1s);
  s.etcd().freeze(0);
  s.etcd().freeze(1);
  EXPECT_EQ(agent.rewind(turn).outcome(), "ok");
  EXPECT_THAT(agent.blocks(), ElementsAre("a"));
  EXPECT_THAT(s.blocks_of(turn), ElementsAre("a"));
}

TEST(Rewind, IsShownToAFollowerAsAWrite) {
  Family s;
  ScriptedSession agent = s.parent({"a", "b"});
  const Snapshot turn = *agent.snapshot();
  ASSERT_TRUE(agent.write(1, "b1").ok());
  ScriptedSession reader = *s.open("reader");
  ASSERT_TRUE(agent.rewind(turn).ok());
  EXPECT_EQ(*reader.await_changes(), (Changes{2, {1}}));
}

TEST(Rewind, IsOnlyForTheOwnerAndItsOwnSnapshots) {
  Family s;
  ScriptedSession agent = s.parent({"a"});
  const Snapshot turn = *agent.snapshot();
  EXPECT_EQ((*s.fork(turn, "child", {.forkable = true})).rewind(turn).outcome(), "invalid");
  EXPECT_EQ((*s.open("reader")).rewind(turn).outcome(), "invalid");
  ASSERT_TRUE((*s.resume("next")).append("b").ok());
  EXPECT_EQ(agent.rewind(turn).outcome(), "fenced");
  EXPECT_THAT(s.blocks_of(kName), ElementsAre("a", "b"));
}

}  // namespace
}  // namespace shardkeep::sim
