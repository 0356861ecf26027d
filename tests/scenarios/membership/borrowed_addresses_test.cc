// Two of three nodes are stopped with their memory, and new machines get their addresses.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class BorrowedAddresses : public Operated {
 protected:
  void stop_two(bool new_machines_get_their_addresses) {
    start(three_racks());
    leave("s", 2, 0);
    moving = holders_but(*holders("s")[0]);
    for (Node* node : moving) node->crash();
    for (Node* node : moving) {
      Node& other = cluster().add_node(node->rack());
      other.crash();
      if (new_machines_get_their_addresses) other.change_host(node->host().name, other.rack());
      other.start();
    }
    run_for(20s);
  }

  void start_them_elsewhere() {
    for (Node* node : moving) {
      node->change_host("new-" + node->name(), node->rack());
      node->start();
    }
    run_for(1min);
  }

  Result<Recovery> try_to_recover() {
    const Future<Recovery> recovery(cluster().world());
    cluster().client("operator").recover("s", {}, kScriptTimeout, recovery.callback());
    return recovery.wait();
  }

  std::vector<Node*> moving;
};

TEST_F(BorrowedAddresses, CostNoVotes) {
  stop_two(true);
  start_them_elsewhere();
  expect_intact("s");
}

TEST_F(BorrowedAddresses, LeaveTheSessionLostForNowUntilTheirNodesAreForgotten) {
  stop_two(true);
  EXPECT_EQ(ScriptedSession::resume(cluster().client("b"), "s").outcome(), "lost_for_now");
  EXPECT_FALSE(may_stop(*holders("s")[0]));
  const Result<Recovery> refused = try_to_recover();
  ASSERT_TRUE(refused.is(ErrorCode::kLostForNow));
  for (Node* node : moving) EXPECT_THAT(refused.error().message, testing::HasSubstr(node->name()));
  ASSERT_TRUE(sim::forget(cluster(), moving));
  EXPECT_TRUE(try_to_recover());
}

TEST_F(BorrowedAddresses, ControlThatStayUnusedCostNoVotes) {
  stop_two(false);
  start_them_elsewhere();
  expect_intact("s");
}

}  // namespace
}  // namespace shardkeep::sim
