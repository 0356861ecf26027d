// Rounds on slots whose nodes have rebooted (R18, R25).
#include "tests/scenarios/cold_votes/cold.h"

namespace shardkeep::sim {
namespace {

using ColdVotes = Cold;

TEST_F(ColdVotes, ServeAResumeWithoutAChangeOfTheManifest) {
  const std::string before = s.manifest(kName)->SerializeAsString();
  cut(all, slots(0, 3));
  ScriptedSession next = *s.resume("b");
  EXPECT_TRUE(next.append("second", kCritical).ok());
  EXPECT_THAT(next.blocks(), ElementsAre("first", "second"));
  EXPECT_EQ(owner.append("late").outcome(), "fenced");
  EXPECT_EQ(s.manifest(kName)->SerializeAsString(), before);
}

TEST_F(ColdVotes, LetOlderHandlesGoOn) {
  ScriptedSession reader = *s.open("b");
  cut(all);
  EXPECT_TRUE(owner.append("second").ok());
  EXPECT_THAT(reader.blocks(), ElementsAre("first", "second"));
  EXPECT_GT(s.world().count("holder.abstentions"), 0);
}

TEST_F(ColdVotes, AreNotNeededBesideAWarmMajority) {
  cut(slots(0, 6), slots(0, 2));
  const uint64_t retakes = s.world().count("owner.retakes");
  EXPECT_EQ(*owner.read(0), "first");
  EXPECT_EQ(s.world().count("owner.retakes"), retakes);
}

// Four of the eight slots that have a write forget it, and the other four are off.
class ForgottenWrite : public Cold {
 protected:
  ForgottenWrite() {
    ignore_flushes(slots(0, 4));
    GatePtr marks = s.hold(requests(Request::kAccept) & to_slots(8, 6));
    EXPECT_TRUE(owner.append("second", kCritical).ok());
    s.client("a").crash();
    drop(marks);
    cut(all, slots(4, 4));
    EXPECT_EQ(slots_with_records(1), 10);
  }
  void expect_that_the_others_are_awaited() {
    EXPECT_TRUE(s.resume("b").wait().is(ErrorCode::kLostForNow));
    all[4]->power_on();
    s.wait(3s);
    EXPECT_EQ((*s.resume("b")).handle().log().mark().blocks(), 2);
    for (Node* node : slots(5, 3)) node->power_on();
    s.wait(3s);
    EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("first", "second"));
  }
};

TEST_F(ForgottenWrite, IsNotPassedOverByAColdMajority) { expect_that_the_others_are_awaited(); }

TEST_F(ForgottenWrite, IsNotPassedOverAfterFurtherCrashes) {
  for (Node* node : all) {
    if (!node->is_up()) continue;
    node->crash();
    node->start();
  }
  s.wait(3s);
  expect_that_the_others_are_awaited();
}

TEST_F(ForgottenWrite, LetsNoColdMajorityDelete) {
  EXPECT_FALSE(ScriptedSession::remove(s.client("b"), kName).ok());
  EXPECT_TRUE(s.manifest(kName));
}

// The resumer has counted the promises of slots 0 to 7. Four of those forget them, so the old owner
// finds ten slots that know of no resume.
TEST_F(ColdVotes, GiveNoQuorumToAnOldOwnerBesideAPausedResumer) {
  ignore_flushes(slots(0, 4));
  Host& resumer = s.client("b").host();
  GatePtr unasked = s.hold(requests(Request::kPromise) & from(resumer) & to_slots(8, 6));
  GatePtr paused = s.hold(requests(Request::kAccept) & from(resumer));
  const Future<ScriptedSession> resumed = s.resume("b");
  ASSERT_TRUE(s.until_held(paused));
  drop(unasked);
  cut(slots(0, 4));
  GatePtr apart = s.hold(from(owner.host()) & to_slots(4, 4));
  const Future<Ok> written = owner.set_ttl(1h);  // It takes a new ballot, and needs no fragments.
  s.wait(3s);
  EXPECT_FALSE(written.is_ready());
  paused.reset();
  ASSERT_TRUE(resumed.ok());
  apart.reset();
  EXPECT_FALSE(written.ok());
  EXPECT_THAT((*resumed).blocks(), ElementsAre("first"));
}

TEST_F(ColdVotes, OutlastASecondCutBetweenPromiseAndAccept) {
  cut(all);
  GatePtr paused = s.hold(requests(Request::kAccept) & from(s.client("b").host()));
  const Future<ScriptedSession> resumed = s.resume("b");
  ASSERT_TRUE(s.until_held(paused));
  const Ballot first{paused->held()[0]->request->accept().mark().ballot()};
  cut(all);
  paused.reset();
  ASSERT_TRUE(resumed.ok());
  EXPECT_GT((*resumed).handle().log().mark().ballot(), raw(first));
  EXPECT_THAT((*resumed).blocks(), ElementsAre("first"));
  EXPECT_EQ(owner.append("late").outcome(), "fenced");
}

// A write in doubt is on nine cold slots. Whoever shows it must first make it safe from the slack.
TEST_F(ColdVotes, MakeAReaderWriteBackWhatOnlyAMajorityHold) {
  const GatePtr no_steward = s.hold(requests(Request::kPeek) & from(hosts_of(all)));
  cut(all);
  ASSERT_TRUE(owner.append("second", kCritical).ok());
  GatePtr marks = s.hold(requests(Request::kAccept) & to_slots(9, 5));
  owner.append("third", kCritical);
  s.wait(100ms);
  s.client("a").crash();
  drop(marks);
  const GatePtr slow =
      s.hold(replies(Request::kPeek) & from(hosts_of(slots(11, 3))) & to(s.client("b").host()));
  ASSERT_EQ(slots_with_records(3), 9);
  EXPECT_THAT((*s.open("b")).blocks(), ElementsAre("first", "second", "third"));
  EXPECT_GE(slots_with_records(3), 11);
}

TEST_F(ColdVotes, LetAReaderFinishAWriteFromBeforeTheCut) {
  GatePtr marks = s.hold(requests(Request::kAccept) & to_slots(8, 6));
  ASSERT_TRUE(owner.append("second", kCritical).ok());
  s.client("a").crash();
  drop(marks);
  const GatePtr no_steward = s.hold(requests(Request::kPeek) & from(hosts_of(all)));
  cut(all);
  ASSERT_EQ(slots_with_records(2), 8);
  const Future<ScriptedSession> reader = s.open("b");
  ASSERT_EQ(reader.outcome(), "ok");
  EXPECT_THAT((*reader).blocks(), ElementsAre("first", "second"));
  EXPECT_GE(slots_with_records(2), 11);
}

class ColdAndMortal : public Cold {
 protected:
  ColdAndMortal() : Cold({.ttl = 20s}) {}
};

TEST_F(ColdAndMortal, IsSparedForATouchThatADeletersRoundHasMissed) {
  cut(all);
  GatePtr deleter = s.hold(requests(Request::kPromise));
  ASSERT_TRUE(s.until_held(deleter));
  const Future<ScriptedSession> touched =
      ScriptedSession::open(s.client("b"), kName, {.touch = true});
  ASSERT_TRUE(touched.ok());
  deleter.reset();
  s.wait(10s);
  EXPECT_TRUE(s.manifest(kName));
  EXPECT_TRUE(s.world().run_until([&] { return !s.manifest(kName); }, 2min));
}

class ColdWindow : public Cold {
 protected:
  ColdWindow() : Cold({.critical_first = 0, .critical_last = 1}) {}
};

// The trim of block 1 is under way when a truncation brings it back into the window.
TEST_F(ColdWindow, KeepsItsParityAgainstATrim) {
  cut(all);
  for (const char* text : {"second", "third"}) ASSERT_TRUE(owner.append(text).ok());
  GatePtr trims = s.hold(requests(Request::kRelease) & from(hosts_of(all)));
  ASSERT_TRUE(s.until_held(trims));
  const Future<uint32_t> truncated = owner.truncate(2);
  s.wait(1s);
  trims.reset();
  ASSERT_TRUE(truncated.ok());
  s.wait(1s);
  for (Node* node : slots(0, 3)) node->power_off();
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("first", "second"));
}

