// A handle takes snapshots, whatever happens to the session while its request is on the way (F1).
#include "tests/scenarios/forks/family.h"
#include "tests/scenarios/hidden_headers.h"

namespace shardkeep::sim {
namespace {

Match takes() { return requests(Request::kTakeSnapshot); }

TEST(TakingSnapshots, EachHasTheWritesAheadOfItAndNoneBehindIt) {
  Family s;
  ScriptedSession parent = s.parent({});
  std::vector<Future<Snapshot>> taken;
  for (int turn = 0; turn < 5; ++turn) {
    std::ignore = parent.append("block");
    taken.push_back(parent.snapshot({.label = std::to_string(turn)}));
  }
  for (uint32_t turn = 0; turn < 5; ++turn) EXPECT_EQ((*taken[turn]).blocks, turn + 1);
  EXPECT_THAT(s.snapshots(), ElementsAre(*taken[0], *taken[1], *taken[2], *taken[3], *taken[4]));
  EXPECT_EQ(s.world().count("snapshot.conflicts"), 0);
}

TEST(TakingSnapshots, ReadersTakeThemSideBySideAndFenceNobody) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  std::vector<ScriptedSession> readers;
  for (int i = 0; i < 8; ++i) readers.push_back(*s.open("reader-" + std::to_string(i)));
  ASSERT_TRUE(parent.append("b").ok());
  std::vector<Future<Snapshot>> taken;
  for (ScriptedSession& reader : readers) taken.push_back(reader.snapshot());
  for (const Future<Snapshot>& one : taken) EXPECT_THAT(s.blocks_of(*one), ElementsAre("a", "b"));
  EXPECT_EQ(s.snapshots().size(), 8);
  EXPECT_TRUE(parent.append("c").ok());
}

TEST(TakingSnapshots, KeepLastDropsTheOldestWhoeverTookThem) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  ScriptedSession reader = *s.open("reader");
  const Snapshot oldest = *reader.snapshot();
  const Snapshot second = *parent.snapshot();
  EXPECT_EQ(reader.snapshot({.keep_last = 1}).outcome(), "invalid");
  const Snapshot third = *parent.snapshot({.keep_last = 2});
  EXPECT_THAT(s.snapshots(), ElementsAre(second, third));
  EXPECT_EQ(s.fork(oldest, "child").outcome(), "not_found");
  EXPECT_EQ(s.drop(oldest).outcome(), "not_found");
}

TEST(TakingSnapshots, ADeposedOwnerTakesAndDropsNone) {
  Family s;
  ScriptedSession old = s.parent({"a"});
  const Snapshot first = *old.snapshot();
  ASSERT_TRUE(s.resume("next").ok());
  EXPECT_EQ(old.snapshot({.keep_last = 1}).outcome(), "fenced");
  EXPECT_THAT(s.snapshots(), ElementsAre(first));
}

TEST(TakingSnapshots, AnOwnerThatIsDeposedDuringItsCallDropsNoneOfItsSuccessors) {
  Family s;
  ScriptedSession old = s.parent({"a"});
  GatePtr late = s.hold(takes() & from(s.client("parent").host()));
  const Future<Snapshot> stale = old.snapshot({.keep_last = 1});
  ASSERT_TRUE(s.until_held(late));
  ScriptedSession next = *s.resume("next");
  const Snapshot first = *next.snapshot();
  const Snapshot second = *next.snapshot();
  late.reset();
  EXPECT_THAT(stale.outcome(), testing::AnyOf("fenced", "in_doubt"));
  EXPECT_THAT(s.snapshots(), ElementsAre(first, second));
}

TEST(TakingSnapshots, OneThatComesAfterTheHorizonHasPassedItsMarkTakesALaterOne) {
  Family s;
  ScriptedSession parent = s.parent({"old"});
  ScriptedSession reader = *s.open("reader");
  GatePtr late = s.hold(takes());
  const Future<Snapshot> taken = reader.snapshot({.timeout = 10min});
  ASSERT_TRUE(s.until_held(late));
  ASSERT_TRUE(parent.write(0, "new").ok());
  s.wait(kFreeingTakes);
  ASSERT_TRUE(s.manifest_of(parent).forkable().has_horizon());
  late.reset();
  EXPECT_THAT(s.blocks_of(*taken), ElementsAre("new"));
  EXPECT_EQ(s.snapshots().size(), 1);
}

