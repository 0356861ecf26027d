// A yes of `ok-to-stop` holds its rack's place, so that callers cannot all spend the same margin.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class HeldPlaces : public Operated {
 protected:
  void begin(Shape shape) {
    start(std::move(shape));
    leave("s", 2, 2);
    run_for(10s);
  }
  static Request question(const std::string& name) {
    Request request;
    request.mutable_ok_to_stop()->set_name(name);
    request.mutable_ok_to_stop()->set_holds_place(true);
    return request;
  }
  static bool is_yes(const wire::Reply& reply) {
    return reply.has_safety() && repair::is_safe(reply.safety());
  }
  bool gets_a_yes(const std::string& name) { return is_yes(ask(seed(), question(name))); }
  Node& node(size_t index) { return cluster().nodes()[index]; }
  void restart(Node& node) {
    node.crash();
    node.start();
    ASSERT_TRUE(within(1min, [&] { return node.is_caught_up(); }));
  }
};

TEST_F(HeldPlaces, OnlyOneOfTheMachinesThatAskAtOnceGetsAYes) {
  begin({.racks = 14});
  int answers = 0;
  int allowed = 0;
  std::vector<Pending> calls;
  for (Node& own : cluster().nodes()) {
    calls.push_back(
        cluster()
            .client("operator")
            .process()
            .call(own.host().address, question(own.name()), {}, [&](const wire::Reply& reply) {
              ++answers;
              allowed += is_yes(reply) ? 1 : 0;
            }));
  }
  ASSERT_TRUE(within(1min, [&] { return answers == 14; }));
  EXPECT_EQ(allowed, 1);
}

TEST_F(HeldPlaces, TheNextRackGetsAYesOnceAllNodesOfTheLastHaveRestarted) {
  begin(three_racks(/*nodes_per_rack=*/2));
  std::map<std::string, std::vector<Node*>> racks;
  for (Node& each : cluster().nodes()) racks[each.rack()].push_back(&each);
  const auto& [first, nodes] = *racks.begin();
  const std::string& last = racks.rbegin()->first;
  ASSERT_TRUE(gets_a_yes(first));
  EXPECT_TRUE(gets_a_yes(nodes[1]->name()));
  for (Node* each : nodes) {
    EXPECT_THAT(repair::why_not_safe(ask(seed(), question(last)).safety(), /*with_names=*/true),
                testing::HasSubstr("has been allowed to stop"));
    restart(*each);
  }
  EXPECT_TRUE(within(5s, [&] { return gets_a_yes(last); }));
}

TEST_F(HeldPlaces, APlaceOutlivesTheFirstMemberAndEndsAfterFiveMinutes) {
  begin({.racks = 14});
  ASSERT_TRUE(gets_a_yes(node(5).name()));
  const Duration allowed_at = cluster().world().now();
  restart(*std::ranges::min_element(cluster().nodes(), {}, &Node::name));
  ASSERT_TRUE(within(6min, [&] { return gets_a_yes(node(6).name()); }));
  EXPECT_GT(cluster().world().now() - allowed_at, 299s);
  EXPECT_LT(cluster().world().now() - allowed_at, 310s);
}

TEST_F(HeldPlaces, NeitherARefusalNorAMereQuestionHoldsOne) {
  begin({.racks = 14});
  EXPECT_TRUE(may_stop(node(5)));
  node(1).crash();
  EXPECT_FALSE(gets_a_yes(node(6).name()));
  node(1).start();
  EXPECT_TRUE(within(1min, [&] { return gets_a_yes(node(7).name()); }));
}

}  // namespace
}  // namespace shardkeep::sim
