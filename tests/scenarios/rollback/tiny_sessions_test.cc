// A rollback or a reboot gives each session a new extent, whose slots take memory beside the old.
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

// By the sizes of a name and of a block.
class FullOfTinySessions : public testing::TestWithParam<std::pair<size_t, size_t>> {
 protected:
  static Shape three_racks() {
    Shape shape{.racks = 3};
    shape.server.founding.set_tolerance(1);
    return shape;
  }

  FullOfTinySessions() {
    const auto [name_bytes, block_bytes] = GetParam();
    for (;; ++sessions) {
      const auto created = ScriptedSession::create(
          s.client("a"), std::string(name_bytes, 'n') + std::to_string(sessions));
      if (!created.ok() || !(*created).append(std::string(block_bytes, 'x')).ok()) break;
      (*created).close();
    }
  }

  Scenario s{three_racks()};
  uint64_t sessions = 0;
};

TEST_P(FullOfTinySessions, AClusterRecoversAllAfterEachRollback) {
  for (int i = 0; i < 2; ++i) {
    roll_etcd_back(s, s.etcd().keys().revision());
    const epoch::Acceptance acceptance = *accept_rollback(s);
    EXPECT_GE(acceptance.recovered, sessions);
    EXPECT_EQ(acceptance.left.size(), 0);
    s.wait(1min);
  }
}

TEST_P(FullOfTinySessions, AClusterGetsItsVotesBackAfterEachReboot) {
  for (Node& node : s.nodes()) {
    power_cycle({&node});
    s.wait(10s);
    ASSERT_TRUE(s.world().run_until([&] { return node.is_caught_up(); }, 10min));
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, FullOfTinySessions,
                         testing::Values(std::pair(1, 2), std::pair(200, 2),
                                         std::pair(200, 12 * kKiB)));

}  // namespace
}  // namespace shardkeep::sim
