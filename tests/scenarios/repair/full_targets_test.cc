// Repair has begun to move slots onto nodes that turn out to be full, and room appears elsewhere.
#include "sim/campaign/run.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

class FullTargets : public RepairTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start({.racks = 16, .arena_bytes = 512 * kKiB}, GetParam());
    for (int i = 0;; ++i) {
      const std::string name = fmt::format("s{}", i);
      auto created = ScriptedSession::create(cluster().client("writer"), name);
      if (!created.ok()) break;
      Texts& texts = written_[name];
      while (texts.size() < 16) {
        const std::string text = text_of(fmt::format("{}-{}", name, texts.size()), 16 * kKiB);
        if (!(*created).append(text).ok()) break;
        texts.push_back(text);
      }
      (*created).close();
      if (texts.size() < 16) break;
    }
    run_for(10s);
  }
  Node& node(int index) { return cluster().nodes()[index]; }
  void cut_the_power_of_two_racks(Duration span) {
    node(0).power_off();
    node(1).power_off();
    run_for(span);
  }
  void add_machines_in_their_racks() {
    for (const int index : {0, 1}) cluster().add_node(std::string(node(index).rack()));
  }
  void expect_the_full_tolerance() {
    run_for(10s);
    EXPECT_TRUE(within(110s, [&] {
      const wire::RepairReport report = status();
      return report.troubles().empty() && report.busy_sessions() + report.degraded_blocks() == 0;
    })) << status().DebugString();
    node(5).power_off();
    node(6).power_off();
    for (const auto& [session, texts] : written_) expect_intact(session);
  }
};

TEST_P(FullTargets, AreLeftForNewMachines) {
  cut_the_power_of_two_racks(15s);
  add_machines_in_their_racks();
  expect_the_full_tolerance();
}

TEST_P(FullTargets, AreLeftForTheOldMachinesOnceTheyAreBack) {
  cut_the_power_of_two_racks(15s);
  node(0).power_on();
  node(1).power_on();
  expect_the_full_tolerance();
}

// The old holders are parked while their slots move on, and may still come back with their data.
TEST_P(FullTargets, AreLeftWhileTheOldHoldersAreOnlyStopped) {
  node(0).crash();
  node(1).crash();
  run_for(15s);
  cluster().add_node("new");
  run_for(40s);
  node(0).start();
  node(1).start();
  expect_the_full_tolerance();
}

TEST_P(FullTargets, ControlNewMachinesAreUsedIfNoMoveHasBegun) {
  cut_the_power_of_two_racks(0s);
  add_machines_in_their_racks();
  expect_the_full_tolerance();
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullTargets, testing::Range(1, 5));

// A node had room for one extent's slot, and kept refusing a larger fragment of another.
TEST(MovesInVain, AreNotBegunAndCancelledForEver) { EXPECT_EQ(run_seed(9712222).violation, ""); }

}  // namespace
}  // namespace shardkeep::sim
