// Repair under drains, broken links and flapping racks.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

// The documented way to give a full cluster more memory: start a larger machine, and drain an old
// one. While too few other racks have room, placement takes drained nodes as a last resort. The
// steward must not spend all its passes on rolling away from that node.
class FullCluster : public Operated {
 protected:
  void SetUp() override {
    start({.racks = 10});
    leave("s", 1, 1);
    ScriptedSession filler = *ScriptedSession::create(cluster().client("filler"), "filler");
    while (filler.append(text_of("x", 8 * kKiB)).ok()) continue;
    filler.client().crash();
    cluster().network().conditions().delay = 5ms;  // Fewer rolls make the test quicker.
    Node& larger = cluster().add_node("new");
    larger.crash();
    larger.set_memory(Memory(2 * kMiB));
    larger.start();
    run_for(10s);
    old = holders("s");
  }
  void expect_repair_between_three_losses() {
    const Counts whole = copies("s");
    for (int slot = 1; slot <= 3; ++slot) {
      run_for(2min);
      power_cycle({old[slot]});
      run_for(2min);
      EXPECT_THAT(copies("s"), testing::Pointwise(testing::Ge(), whole)) << "after loss " << slot;
    }
    expect_intact("s");
  }

  std::vector<Node*> old;
};

TEST_F(FullCluster, ADrainOntoALargerMachineEnds) {
  drain(*old[0]);
  run_for(5min);
  EXPECT_TRUE(is_called_empty(*old[0]));
  EXPECT_LT(count("repair.rolls"), 20);
}

TEST_F(FullCluster, ADrainDoesNotStopRepair) {
  drain(*old[0]);
  expect_repair_between_three_losses();
}

TEST_F(FullCluster, ControlRepairWorksWithoutADrain) { expect_repair_between_three_losses(); }

// A node that restarts and cannot reach etcd is up for the others, but never gets ready. Another
// holder must take over its sessions.
class StewardWithoutEtcd : public Operated {
 protected:
  // Returns after three racks have failed, ten minutes apart.
  void restart_the_steward(bool reaches_etcd) {
    start();
    leave("s", 1, 1);
    run_for(10s);
    Node& restarted = steward("s");
    const std::vector<Node*> others = holders_but(restarted);
    Etcd& etcd = cluster().etcd();
    const GatePtr cut =
        reaches_etcd ? nullptr
                     : sever({&restarted.host()}, {&etcd.host(0), &etcd.host(1), &etcd.host(2)});
    restarted.crash();
    restarted.start();
    for (int i = 0; i < 3; ++i) {
      others[i]->power_off();
      run_for(10min);
    }
  }
};

TEST_F(StewardWithoutEtcd, DoesNotKeepItsSessionsFromRepair) {
  restart_the_steward(false);
  expect_intact("s");
}

TEST_F(StewardWithoutEtcd, ControlOneThatReachesEtcdRepairsItsSessions) {
  restart_the_steward(true);
  expect_intact("s");
}

// Two racks are out, and only the steward cannot reach a third holder. The blocks that need that
// holder are the very ones without a margin.
class OneBrokenLink : public Operated {
 protected:
  // Returns the link's gate twenty minutes after two racks have failed.
  GatePtr lose_two_racks(bool breaks_the_link) {
    start();
    leave("s", 1, 3);
    run_for(10s);
    Node& first = steward("s");
    others = holders_but(first);
    GatePtr cut = breaks_the_link ? sever({&first.host()}, {&others[2]->host()}) : nullptr;
    others[0]->power_off();
    others[1]->power_off();
    run_for(20min);
    expect_intact("s");
    return cut;
  }

  std::vector<Node*> others;
};

TEST_F(OneBrokenLink, MakesStatusCallNoReadableBlockLost) {
  const GatePtr cut = lose_two_racks(true);
  const ClusterReport seen = report();
  EXPECT_EQ(RepairTotals(seen).lost_blocks, 0) << headline_of(seen);
}

TEST_F(OneBrokenLink, DoesNotStopRepair) {
  const GatePtr cut = lose_two_racks(true);
  others[3]->power_off();
  expect_intact("s");
}

TEST_F(OneBrokenLink, ControlRepairWorksWithAllLinksSound) {
  lose_two_racks(false);
  others[3]->power_off();
  expect_intact("s");
}

// One rack of three is a large share of all nodes, and must still count as one that flaps.
TEST_F(Operated, OneFlappingRackOfThreeIsNotRepairedAgainAndAgain) {
  start(three_racks());
  leave("s", 0, 4);
  Node& flapping = *holders("s")[0];
  uint64_t after_five_flaps = 0;
  for (int flap = 1; flap <= 10; ++flap) {
    GatePtr cut = cluster().network().isolate({&flapping.host()});
    run_for(30s);
    cut.reset();
    run_for(30s);
    if (flap == 5) after_five_flaps = count("repair.bytes_rebuilt");
  }
  EXPECT_EQ(count("repair.bytes_rebuilt"), after_five_flaps);
}

}  // namespace
}  // namespace shardkeep::sim
