// A salvage beside a node that has only just started, and answers nothing yet (R8).
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

TEST(StartingHolder, IsWaitedForByASalvage) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("state").ok());
  s.wait(1s);
  std::vector<Node*> holders = s.holders();
  Node& survivor = *holders.front();
  holders.erase(holders.begin());
  survivor.crash();
  power_cycle(holders);
  s.wait(10s);
  s.etcd().hold_election(1s);
  survivor.start();
  const auto salvaged = ScriptedSession::open(s.client("b"), kName, {.salvage = true});
  EXPECT_EQ((*salvaged).handle().log().table().size(), 1);
}

}  // namespace
}  // namespace shardkeep::sim
