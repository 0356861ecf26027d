// What failures elsewhere cost a working session, in virtual time
// (journal/decisions/flow/others-latency.md). A round trip takes 0.2 ms on average, and a node
// counts as silent only after a hundred of them.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

constexpr Duration kRoundTrip = 200us;
// A call's own round trips, a probe's timeout, and the same again if the first spare is dead too.
constexpr Duration kWithFailure = 20 * kRoundTrip;
// A call that meets no failure: two round trips, each as slow as the slowest of its slots.
constexpr Duration kUndisturbed = 4 * kRoundTrip;

template <typename T>
Duration time_of(Scenario& s, const Future<T>& call) {
  const Duration began = s.world().now();
  EXPECT_EQ(call.outcome(), "ok");
  return s.world().now() - began;
}

// Its process has learned how long answers take.
ScriptedSession working_session(Scenario& s, const std::string& name = kName) {
  ScriptedSession a = *ScriptedSession::create(s.client("a"), name);
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(a.append("block", kCritical).ok() && a.read(i).ok());
  s.wait(100ms);
  return a;
}

// The slowest of reads and writes that alternate, until `done`.
Duration slowest_call(Scenario& s, ScriptedSession& a, const std::function<bool()>& done) {
  Duration slowest{};
  for (int i = 0; !done(); ++i) {
    slowest = std::max(slowest, time_of(s, a.read(i % 10)));
    slowest = std::max(slowest, time_of(s, a.write(i % 5, "again", kCritical)));
    s.wait(50ms);
  }
  return slowest;
}

Duration slowest_call(Scenario& s, ScriptedSession& a, Duration span) {
  return slowest_call(s, a, [&, end = s.world().now() + span] { return s.world().now() >= end; });
}

void power_off_slots(Scenario& s, std::initializer_list<int> slots) {
  const std::vector<Node*> holders = s.holders();
  for (const int slot : slots) holders[slot]->power_off();
}

TEST(Latency, AReadGoesAroundThreeDeadHoldersInAFewRoundTripsAndTheNextDoesNotMeetThem) {
  Scenario s;
  ScriptedSession a = working_session(s);
  power_off_slots(s, {0, 3, 8});
  EXPECT_LE(time_of(s, a.read(0)), kWithFailure);
  EXPECT_LE(time_of(s, a.read(1)), kUndisturbed);
}

TEST(Latency, AnAppendGoesAroundThreeDeadHoldersInAFewRoundTripsAndTheNextDoesNotMeetThem) {
  Scenario s;
  ScriptedSession a = working_session(s);
  power_off_slots(s, {0, 3, 12});
  EXPECT_LE(time_of(s, a.append("first", kCritical)), kWithFailure);
  EXPECT_LE(time_of(s, a.append("second", kCritical)), kUndisturbed);
}

// Its first answers take long, as when they wait for handshakes in a crowd.
ScriptedSession resume_slowly(Scenario& s) {
  GatePtr promises = s.hold(replies(Request::kPromise) | replies(Request::kList));
  const Future<ScriptedSession> resumed = s.resume("b");
  s.wait(100ms);
  promises->release();
  promises = nullptr;
  return *resumed;
}

TEST(Latency, TheFirstAppendAfterASlowTakeoverDoesNotWaitForDeadSlots) {
  for (const size_t dead : {1, 2, 3}) {
    Scenario s;
    s.create("a");
    const GatePtr silent = s.hold(to(s.slots(0, dead)));
    ScriptedSession b = resume_slowly(s);
    EXPECT_LT(time_of(s, b.append("new", kCritical)), 2 * kUndisturbed) << dead;
    EXPECT_EQ(s.world().count("write.short_of_target"), dead == 3) << "there are two spare slots";
  }
}

TEST(Latency, AProcessThatHasMetOneDeadNodeDoesNotMeetThoseOfItsOtherSessions) {
  Scenario s({.racks = 14, .nodes_per_rack = 4});
  ScriptedSession a = working_session(s);
  ScriptedSession other = working_session(s, "other");
  const std::vector<Node*> others = holders_of(s, "other");
  const std::vector<Node*> own = s.holders();
  const auto apart =
      std::ranges::find_if(others, [&](Node* node) { return std::ranges::count(own, node) == 0; });
  ASSERT_LT(apart - others.begin(), 8);
  own[0]->power_off();
  (*apart)->power_off();
  ASSERT_TRUE(a.read(0).ok());
  s.wait(kWithFailure);
  const uint64_t hedges = s.world().count("read.hedges");
  EXPECT_LE(time_of(s, other.read(0)), kUndisturbed);
  EXPECT_EQ(s.world().count("read.hedges"), hedges);
}

