// A client that must find one of the few nodes that still answer among many that are silent.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// Its pings to the silent holders use up the client's budget, and no answer refills it. Each
// further gateway then has to wait out the patience.
class SilentGateways : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.append("a0", kCritical).ok());
    s.wait(1min);
  }

  // Those that are left out are among the four without a slot. The parameter says which.
  std::vector<Node*> all_but(int count) {
    const std::vector<Node*> holders = s.holders();
    std::vector<Node*> nodes;
    int other = GetParam();
    for (Node& node : s.nodes()) {
      if (std::ranges::count(holders, &node) > 0 || other++ % 4 >= count) nodes.push_back(&node);
    }
    return nodes;
  }

  Scenario s;
  ScriptedSession a = s.create("a");
};

TEST_P(SilentGateways, DoNotKeepAReadFromItsVerdict) {
  const std::vector<Node*> frozen = all_but(2);
  for (Node* node : frozen) node->process().pause();
  s.wait(3min);
  const Duration began = s.world().now();
  EXPECT_EQ(a.read(0).outcome(), "lost_for_now");
  EXPECT_LT(s.world().now() - began, 15s);  // As guarantees.md promises.

  for (Node* node : frozen) node->process().resume();
  s.wait(30s);
  EXPECT_THAT(a.blocks(), ElementsAre("a0"));
}

// All of the session's nodes, and all other seeds but one, are replaced while its owner is idle.
TEST_P(SilentGateways, DoNotKeepAnIdleOwnerFromTheNewNodes) {
  for (Node* node : all_but(1)) {
    s.add_node(node->rack());
    node->power_off();
    s.wait(2min);
  }
  EXPECT_EQ(a.append("a1", kCritical).outcome(), "ok");
  EXPECT_THAT(a.blocks(), ElementsAre("a0", "a1"));
}

INSTANTIATE_TEST_SUITE_P(EachSurvivor, SilentGateways, testing::Range(0, 4));

// A node that hears no other rack takes two minutes to accuse each few of the others, so the
// verdict cannot wait for its word.
TEST(LoneSurvivor, LetsAReadComeToItsVerdict) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0", kCritical).ok());
  const Node* survivor = s.holders().back();
  for (Node& node : s.nodes()) {
    if (&node != survivor) node.process().pause();
  }
  s.wait(3min);
  EXPECT_EQ(a.read(0).outcome(), "lost_for_now");
}

}  // namespace
}  // namespace shardkeep::sim
