// A node that is not ready surveys the cluster again and again, which must cost the others little.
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
  EXPECT_LE(surveys_in_a_minute_after_a_reboot(true), 60);
}

TEST(UnreadyNode, MakesNoStewardParseTheManifestsOfSessionsAtRest) {
  constexpr int kSessions = 3000;
  Shape shape{.racks = 3, .arena_bytes = 8 * kMiB};
  shape.server.founding.set_tolerance(1);
  shape.server.least_manifest_sweep_period = 1h;
  Scenario s(shape);
  for (int i = 0; i < kSessions; ++i) {
    ScriptedSession session = *ScriptedSession::create(s.client("a"), std::to_string(i));
    ASSERT_TRUE(session.append("bulk").ok());
    session.close();
  }
  s.wait(1min);
  Request request;
  request.mutable_ok_to_stop();
  const auto parsed_by_a_survey = [&] {
    const uint64_t before = s.world().count("manifest_cache.unshelved");
    EXPECT_TRUE(ask(s.client("operator"), s.nodes()[0], request).has_safety());
    return s.world().count("manifest_cache.unshelved") - before;
  };
  parsed_by_a_survey();
  s.wait(1min);
  EXPECT_LT(parsed_by_a_survey(), kSessions / 10);
}

TEST(UnreadyNode, ControlOneThatIsReadySurveysNoMore) {
  EXPECT_EQ(surveys_in_a_minute_after_a_reboot(false), 0);
}

}  // namespace
}  // namespace shardkeep::sim
