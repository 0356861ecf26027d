// How long a call waits before it speaks of a loss, when its own client may be at fault.
#include "tests/scenarios/hidden_headers.h"

namespace shardkeep::sim {
namespace {

TEST(Patience, ASessionWhoseMachinesWereReplacedIsLostRatherThanUnavailable) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 7; ++slot) holders[slot]->power_off();

  const Result<ScriptedSession> resumed = s.resume("b").wait();
  ASSERT_TRUE(resumed.is(ErrorCode::kLostForNow));
}

TEST(Patience, AnOwnerIsToldOfTheLossTooAndGoesOnWhenItsNodesReturn) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 7; ++slot) holders[slot]->process().pause();

  const auto read = a.read(0).wait();
  ASSERT_TRUE(read.is(ErrorCode::kLostForNow));

  for (int slot = 0; slot < 7; ++slot) holders[slot]->process().resume();
  EXPECT_TRUE(a.append("a1").ok());
  EXPECT_THAT(a.blocks(), testing::ElementsAre("a0", "a1"));
}

// A pause alone repeats no round, so here the connections break too, or the next round is held.
TEST(Patience, AResumerThatIsPausedAgainAndAgainDoesNotCallTheSessionLost) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  Process& b = s.client("b").process();
  GatePtr votes = s.hold(requests(Request::kPromise) | requests(Request::kAccept));
  const Future<ScriptedSession> resumed = s.resume("b");
  for (const bool connections_break : {true, true, true, false, false}) {
    ASSERT_TRUE(s.until_held(votes));
    b.pause();
    s.wait(1ms);
    connections_break ? votes->break_off() : votes->release();
    s.wait(5s);
    b.resume();
    s.wait(3ms);
  }
  votes.reset();
  EXPECT_EQ(resumed.outcome(), "ok");
}

TEST(Patience, AClientThatWasCutOffDoesNotCallABlockLost) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  GatePtr cut = s.network().isolate({&a.host()});
  const Future<std::string> read = a.read(0);
  s.wait(10s);
  cut.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

TEST(Patience, AHolderThatAnswersOthersButNotUsIsWaitedFor) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  const std::vector<Node*> holders = s.holders();
  GatePtr slow = s.hold(from(s.slots(2, 1)) & to(a.host()));
  holders[0]->power_off();
  holders[1]->power_off();
  const Future<std::string> read = a.read(0);
  s.wait(10s);
  slow->release();
  slow.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

TEST(Patience, AResumerOnASlowLinkCallsNeitherTheSessionNorItsBlocksLost) {
  for (const Request::BodyCase kind : {Request::kPromise, Request::kList}) {
    Scenario s;
    ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
    GatePtr slow = s.hold(to(s.client("b").host()) & (replies(kind) | replies(Request::kPing)));
    const Future<ScriptedSession> b = s.resume("b");
    s.wait(10s);
    EXPECT_FALSE(b.is_ready());
    slow->release();
    slow.reset();
    EXPECT_THAT((*b).blocks(), ElementsAre("a0"));
  }
}

TEST(Patience, OnlyTheFirstReadOfALostBlockWaitsSecondsForTheVerdict) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 3; ++slot) holders[slot]->power_off();
  const Future<std::string> first = a.read(0);
  s.wait(2500ms);
  EXPECT_FALSE(first.is_ready());
  EXPECT_EQ(first.outcome(), "lost_for_now");
  s.wait(1s);
  const Future<std::string> second = a.read(0);
  s.wait(1s);
  ASSERT_TRUE(second.is_ready());
  EXPECT_EQ(second.outcome(), "lost_for_now");
}

TEST(Patience, AResumerThatWasCutOffWaitsForTheHeaders) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  Host& b_host = s.client("b").host();
  GatePtr cut =
      s.hold(from(b_host) & (requests(Request::kList) | [](const Packet& packet) {
               return packet.request != nullptr && packet.request->lookup().linearizable();
             }));
  const Future<ScriptedSession> b = s.resume("b");
  s.wait(10s);
  cut->release(requests(Request::kLookup));
  s.wait(300ms);
  cut->release(requests(Request::kLookup));
  s.wait(300ms);
  cut.reset();
  EXPECT_FALSE((*b).handle().log().last_gap());
}

TEST(Patience, AReaderWithAGapReachesAVerdictAfterAnExtentIsDropped) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  GatePtr drop = s.hold(requests(Request::kDrop));
  ASSERT_TRUE(a.append("old").ok() && a.write(0, "old").ok());
  ASSERT_TRUE(s.until_rolled_to(1));
  ASSERT_TRUE(a.write(0, "new").ok() && a.append("a1").ok());
  ASSERT_TRUE(s.until_rolled_to(2) && s.until_held(drop));

  GatePtr headers = hide_headers(s, "r");
  ScriptedSession reader = *s.open("r");
  drop.reset();
  s.wait(1s);
  EXPECT_EQ(reader.read(0).outcome(), "lost");
  headers.reset();
  EXPECT_THAT(reader.blocks(), ElementsAre("new", "a1"));
}

}  // namespace
}  // namespace shardkeep::sim
