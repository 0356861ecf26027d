// Only a sweep of etcd finds a session whose nodes have all lost their memory. So `status` calls
// everything readable only while a sweep vouches for that.
#include "io/monitor/report_json.h"
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class Unswept : public Operated {
 protected:
  void start_with_a_session() {
    Shape shape = three_racks();
    shape.arena_bytes = 16 * kMiB;
    start(shape);
    fill("zebra", 1, 0).close();
    run_for(10s);
  }
  void reboot(const std::vector<int>& indexes) {
    std::vector<Node*> nodes;
    nodes.reserve(indexes.size());
    for (const int index : indexes) nodes.push_back(&cluster().nodes()[index]);
    power_cycle(nodes);
  }
  void create_many() {
    for (int i = 0; i < 2000; ++i)
      (*ScriptedSession::create(cluster().client("others"), "t" + std::to_string(i))).close();
  }
  void expect_no_false_calm() {
    const auto is_ready = [](Node& node) { return node.is_answering() && node.server().ready(); };
    ASSERT_TRUE(within(1min, [&] { return std::ranges::any_of(cluster().nodes(), is_ready); }));
    const auto is_called_readable = [&] {
      const ClusterReport seen = report();
      const bool knows_the_loss = RepairTotals(seen).lost_blocks > 0;
      EXPECT_TRUE(knows_the_loss || overview_json(seen).at("racks_that_may_fail").is_null());
      return headline_of(seen).starts_with("Everything is readable");
    };
    EXPECT_FALSE(within(30s, is_called_readable));
    EXPECT_THAT(headline_of(report()), testing::StartsWith("1 block is lost"));
  }
};

TEST_F(Unswept, NothingIsCalledReadableAfterAllNodesHaveRebooted) {
  start_with_a_session();
  reboot({0, 1, 2});
  expect_no_false_calm();
}

TEST_F(Unswept, ARestartOfTheSweeperHidesNoLoss) {
  start_with_a_session();
  reboot({0, 1, 2});
  run_for(10s);
  create_many();
  cluster().nodes()[0].crash();
  cluster().nodes()[0].start();
  expect_no_false_calm();
}

TEST_F(Unswept, ASweepFromBeforeTheLossVouchesForNothing) {
  start(three_racks(/*nodes_per_rack=*/4));
  const auto sweeper = std::ranges::min_element(cluster().nodes(), {}, &Node::name);
  std::vector<Node*> nodes;
  do {
    if (!nodes.empty()) std::ignore = ScriptedSession::remove(cluster().client("a"), "s").ok();
    fill("s", 1, 0).close();
    nodes = holders("s");
  } while (std::ranges::count(nodes, &*sweeper) > 0);
  const uint64_t sweeps = count("repair.orphan_sweeps");
  ASSERT_TRUE(within(1min, [&] { return count("repair.orphan_sweeps") > sweeps; }));
  power_cycle(nodes);
  run_for(1s);
  expect_no_false_calm();
}

TEST_F(Unswept, AHealthyClusterIsCalledReadableAsSoonAsItsSweeperIsReadyAgain) {
  start_with_a_session();
  Node& sweeper = cluster().nodes()[0];
  sweeper.crash();
  sweeper.start();
  ASSERT_TRUE(within(1min, [&] { return sweeper.is_caught_up(); }));
  EXPECT_THAT(headline_of(report()), testing::StartsWith("Everything is readable"));
}

}  // namespace
}  // namespace shardkeep::sim
