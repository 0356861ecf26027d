// A node that has restarted cut off from etcd is admitted through another member (R8).
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// A bulk block has eight fragments left, and one is on a node that is cut off from etcd.
class WithheldFragment : public testing::Test {
 protected:
  void lose_two_racks(bool has_restarted) {
    ASSERT_TRUE(s.create("a").append(block).ok());
    s.wait(10s);
    const std::vector<Node*> nodes = s.holders();
    std::vector<Host*> etcd(s.etcd().size());
    for (int member = 0; member < s.etcd().size(); ++member) etcd[member] = &s.etcd().host(member);
    cut = s.network().cut({&nodes[0]->host()}, etcd);
    if (has_restarted) {
      nodes[0]->crash();
      nodes[0]->start();
    }
    power_cycle({nodes[1], nodes[2]});
    s.wait(3min);
  }

  void expect_the_block() {
    const Future<std::string> read = (*s.resume("b")).read(0);
    ASSERT_EQ(read.outcome(), "ok");
    EXPECT_EQ(*read, block);
  }

  uint64_t rebuilt_bytes() { return s.world().count("repair.bytes_rebuilt"); }

  Scenario s{{.racks = 22}};
  const std::string block = std::string(2048, 'x');
  GatePtr cut;
};

TEST_F(WithheldFragment, IsReadAndRepairedFrom) {
  lose_two_racks(/*has_restarted=*/true);
  EXPECT_GT(rebuilt_bytes(), 0);
  expect_the_block();
}

TEST_F(WithheldFragment, ReturnsWithTheLink) {
  lose_two_racks(/*has_restarted=*/true);
  cut.reset();
  s.wait(3min);
  EXPECT_GT(rebuilt_bytes(), 0);
  expect_the_block();
}

TEST_F(WithheldFragment, ControlIsReadIfItsNodeHasNotRestarted) {
  lose_two_racks(/*has_restarted=*/false);
  EXPECT_GT(rebuilt_bytes(), 0);
  expect_the_block();
}

}  // namespace
}  // namespace shardkeep::sim