TEST(TakingSnapshots, OneThatComesAfterItsExtentWasDroppedTakesALaterMark) {
  Family s(with_extents_of(2));
  ScriptedSession parent = s.parent({"old"});
  ScriptedSession reader = *s.open("reader");
  GatePtr late = s.hold(takes());
  const Future<Snapshot> taken = reader.snapshot();
  ASSERT_TRUE(s.until_held(late));
  while (s.world().count("compaction.extents_dropped") == 0) {
    ASSERT_TRUE(parent.write(0, "new").ok());
    s.wait(100ms);
  }
  late.reset();
  EXPECT_THAT(s.blocks_of(*taken), ElementsAre("new"));
}

TEST(TakingSnapshots, AnOwnerThatHasNotHeardOfOneDropsNoneOfItsExtents) {
  Family s(with_extents_of(2));
  ScriptedSession parent = s.parent({"old"});
  ScriptedSession reader = *s.open("reader");
  GatePtr late = s.hold(takes());
  GatePtr drops = s.hold(requests(Request::kDrop));
  const Future<Snapshot> taken = reader.snapshot();
  ASSERT_TRUE(s.until_held(late));
  for (; drops->held().empty(); s.wait(100ms)) ASSERT_TRUE(parent.write(0, "new").ok());
  late.reset();
  ASSERT_TRUE(taken.ok());
  drops.reset();
  s.wait(kFreeingTakes);
  EXPECT_EQ(s.world().count("compaction.drops_refused"), 1);
  EXPECT_THAT(s.blocks_of(*taken), ElementsAre("old"));
  EXPECT_THAT(s.blocks_of(kName), ElementsAre("new"));
}

TEST(TakingSnapshots, OneThatComesAfterARecoveryHasCutItsMarkOffIsNotListed) {
  Family s;
  ScriptedSession parent = s.parent({"kept"});
  const std::vector<Node*> holders = holders_of(s, s.manifest_of(parent).extents(0));
  const std::vector<Node*> knowing(holders.begin() + 6, holders.end());
  GatePtr unaware = s.hold(requests(Request::kAccept) & to(hosts_of(holders, 0, 6)));
  ASSERT_TRUE(parent.append("cut off").ok());
  GatePtr late = s.hold(takes());
  const Future<Snapshot> taken = parent.snapshot({.timeout = 10min});
  ASSERT_TRUE(s.until_held(late));
  unaware->drop();
  power_cycle(knowing);
  unaware.reset();
  s.wait(5s);
  const Future<Recovery> recovery(s.world());
  s.client("operator").recover(kName, {}, kScriptTimeout, recovery.callback());
  ASSERT_EQ((*recovery).blocks, 1);
  late.reset();
  EXPECT_EQ(taken.outcome(), "fenced");
  EXPECT_TRUE(s.snapshots().empty());
}

TEST(TakingSnapshots, ThoseThatComeAndGoKeepNoOldExtentForEver) {
  Family s(Shape{.arena_bytes = 2 * kMiB, .limits = {.extent_records = 16, .sparse_extents = 2}});
  ScriptedSession parent = s.parent({"page"});
  const Snapshot first = *parent.snapshot();
  ASSERT_TRUE(s.fork(first, "child").ok());
  for (int turn = 0; turn < 60; ++turn, s.wait(3s)) {
    for (int i = 0; i < 15; ++i) ASSERT_TRUE(parent.write(0, "written").ok());
    ASSERT_TRUE(parent.append("step").ok() && parent.snapshot({.keep_last = 2}).ok());
  }
  EXPECT_LT(s.manifest_of(parent).extents_size(), 30);
  EXPECT_THAT(s.blocks_of(s.snapshots().front()), testing::Contains("step").Times(59));
  EXPECT_THAT(s.blocks_of("child"), ElementsAre("page"));
}

