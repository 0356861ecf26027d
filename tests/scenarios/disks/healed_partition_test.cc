// A reboot during a partition costs no owner its session (R18).
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

// The parameter is how many seconds it lasts after the reboot.
class HealedPartition : public Operated, public testing::WithParamInterface<int> {};

TEST_P(HealedPartition, FencesNoOwnerAlthoughANodeRebootedMeanwhile) {
  start({.racks = 14, .disk_bytes = 4 * kMiB});
  std::deque<ScriptedSession> owners;
  for (int i = 0; i < 30; ++i) owners.push_back(fill(std::to_string(i), 1, 0));
  GatePtr cut = sever(hosts_of(holders("0"), 0, 7), hosts_of(holders("0"), 7));
  run_for(5s);
  power_cycle({holders("0")[0]});
  run_for(GetParam() * 1s);
  cut = nullptr;
  run_for(15s);
  for (ScriptedSession& owner : owners) EXPECT_EQ(owner.append("more").outcome(), "ok");
  for (int i = 0; i < 30; ++i) EXPECT_EQ(manifest(std::to_string(i)).recoveries(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seconds, HealedPartition, testing::Values(5, 20));

}  // namespace
}  // namespace shardkeep::sim
