// Sessions that lose their majority although no more racks than the tolerance are ever harmed.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

// Two of three nodes are stopped with their memory, and later start at other addresses.
class BorrowedAddresses : public Operated {
 protected:
  void restart_two_elsewhere(bool new_machines_get_their_addresses) {
    start(three_racks());
    leave("s", 2, 0);
    const std::vector<Node*> moving = holders_but(*holders("s")[0]);
    for (Node* node : moving) node->crash();
    for (Node* node : moving) {
      Node& other = cluster().add_node(node->rack());
      other.crash();
      if (new_machines_get_their_addresses) other.change_host(node->host().name, other.rack());
      other.start();
    }
    run_for(20s);
    for (Node* node : moving) {
      node->change_host("new-" + node->name(), node->rack());
      node->start();
    }
    run_for(1min);
  }
};

TEST_F(BorrowedAddresses, CostNoVotes) {
  KNOWN_BUG("H703", "resume_and_read.*<lost>");
  restart_two_elsewhere(true);
  EXPECT_EQ(resume_and_read("s"), written_["s"]);
}

TEST_F(BorrowedAddresses, ControlCostNoBlockOnceTheSessionIsRecovered) {
  restart_two_elsewhere(true);
  Future<Recovery> recovery(cluster().world());
  cluster().client("operator").recover("s", {}, kScriptTimeout, recovery.callback());
  ASSERT_TRUE(recovery.ok());
  expect_intact("s");
}

TEST_F(BorrowedAddresses, ControlThatStayUnusedCostNoVotes) {
  restart_two_elsewhere(false);
  expect_intact("s");
}

}  // namespace
}  // namespace shardkeep::sim
