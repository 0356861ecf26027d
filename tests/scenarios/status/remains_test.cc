// What is left of a session that has lost the end of its log holds up every stop that could take
// it.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class Remains : public Operated {
 protected:
  // Returns the node that has kept its memory.
  Node& reboot_two_of_three(CreateOptions options = {}) {
    start(three_racks());
    fill("s", 3, 0, options).close();
    run_for(10s);
    power_cycle({&cluster().nodes()[0], &cluster().nodes()[1]});
    run_for(10s);
    return cluster().nodes()[2];
  }
  void recover() {
    Future<Recovery> recovery(cluster().world());
    cluster().client("operator").recover("s", {}, kScriptTimeout, recovery.callback());
    ASSERT_TRUE(recovery.ok());
  }
};

TEST_F(Remains, AllowNoRebootOfTheirLastNodeUntilTheSessionIsRecovered) {
  Node& last = reboot_two_of_three();
  EXPECT_FALSE(within(10min, [&] { return may_stop(last); }));
  EXPECT_THAT(repair::why_not_safe(report().safety, /*with_names=*/true),
              testing::ContainsRegex("s: the end of its log is lost.*shardkeep recover"));
  EXPECT_FALSE(cluster().nodes()[0].is_caught_up());
  EXPECT_TRUE(may_stop(cluster().nodes()[0])) << "it has nothing to lose";

  recover();
  ASSERT_TRUE(within(1min, [&] { return may_stop(last) && cluster().nodes()[0].is_caught_up(); }));
  power_cycle({&last});
  run_for(10s);
  expect_intact("s");
}

TEST_F(Remains, CountNoLongerOnceTheSessionIsDeletedEvenIfNoNodeIsTold) {
  Node& last = reboot_two_of_three();
  ASSERT_FALSE(may_stop(last));
  const GatePtr hints = cluster().network().hold(requests(Request::kManifestChanged));
  ASSERT_TRUE(ScriptedSession::remove(cluster().client("operator"), "s").ok());
  EXPECT_TRUE(within(30s, [&] { return may_stop(last); }));
}

TEST_F(Remains, CountOnNodesThatHaveLostOnlyTheirWitnesses) {
  start({.racks = 14});
  leave("s", 3, 3);
  for (Node& node : cluster().nodes()) {
    node.crash();
    node.lose_witness();
  }
  for (Node& node : cluster().nodes()) node.start();
  run_for(1min);
  for (Node* node : holders("s")) {
    if (fragment_bytes(*node) == 0) continue;
    EXPECT_FALSE(may_stop(*node)) << node->name();
  }
  recover();
  EXPECT_TRUE(within(1min, [&] { return repair::is_safe(report().safety); }));
  expect_intact("s");
}

// All nodes of its open extent are gone, so it has no steward.
TEST_F(Remains, CountOnNodesThatHaveOnlyItsSealedExtents) {
  Shape shape = three_racks(/*nodes_per_rack=*/8);
  shape.limits.extent_records = 2;
  start(shape);
  leave("s", 9, 0);
  run_for(10s);
  const std::vector<Node*> open = holders("s");
  const auto keeper = std::ranges::find_if(cluster().nodes(), [&](Node& node) {
    return fragment_bytes(node) > 0 && std::ranges::count(open, &node) == 0;
  });
  ASSERT_NE(keeper, cluster().nodes().end());
  for (Node* node : open) node->power_off();
  run_for(1min);
  ASSERT_TRUE(forget(cluster(), open));
  EXPECT_FALSE(within(5min, [&] { return may_stop(*keeper); }));
}

TEST_F(Remains, CountOnANodeThatIsDownEvenAfterTheSweeperHasRestarted) {
  Node& last = reboot_two_of_three();
  last.crash();
  EXPECT_FALSE(within(1min, [&] { return may_stop(last); }));
  cluster().nodes()[0].crash();
  cluster().nodes()[0].start();
  EXPECT_FALSE(within(1min, [&] { return may_stop(last); }));
  last.start();
  run_for(10s);
  recover();
  expect_intact("s");
}

TEST_F(Remains, CountOnANodeThatIsDownBeforeAnySweepHasMetThem) {
  start({.racks = 14});
  leave("s", 3, 0);
  const uint64_t sweeps = count("repair.orphan_sweeps");
  ASSERT_TRUE(within(1min, [&] { return count("repair.orphan_sweeps") > sweeps; }));
  const std::vector<Node*> nodes = holders("s");
  for (size_t i = 0; i < 7; ++i) restart_without_witness(*nodes[nodes.size() - 1 - i]);
  nodes[0]->crash();
  EXPECT_FALSE(within(1min, [&] { return may_stop(*nodes[0]); }));
}

TEST_F(Remains, OfAnEvictableSessionHoldUpNothing) {
  Node& last = reboot_two_of_three({.evictable = true});
  EXPECT_TRUE(may_stop(last));
}

TEST_F(Remains, AreNoneOnceAllNodesHaveRebooted) {
  Node& last = reboot_two_of_three();
  power_cycle({&last});
  EXPECT_TRUE(within(30s, [&] { return last.is_caught_up(); }));
}

}  // namespace
}  // namespace shardkeep::sim
