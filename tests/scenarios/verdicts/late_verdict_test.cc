// How long *lost for now* takes when most racks are out, and several are left.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

Duration time_to_a_verdict(int racks_left, uint64_t seed) {
  Scenario s({.racks = 18}, seed);
  ScriptedSession a = s.create("a");
  EXPECT_TRUE(a.append("a0").ok());
  s.wait(10s);
  for (int rack = racks_left; rack < 18; ++rack) s.nodes()[rack].process().pause();
  const Duration began = s.world().now();
  EXPECT_EQ(a.read(0).outcome(), "lost_for_now");
  return s.world().now() - began;
}

TEST(SeveralSurvivors, AlwaysReportALossWithinElevenSeconds) {
  for (const int racks_left : {3, 4, 5, 6}) {
    for (uint64_t seed = 1; seed <= 100; ++seed) {
      EXPECT_LE(time_to_a_verdict(racks_left, seed) / 1ms, 11'000) << racks_left << " " << seed;
    }
  }
}

// With sessions to repair, the survivors meet so much silence that they blame themselves, and their
// gossip slows down.
Duration time_to_a_verdict_beside_stewards(int racks, int racks_left, uint64_t seed) {
  Scenario s({.racks = racks}, seed);
  EXPECT_TRUE(s.create("a").append("a0").ok());
  for (int i = 0; i < racks; ++i) {
    EXPECT_TRUE((*ScriptedSession::create(s.client("a"), std::to_string(i))).append("a0").ok());
  }
  ScriptedSession observer = *s.open("observer");
  s.wait(10s);
  std::vector<Node*> order = s.holders();
  for (Node& node : s.nodes()) {
    if (std::ranges::count(order, &node) == 0) order.push_back(&node);
  }
  for (int i = 0; i < racks - racks_left; ++i) order[i + 1]->process().pause();
  const Duration began = s.world().now();
  EXPECT_EQ(observer.read(0).outcome(), "lost_for_now");
  return s.world().now() - began;
}

TEST(SeveralSurvivors, ReportALossInTimeThoughTheyBlameThemselves) {
  for (const auto& [racks, left] : {std::pair(18, 4), {18, 8}, {40, 8}, {40, 15}}) {
    for (uint64_t seed = 1; seed <= 8; ++seed) {
      EXPECT_LE(time_to_a_verdict_beside_stewards(racks, left, seed) / 1ms, 11'000)
          << racks << " " << left << " " << seed;
    }
  }
}

TEST(SeveralSurvivors, ReportALossInTimeIfTheOthersFailInTwoStages) {
  for (Duration pause = 2s; pause < 20s; pause += 500ms) {
    Scenario s;
    ScriptedSession a = s.create("a");
    ASSERT_TRUE(a.append("a0").ok());
    for (int rack = 12; rack < 18; ++rack) s.nodes()[rack].process().pause();
    s.wait(pause);
    for (int rack = 2; rack < 12; ++rack) s.nodes()[rack].process().pause();
    const Duration began = s.world().now();
    EXPECT_EQ(a.read(0).outcome(), "lost_for_now");
    EXPECT_LE((s.world().now() - began) / 1ms, 12'000) << pause / 1ms;
  }
}

TEST(SixteenSurvivors, ReportALossWithinElevenSeconds) {
  EXPECT_LE(time_to_a_verdict_beside_stewards(100, 16, 1) / 1ms, 11'000);
}

TEST(SixteenSurvivors, ControlFifteenReportALossWithinElevenSeconds) {
  EXPECT_LE(time_to_a_verdict_beside_stewards(100, 15, 1) / 1ms, 11'000);
}

// The read learns at once that too little is left, and waits only for the proof.
TEST(SilentWitness, DelaysAVerdictOnlyUntilItIsPresumedDead) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0", {.critical = false}).ok());
  s.wait(10s);
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 4; ++slot) {
    holders[slot]->crash();
    holders[slot]->lose_witness();
    holders[slot]->wipe();
    holders[slot]->start();
  }
  s.wait(1min);
  holders.back()->process().pause();
  const Duration began = s.world().now();
  EXPECT_EQ(a.read(0).outcome(), "lost_for_now");
  EXPECT_LE((s.world().now() - began) / 1ms, 8'000);
}

// Most of these sessions never get a turn at asking for the verdict.
TEST(ManySessionsOfOneClient, AllHearOfTheLossInTimeFromFewLookUps) {
  Scenario s;
  std::vector<ScriptedSession> sessions;
  for (int i = 0; i < 100; ++i) {
    sessions.push_back(*ScriptedSession::create(s.client("a"), std::to_string(i)));
    ASSERT_TRUE(sessions.back().append("a0").ok());
  }
  for (int rack = 2; rack < 18; ++rack) s.nodes()[rack].process().pause();
  const Duration began = s.world().now();
  s.wait(4s);
  std::vector<Future<std::string>> reads;
  for (ScriptedSession& session : sessions) reads.push_back(session.read(0));
  for (const Future<std::string>& read : reads) EXPECT_EQ(read.outcome(), "lost_for_now");
  EXPECT_LE((s.world().now() - began) / 1ms, 15'000);
  EXPECT_LE(s.world().count("mark.verdict_polls"), 2 * sessions.size());
}

}  // namespace
}  // namespace shardkeep::sim
