// Each survey makes every node parse the manifests of its sessions.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

int surveys_in_a_minute_after_a_reboot(bool is_repair_held_up) {
  Scenario s;
  EXPECT_TRUE(s.create("a").append("state").ok());
  const GatePtr no_repair = is_repair_held_up ? s.hold(requests(Request::kRebuild)) : nullptr;
  power_cycle({s.holders()[0]});
  s.wait(30s);
  const auto surveys = std::make_shared<int>();
  s.network().tap([surveys, is_one = requests(Request::kOkToStop)](const Packet& packet) {
    *surveys += is_one(packet);
  });
  s.wait(1min);
  return *surveys;
}

TEST(UnreadyNode, SurveysTheClusterAtMostOnceASecond) {
  KNOWN_BUG("H604", "surveys_in_a_minute");
  EXPECT_LE(surveys_in_a_minute_after_a_reboot(true), 60);
}

TEST(UnreadyNode, ControlOneThatIsReadySurveysNoMore) {
  EXPECT_EQ(surveys_in_a_minute_after_a_reboot(false), 0);
}

}  // namespace
}  // namespace shardkeep::sim
