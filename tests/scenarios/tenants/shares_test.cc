// A quota is divided evenly among the nodes, and one extent fills the shares of only twelve.
#include "tests/scenarios/tenants/two_tenants.h"

namespace shardkeep::sim {
namespace {

class OneSession : public testing::WithParamInterface<int>, public TwoTenants {
 protected:
  OneSession() : TwoTenants(/*racks=*/GetParam()) {}

  // Returns the part of the quota that its fragments take then.
  double append_until_full(ScriptedSession& session, bool critical) {
    const std::string block(32 * kKiB, 'x');
    std::string outcome = "ok";
    while (outcome == "ok") outcome = session.append(block, {.critical = critical}).outcome();
    EXPECT_EQ(outcome, "full");
    uint64_t bytes = 0;
    for (Node& node : cluster_.nodes())
      bytes += node.server().store().memory_use().fragment_bytes();
    return static_cast<double>(bytes) / kMallorysQuota;
  }
};

TEST_P(OneSession, UsesMostOfItsTenantsQuotaForCriticalBlocks) {
  ScriptedSession session = *ScriptedSession::create(cluster_.client("mallory"), "mallory/s");
  EXPECT_GT(append_until_full(session, /*critical=*/true), 0.75);
}

TEST_P(OneSession, DoesSoForBulkBlocks) {
  ScriptedSession session = *ScriptedSession::create(cluster_.client("mallory"), "mallory/s");
  EXPECT_GT(append_until_full(session, /*critical=*/false), 0.75);
}

INSTANTIATE_TEST_SUITE_P(Racks, OneSession, testing::Values(14, 16, 18, 20, 23, 32));

}  // namespace
}  // namespace shardkeep::sim
