// Executions that broke earlier drafts of the protocol. Those about repair are in
// tests/core/repair.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// A bulk overwrite of a critical block reaches one slot's mark. The owner and three racks die.
TEST(Execution, AnAdoptedOverwriteOfACriticalBlockOutlivesThreeRacks) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("old", kCritical).ok());

  GatePtr marks = s.hold(marks_of_length(2) & from(a.host()) & to(s.slots(0, 13)));
  a.write(0, "new", {.critical = false});
  s.wait(10ms);
  a.client().crash();
  for (int slot = 0; slot < 3; ++slot) s.holders()[slot]->power_off();

  // That leaves eight slots to promise, the one with the mark among them.
  GatePtr promises = s.hold(requests(Request::kPromise) & to(s.slots(3, 3)));
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("new"));
}

// A closed mark reaches one slot only. B misses it, resumes and writes. C finds it.
TEST(Execution, AClosedMarkOnOneSlotIsNotFinal) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  GatePtr closing = s.hold(closed_marks() & from(a.host()) & to(s.slots(0, 13)));
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok());
  ASSERT_TRUE(s.until_held(closing));
  s.wait(1ms);
  a.client().crash();

  Host& b_host = s.client("b").host();
  GatePtr b_misses_it = s.hold(from(b_host) & (to(s.slots(13, 1)) | requests(Request::kPrepare)));
  ASSERT_TRUE((*s.resume("b")).append("b2").ok());

  GatePtr c_finds_it = s.hold(requests(Request::kPromise) & to(s.slots(0, 6)));
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("a0", "a1", "b2"));
}

// B, on a stale manifest, comes to a closed extent while A writes on in the next.
TEST(Execution, AResumerWithAStaleManifestFollowsTheOwnerIntoTheNextExtent) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  const auto stale = s.freeze_copies_of_the_manifest();
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok());
  ASSERT_TRUE(s.until_rolled_to(1));
  ASSERT_TRUE(a.append("a2").ok());

  ScriptedSession b = *s.resume("b");
  ASSERT_EQ(s.world().count("mark.followed"), 1);
  EXPECT_THAT(b.blocks(), ElementsAre("a0", "a1", "a2"));
  EXPECT_EQ(a.append("a3").outcome(), "fenced");
}

// B resumes, and then a steward begins to roll. A meets only the steward's ballot.
TEST(Execution, AnOwnerThatMeetsAStewardsBallotStillLearnsOfItsSuccessor) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  GatePtr unaware = s.hold(requests(Request::kAccept) & ~from(a.host()) & to(s.slots(0, 5)));
  ScriptedSession b = *s.resume("b");

  GatePtr closing = s.hold(closed_marks());
  restart_without_witness(*s.holders()[13]);
  ASSERT_TRUE(s.until_held(closing));

  // The slots that answer A's write have promised the steward, and know nothing of B.
  GatePtr a_misses_the_rest = s.hold(replies(Request::kPut) & from(s.slots(5, 9)));
  const Future<uint32_t> append = a.append("a1");
  s.wait(1ms);
  a_misses_the_rest.reset();
  EXPECT_EQ(append.outcome(), "fenced");
  closing.reset();
  unaware.reset();
  EXPECT_THAT(b.blocks(), ElementsAre("a0"));
}

// A has a high ballot in the old extent, and comes to the new one after B has written there.
TEST(Execution, AHighBallotIsWorthNothingInTheNextExtent) {
  Scenario s(with_extents_of(2));
  s.create("a");
  for (int i = 0; i < 5; ++i) ASSERT_TRUE(s.resume("a").ok());
  ScriptedSession a = *s.resume("a");
  GatePtr sealed = s.hold(replies(Request::kSeal) & to(a.host()));
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok());
  ASSERT_TRUE(s.until_held(sealed));

  ScriptedSession b = *s.resume("b");
  ASSERT_TRUE(b.append("b2").ok());
  sealed.reset();
  EXPECT_EQ(a.append("a2").outcome(), "fenced");
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("a0", "a1", "b2"));
}

// A's swap lands and its reply is lost. B takes the next extent and overwrites. A reads.
TEST(Execution, AnOwnerInMidRollDoesNotReadFromTheOldExtent) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  GatePtr sealed = s.hold(replies(Request::kSeal) & to(a.host()));
  ASSERT_TRUE(a.append("old").ok() && a.append("a1").ok());
  ASSERT_TRUE(s.until_held(sealed));

  GatePtr old_bytes_stay = s.hold(requests(Request::kRelease));
  ASSERT_TRUE((*s.resume("b")).write(0, "new").ok());
  const Future<std::string> read = a.read(0);
  s.wait(5s);
  sealed->drop();
  sealed.reset();
  EXPECT_EQ(read.outcome(), "fenced");
}