// Far beyond the slack. Writes from before the cut are missing, but no later one is.
TEST_F(ColdVotes, OnDrivesThatAllIgnoreFlushesFenceWhoeverHasSeenMore) {
  ignore_flushes(all);
  ASSERT_TRUE(owner.append("forgotten", kCritical).ok());
  ScriptedSession reader = *s.open("reader");
  ASSERT_EQ(reader.blocks().size(), 2);
  cut(all);
  EXPECT_EQ(owner.write(0, "built on it", kCritical).outcome(), "in_doubt");  // Its mark was sent.
  const Result<uint32_t> later = owner.append("and more").wait();
  ASSERT_TRUE(later.is(ErrorCode::kFenced));
  EXPECT_THAT(later.error().message, testing::HasSubstr("flushes"));
  EXPECT_THAT(reader.blocks(), ElementsAre("<fenced>"));
  ScriptedSession next = *s.resume("b");
  ASSERT_TRUE(next.append("later", kCritical).ok());
  EXPECT_THAT((*s.resume("reader")).blocks(), ElementsAre("first", "later"));
}

TEST_F(ColdVotes, OnSuchDrivesFenceAReaderHoweverManyOwnersHaveFollowed) {
  ignore_flushes(all);
  ASSERT_TRUE(owner.append("forgotten", kCritical).ok());
  ScriptedSession reader = *s.open("reader");
  ASSERT_EQ(reader.blocks().size(), 2);
  owner.close();
  cut(all);
  for (const char* text : {"second", "third"})
    ASSERT_TRUE((*s.resume("b")).append(text, kCritical).ok());
  EXPECT_THAT(reader.blocks(), ElementsAre("<fenced>"));
  EXPECT_THAT((*s.resume("a")).blocks(), ElementsAre("first", "second", "third"));
}

