// A cluster with just enough racks for its tolerance has one of them down for a long time.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

using FewestRacks = Operated;

TEST_F(FewestRacks, GiveRebootedNodesTheirVotesBackWhileOneIsDead) {
  start({.racks = 9});
  leave("s", 2, 2);
  const std::vector<Node*> old = holders("s");
  old[0]->power_off();
  for (int slot = 1; slot < 9; ++slot) {
    run_for(10min);
    power_cycle({old[slot]});
  }
  run_for(10min);
  EXPECT_LE(count("repair.rolls"), 8);
  EXPECT_EQ(report().safety.margin(), 2);
  power_cycle({old[1], old[2]});
  run_for(1min);
  expect_intact("s");
}

TEST_F(FewestRacks, GiveVotesToMachinesThatReplaceOthersWhileOneIsDead) {
  start({.racks = 9});
  leave("s", 2, 2);
  const std::vector<Node*> old = holders("s");
  old[0]->power_off();
  for (int slot = 1; slot < 5; ++slot) {
    old[slot]->power_off();
    if (slot % 2 == 0) {
      cluster().add_node(old[slot]->rack());
    } else {
      old[slot]->replace_identity();
      old[slot]->power_on();
    }
    run_for(5min);
    EXPECT_EQ(count("repair.rolls"), slot);
  }
  expect_intact("s");
}

}  // namespace
}  // namespace shardkeep::sim
