// After a power cut, nodes that are short of processor time answer a revival late.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

std::string resume_while_answers_wait_for(Duration delay) {
  Shape shape;
  shape.disk_bytes = 8 * kMiB;
  Scenario s(shape);
  EXPECT_TRUE(s.create("a").append("state").ok());
  GatePtr queued = s.hold(replies(Request::kEnd));
  power_cycle(s.holders());
  const Future<ScriptedSession> resumed = s.resume("b");
  s.wait(delay);
  queued.reset();
  return resumed.outcome();
}

TEST(SlowRevival, WaitsForNodesThatAreOnlySlow) {
  EXPECT_EQ(resume_while_answers_wait_for(kScriptTimeout - 3s), "ok");
}

TEST(SlowRevival, ControlWaitsForASecond) { EXPECT_EQ(resume_while_answers_wait_for(1s), "ok"); }

}  // namespace
}  // namespace shardkeep::sim
