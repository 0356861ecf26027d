// What operators and callers are told while etcd refuses writes, and what still works then.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

// For each node, all its alarms as one text.
std::vector<std::string> alarms_in(Scenario& s) {
  std::vector<std::string> texts;
  for (Node& node : s.nodes()) {
    const wire::NodeReport report = node.server().report();
    std::string& text = texts.emplace_back();
    for (const std::string& alarm : report.alarms()) text += alarm;
  }
  return texts;
}

TEST(FullEtcd, RaisesAnAlarmInAnIdleClusterUntilItHasRoomAgain) {
  Scenario s;
  const Revision before = s.etcd().keys().revision();
  s.wait(1min);
  EXPECT_THAT(alarms_in(s), Each(IsEmpty()));
  EXPECT_EQ(s.etcd().keys().revision(), before) << "probing changes nothing";
  s.etcd().fill();
  s.wait(10s);
  EXPECT_THAT(alarms_in(s), Each(HasSubstr("etcdctl alarm disarm")));
  s.etcd().make_room();
  s.wait(3s);
  EXPECT_THAT(alarms_in(s), Each(IsEmpty()));
}

TEST(FullEtcd, ItsHistoryIsCompactedThoughNothingIsWrittenAndTheFirstNodeIsDown) {
  Scenario s;
  s.nodes().front().power_off();
  s.wait(10s);
  EXPECT_EQ(s.world().count("catalog.compacted"), 0);
  s.etcd().fill();
  s.wait(10s);
  EXPECT_GT(s.world().count("catalog.compacted"), 0);
}

TEST(FullEtcd, WritesThatFailForAnotherReasonRaiseAnAlarmAndAnOutageDoesNot) {
  Scenario s;
  s.etcd().hold_election(30s);
  for (int second = 0; second < 40; ++second, s.wait(1s)) {
    ASSERT_THAT(alarms_in(s), Each(IsEmpty()));
  }
  GatePtr stalled = s.hold(etcd_writes());
  s.wait(20s);
  EXPECT_THAT(alarms_in(s), Each(HasSubstr("its writes fail")));
  stalled.reset();
  s.wait(5s);
  EXPECT_THAT(alarms_in(s), Each(IsEmpty()));
}

TEST(FullEtcd, CallsThatNeedItNameTheCauseWhileOtherCallsSucceed) {
  Scenario s;
  s.create("a");
  s.etcd().fill();
  const Future<ScriptedSession> created = ScriptedSession::create(s.client("b"), "other");
  for (; !created.is_ready(); s.wait(50ms)) ASSERT_TRUE(s.open("b").ok());
  EXPECT_THAT(created.wait().error().message, HasSubstr("etcd is full"));
  EXPECT_THAT(ScriptedSession::remove(s.client("b"), kName).wait().error().message,
              HasSubstr("etcd is full"));
}

TEST(FullEtcd, AWriteThatNeedsARollNamesTheCause) {
  Scenario s({.racks = 24});
  ScriptedSession a = s.create("a");
  s.etcd().fill();
  const GatePtr silent = s.network().isolate(s.slots(0, 5));
  EXPECT_THAT(a.append("waits", kCritical).wait().error().message, HasSubstr("etcd is full"));
}

TEST(FullEtcd, RefusedWritesDoNotHoldUpTheReadsOfTheCatalog) {
  Scenario s({.racks = 9});
  s.etcd().fill();
  std::vector<Future<ScriptedSession>> creations;
  for (int i = 0; i < 200; ++i) {
    creations.push_back(ScriptedSession::create(s.client("creator"), std::to_string(i)));
  }
  s.wait(5s);
  const Future<ScriptedSession> missing = s.open("b");
  s.wait(100ms);
  ASSERT_TRUE(missing.is_ready());
  EXPECT_EQ(missing.outcome(), "not_found");
}

TEST(FullEtcd, ARestartOfEveryNodeLosesNothingAndTheAlarmComesBack) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("kept", kCritical).ok());
  s.etcd().fill();
  for (Node& node : s.nodes()) node.stop_cleanly();
  s.wait(10s);
  for (Node& node : s.nodes()) node.start();
  ASSERT_TRUE(s.world().run_until([&] { return s.is_ready(); }, 30s));
  ScriptedSession b = *s.resume("b");
  ASSERT_TRUE(b.append("more", kCritical).ok());
  EXPECT_THAT(b.blocks(), ElementsAre("kept", "more"));
  s.wait(10s);
  EXPECT_THAT(alarms_in(s), Each(HasSubstr("etcd is full")));
}

TEST(FullEtcd, AMemberThatComesBackEmptyJoinsAgainAndServes) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("kept", kCritical).ok());
  s.etcd().fill();
  Node& node = *s.holders()[0];
  node.power_off();
  node.power_on();
  ASSERT_TRUE(s.world().run_until([&] { return s.is_ready(); }, 30s));

  wire::Request lookup;
  lookup.mutable_lookup()->set_session(kName);
  EXPECT_TRUE(ask(s.client("b"), node, lookup).has_view());
  EXPECT_THAT((*s.open("b")).blocks(), ElementsAre("kept"));
}

}  // namespace
}  // namespace shardkeep::sim