TEST_F(ColdVotes, OnSuchDrivesLetOnlyOneOfTwoOwnersGoOn) {
  ignore_flushes(all);
  ScriptedSession second = *s.resume("b");
  ASSERT_TRUE(second.append("forgotten", kCritical).ok());
  cut(all);
  const Future<uint32_t> of_the_second = second.append("by the second", kCritical);
  const Future<uint32_t> of_the_first = owner.append("by the first", kCritical);
  EXPECT_FALSE(of_the_second.ok());
  ASSERT_TRUE(of_the_first.ok());
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("first", "by the first"));
}

TEST_F(ColdVotes, OnSuchDrivesLetNoOwnerFollowARollOfAShorterLog) {
  ignore_flushes(all);
  ASSERT_TRUE(owner.append("forgotten", kCritical).ok());
  cut(all);
  drop(no_roll);
  ASSERT_TRUE(s.until_rolled_to(1));
  EXPECT_EQ(owner.append("built on it", kCritical).outcome(), "fenced");
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("first"));
}

TEST_F(ColdVotes, OnSuchDrivesLeaveNoClosedHandlesTableInUse) {
  ignore_flushes(all);
  ASSERT_TRUE(owner.write(0, "forgotten", kCritical).ok());
  owner.close();
  s.wait(1s);
  cut(all);
  ASSERT_TRUE((*s.resume("b")).append("later", kCritical).ok());
  const Future<ScriptedSession> again = s.resume("a");
  ASSERT_EQ(again.outcome(), "ok");
  EXPECT_THAT((*again).blocks(), ElementsAre("first", "later"));
}

TEST(LaterMark, FallsShortIfItsLastRunBeginsAmongRecordsThatWereChosen) {
  const auto run = [](uint64_t ballot, uint32_t start, uint32_t end) {
    wire::Mark mark;
    mark.mutable_last_run()->set_ballot(ballot);
    mark.mutable_last_run()->set_start(start);
    mark.mutable_last_run()->set_end(end);
    return mark;
  };
  const wire::Mark chosen = run(5, 1, 3);
  EXPECT_TRUE(falls_short_of(run(6, 2, 9), chosen));
  EXPECT_FALSE(falls_short_of(run(6, 3, 4), chosen));
  EXPECT_TRUE(falls_short_of(run(5, 1, 2), chosen));
  EXPECT_FALSE(falls_short_of(chosen, chosen));
  EXPECT_TRUE(falls_short_of(run(4, 0, 9), chosen));
}

}  // namespace
}  // namespace shardkeep::sim