// Returns once a steward has had its ballot promised, and holds back its closed mark.
GatePtr begin_stewards_roll(Scenario& s) {
  GatePtr closing = s.hold(closed_marks());
  restart_empty(*s.holders()[13]);
  EXPECT_TRUE(s.until_held(closing));
  return closing;
}

TEST(Latency, AnOwnerThatMeetsAStewardsRollHalfwayFollowsItAtOnceAndTakesNoBallot) {
  Scenario s;
  ScriptedSession a = working_session(s);
  GatePtr closing = begin_stewards_roll(s);
  const Future<uint32_t> append = a.append("meanwhile");
  s.wait(3 * kRoundTrip);
  closing.reset();
  EXPECT_LE(time_of(s, append), 10 * kRoundTrip);
  EXPECT_EQ(s.world().count("owner.retakes"), 0);
}

TEST(Latency, AnOwnerDoesNotWaitLongForAStewardThatStopsHalfwayThroughARoll) {
  Scenario s;
  ScriptedSession a = working_session(s);
  const GatePtr closing = begin_stewards_roll(s);
  EXPECT_LE(time_of(s, a.read(0)), 2 * flow::kLeastSilence);
}

TEST(Latency, NoCallWaitsForTheRollAndTheRepairThatFollowAPowerFailure) {
  Scenario s({.racks = 24});
  ScriptedSession a = working_session(s);
  power_off_slots(s, {0, 3, 8});
  EXPECT_LE(slowest_call(s, a, 20s), kWithFailure);
  EXPECT_GT(s.position(), 0);
  EXPECT_GT(s.world().count("repair.bytes_rebuilt"), 0);
}

TEST(Latency, NoCallWaitsForAnEtcdThatLosesItsMajorityInAPowerFailure) {
  Scenario s({.racks = 24});
  ScriptedSession a = working_session(s);
  for (int member = 1; member < s.etcd().size(); ++member) s.etcd().freeze(member);
  power_off_slots(s, {0, 3, 8});
  EXPECT_LE(slowest_call(s, a, 40s), kWithFailure);
  EXPECT_EQ(s.position(), 0);
}

TEST(Latency, ReadsOfALostBlockHoldUpNoOtherCallEvenWithoutEtcd) {
  for (const bool has_etcd : {true, false}) {
    Scenario s({.racks = 24});
    ScriptedSession a = working_session(s);
    const uint32_t bulk = *a.append(std::string(100'000, 'x'));
    if (!has_etcd) s.stop_etcd();
    power_off_slots(s, {0, 3, 8});
    std::vector<Future<std::string>> lost;
    for (int i = 0; i < 40; ++i) lost.push_back(a.read(bulk));
    s.wait(100ms);
    EXPECT_LE(slowest_call(s, a, [&] { return lost.back().is_ready(); }), kWithFailure);
    EXPECT_EQ(lost.back().outcome(), has_etcd ? "lost_for_now" : "unavailable");
  }
}

TEST(Latency, RestartingEveryNodeInTurnCostsACallAFewRoundTripsAtMost) {
  Scenario s;
  ScriptedSession a = working_session(s);
  for (Node& node : s.nodes()) {
    node.stop_cleanly();
    EXPECT_LE(slowest_call(s, a, 2s), kWithFailure) << "without " << node.name();
    ASSERT_FALSE(node.is_up());
    node.start();
    EXPECT_LE(slowest_call(s, a, [&] { return node.is_caught_up(); }), kWithFailure);
  }
}

TEST(Write, ThatHasKeptItsPromiseStopsTryingNodesThatAnswerOnlyPings) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Scenario s({.racks = 20}, seed);
    ScriptedSession owner = s.create("a");
    ASSERT_TRUE(owner.append("first").ok());
    s.wait(1min);
    const GatePtr swallowed = s.hold(requests(Request::kPut) & to(s.slots(11, 4)));
    EXPECT_EQ(owner.append(std::string(2048, 'x'), kCritical).outcome(), "ok") << seed;
  }
}

}  // namespace
}  // namespace shardkeep::sim
