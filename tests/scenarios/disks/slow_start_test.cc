// After a power cut, nodes that are short of processor time answer a resume late.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

std::string resume_while_answers_wait_for(Duration delay) {
  Shape shape;
  shape.disk_bytes = 8 * kMiB;
  Scenario s(shape);
  EXPECT_TRUE(s.create("a").append("state").ok());
  GatePtr queued = s.hold(replies(Request::kPromise));
  power_cycle(s.holders());
  const Future<ScriptedSession> resumed = s.resume("b");
  s.wait(delay);
  queued.reset();
  return resumed.outcome();
}

TEST(SlowStart, WaitsForNodesThatAreOnlySlow) {
  EXPECT_EQ(resume_while_answers_wait_for(kScriptTimeout - 3s), "ok");
}

TEST(SlowStart, ControlWaitsForASecond) { EXPECT_EQ(resume_while_answers_wait_for(1s), "ok"); }

}  // namespace
}  // namespace shardkeep::sim
