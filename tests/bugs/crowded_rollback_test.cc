// A recovery gives each session a new extent, and its slots take memory beside the old ones.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

// Why the sessions that are left have not been recovered.
std::set<std::string> obstacles_to_a_rollback(size_t block_bytes) {
  Shape shape{.racks = 3};
  shape.server.founding.set_tolerance(1);
  Scenario s(shape);
  for (int i = 0;; ++i) {
    const auto created =
        ScriptedSession::create(s.client("a"), std::string(200, 'n') + std::to_string(i));
    if (!created.ok() || !(*created).append(std::string(block_bytes, 'x')).ok()) break;
    (*created).close();
  }
  roll_etcd_back(s, s.etcd().keys().revision());
  const epoch::Acceptance acceptance = *accept_rollback(s);
  EXPECT_GT(acceptance.recovered, 0);
  std::set<std::string> obstacles;
  for (const auto& [name, why] : acceptance.left) obstacles.insert(why);
  return obstacles;
}

TEST(RollbackInAFullCluster, RecoversTinySessions) {
  KNOWN_BUG("H503", "the cluster is full");
  EXPECT_THAT(obstacles_to_a_rollback(2), testing::IsEmpty());
}

TEST(RollbackInAFullCluster, ControlRecoversLargerSessions) {
  EXPECT_THAT(obstacles_to_a_rollback(12 * kKiB), testing::IsEmpty());
}

}  // namespace
}  // namespace shardkeep::sim
