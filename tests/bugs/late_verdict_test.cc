// How long *lost* takes when most racks are out, and several are left.
#include "tests/bugs/known_bug.h"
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
  EXPECT_EQ(a.read(0).outcome(), "lost");
  return s.world().now() - began;
}

TEST(SeveralSurvivors, AlwaysReportALossWithinFifteenSeconds) {
  KNOWN_BUG_MAY_PASS("H87", "time_to_a_verdict.*vs 15000");
  for (const int racks_left : {3, 4, 5, 6}) {
    for (uint64_t seed = 1; seed <= 100; ++seed) {
      EXPECT_LE(time_to_a_verdict(racks_left, seed) / 1ms, 15'000) << racks_left << " " << seed;
    }
  }
}

}  // namespace
}  // namespace shardkeep::sim