TEST(Execution, ALateMarkDoesNotReplaceALongerOne) {
  Scenario s;
  ScriptedSession a = s.create("a");
  GatePtr late = s.hold(marks_of_length(1) & to(s.slots(0, 6)));
  GatePtr lost = s.hold(marks_of_length(2) & from(a.host()) & to(s.slots(8, 6)));
  // A steward that happens to look would write the longer mark back.
  GatePtr stewards = s.hold(requests(Request::kAccept) & ~from({&a.host(), &s.client("b").host()}));
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok());
  late.reset();
  s.wait(10ms);

  // Of those that B asks, only the slots that got the late mark ever had the longer one.
  GatePtr promises = s.hold(requests(Request::kPromise) & to(s.slots(6, 2)));
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0", "a1"));
}

TEST(Execution, AStewardThatDiesBetweenItsTwoRoundsLeavesTheOwnerWorking) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  GatePtr closing = s.hold(closed_marks());
  restart_without_witness(*s.holders()[13]);
  ASSERT_TRUE(s.until_held(closing));

  const Host* steward = closing->held().front()->from;
  for (Node& node : s.nodes()) {
    if (&node.host() == steward) node.power_off();
  }
  s.wait(1ms);
  closing->drop();
  closing.reset();
  EXPECT_TRUE(a.append("a1").ok());
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0", "a1"));
}

// A stale manifest names a deleted extent, whose slots have long forgotten it.
TEST(Execution, AStaleManifestDoesNotBringADeletedSessionBack) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  const auto stale = s.freeze_copies_of_the_manifest();
  ASSERT_TRUE(ScriptedSession::remove(s.client("a"), kName).ok());
  const auto nothing_is_held = [&] {
    return std::ranges::all_of(
        s.nodes(), [](Node& node) { return node.server().report().memory().holdings() == 0; });
  };
  s.wait(60s);
  ASSERT_TRUE(nothing_is_held());

  EXPECT_EQ(s.resume("b").outcome(), "not_found");
  EXPECT_GT(s.world().count("mark.no_majority"), 0);
  EXPECT_TRUE(nothing_is_held());
}

// A read-only handle asks for a version that the owner has just overwritten and freed.
TEST(Execution, AReaderWhoseVersionIsFreedGetsTheNewOneEvenWithoutEtcd) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("old").ok());
  ScriptedSession reader = *s.open("r");
  s.stop_etcd();

  GatePtr gets = s.hold(requests(Request::kGet));
  const Future<std::string> read = reader.read(0);
  s.wait(2ms);
  ASSERT_TRUE(a.write(0, "new").ok());
  s.wait(2ms);
  gets.reset();
  ASSERT_EQ(read.outcome(), "ok");
  EXPECT_EQ(*read, "new");
}

// Nodes serve after a clean stop, crash, and restart from their arenas as they were at that stop.
TEST(Execution, OldMemoryOnEveryNodeIsLostNotShorter) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  for (Node& node : s.nodes()) node.stop_cleanly();
  s.wait(1s);
  std::vector<Memory> at_the_stop;
  for (Node& node : s.nodes()) {
    at_the_stop.push_back(node.copy_memory());
    node.start();
  }
  ASSERT_TRUE(a.append("a1").ok());
  ASSERT_EQ(s.position(), 0);

  for (size_t i = 0; i < s.nodes().size(); ++i) {
    s.nodes()[i].crash();
    s.nodes()[i].set_memory(at_the_stop[i]);
    s.nodes()[i].start();
  }
  EXPECT_EQ(s.resume("b").outcome(), "lost");
  EXPECT_THAT((*ScriptedSession::open(s.client("b"), kName, {.salvage = true})).blocks(),
              ElementsAre("a0"));
}

TEST(Execution, ACrashOfEveryNodeWhileEtcdIsAwayLosesNothing) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  s.stop_etcd();
  for (Node& node : s.nodes()) node.crash();
  for (Node& node : s.nodes()) node.start();
  s.wait(1min);
  EXPECT_EQ(a.read(0).outcome(), "unavailable");
  EXPECT_EQ(s.resume("b").outcome(), "unavailable");
  const auto waiting = a.append("a1");
  s.wait(5s);
  EXPECT_FALSE(waiting.is_ready());

  s.thaw_etcd();
  EXPECT_TRUE(waiting.ok());
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0", "a1"));
}

TEST(Execution, ADeletionSaysThatSilentNodesMayReturn) {
  Scenario s;
  s.create("a");
  for (Node* node : s.holders()) node->crash();
  std::optional<Status> removed;
  s.client("b").remove(kName, {}, 1min, [&](const Status& status) { removed = status; });
  ASSERT_TRUE(s.world().run_until([&] { return removed.has_value(); }, 2min));
  EXPECT_TRUE(removed->is(ErrorCode::kLostForNow));
}

TEST(Execution, TruncatedBlocksStayAwayWhenTheExtentWithTheTruncationIsDropped) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("kept").ok() && a.append("truncated").ok());
  ASSERT_TRUE(s.until_rolled_to(1));
  ASSERT_TRUE(a.truncate(1).ok() && a.truncate(1).ok());
  s.wait(1s);
  ASSERT_EQ(s.position(), 2);
  ASSERT_EQ(s.manifest(kName)->extents_size(), 2);

  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("kept"));
}

}  // namespace
}  // namespace shardkeep::sim