TEST(TakingSnapshots, AReaderSealsTheRollThatADeadOwnerHasLeft) {
  Family s(with_extents_of(2));
  ScriptedSession parent = s.parent({});
  GatePtr seals = s.hold(requests(Request::kSeal) & from(parent.host()));
  for (const char* text : {"a", "b"}) ASSERT_TRUE(parent.append(text).ok());
  ASSERT_TRUE(s.until_held(seals));
  ASSERT_TRUE(parent.append("c").ok());
  parent.client().crash();
  EXPECT_THAT(s.blocks_of(*(*s.open("reader")).snapshot()), ElementsAre("a", "b", "c"));
}

TEST(TakingSnapshots, AHandleWithAHiddenBlockTakesNone) {
  Family s;
  s.parent({"a"}).close();
  GatePtr headers = hide_headers(s, "reader");
  ScriptedSession reader = *s.open("reader");
  EXPECT_TRUE(reader.snapshot().wait().is_loss());
  EXPECT_TRUE(s.snapshots().empty());
}

TEST(TakingSnapshots, OneWhoseAnswerIsLateIsInDoubt) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  const GatePtr answers = s.hold(replies(Request::kTakeSnapshot));
  EXPECT_EQ(parent.snapshot({.timeout = 1s}).outcome(), "in_doubt");
  EXPECT_EQ(s.snapshots().size(), 1);
  EXPECT_TRUE(parent.append("b").ok());
}

// The answer to the first request is lost, and the second is held until the snapshot has gone.
class DroppedBeforeItsAnswer : public testing::Test {
 protected:
  void SetUp() override {
    const GatePtr answer = s.hold(replies(Request::kTakeSnapshot));
    taken = parent.snapshot({.label = "mine", .keep_last = 1, .timeout = 10min});
    ASSERT_TRUE(s.until_held(answer));
    again = s.hold(takes());
    answer->break_off();
    ASSERT_TRUE(s.until_held(again));
    ASSERT_EQ(s.snapshots().size(), 1);
    first = s.snapshots().front();
    ASSERT_TRUE(s.drop(first).ok());
    s.wait(5s);
    ASSERT_EQ(s.manifest_of(parent).forkable().snapshots_size(), 0);
  }

  Family s;
  ScriptedSession parent = s.parent({"a"});
  Snapshot older = *parent.snapshot();
  Snapshot first;
  Future<Snapshot> taken{s.world()};
  GatePtr again;
};

TEST_F(DroppedBeforeItsAnswer, ItStaysDroppedAndTheCallTakesAnother) {
  again.reset();
  EXPECT_NE((*taken).id, first.id);
  EXPECT_THAT(s.snapshots(), ElementsAre(*taken));
  EXPECT_THAT(s.blocks_of(*taken), ElementsAre("a"));
}

// It has dropped the older snapshot, so it must not say that it has changed nothing.
TEST_F(DroppedBeforeItsAnswer, ACallThatThenFailsIsInDoubt) {
  const GatePtr next = s.hold(takes() & [&](const Packet& packet) {
    return packet.request->take_snapshot().snapshot().id() != first.id;
  });
  again.reset();
  ASSERT_TRUE(s.until_held(next));
  ASSERT_TRUE(s.remove(kName).ok());
  next->release();
  EXPECT_EQ(taken.outcome(), "in_doubt");
}

TEST(ReadingASnapshot, ItsFreedBlocksAreNotFoundAndNeverLost) {
  Family s;
  ScriptedSession parent = s.parent({"old"});
  const Snapshot snapshot = *parent.snapshot();
  ScriptedSession reader = *ScriptedSession::open_snapshot(s.client("reader"), snapshot);
  ASSERT_TRUE(parent.write(0, "new").ok() && s.drop(snapshot).ok());
  s.wait(kFreeingTakes);
  EXPECT_EQ(reader.read(0).outcome(), "not_found");
}

}  // namespace
}  // namespace shardkeep::sim
