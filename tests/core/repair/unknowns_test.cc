// What a survey cannot see is not safe, and it is seen again soon after the cause has gone.
#include "core/repair/steward/safety.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using testing::HasSubstr;
using wire::Request;

class Unknowns : public RepairTest {
 protected:
  wire::Safety ask_to_stop(Node& asked, const std::string& name = "") {
    Request request;
    request.mutable_ok_to_stop()->set_name(name);
    const wire::Reply reply = ask(asked, request);
    EXPECT_TRUE(reply.has_safety()) << reply.detail();
    return reply.safety();
  }
  bool any_may_stop(Node& asked) { return repair::is_safe(ask_to_stop(asked)); }
  std::vector<Node*> all_but(const std::vector<Node*>& left_out) {
    std::vector<Node*> nodes;
    for (Node& node : cluster().nodes()) {
      if (std::ranges::count(left_out, &node) == 0) nodes.push_back(&node);
    }
    return nodes;
  }
  GatePtr sever(const std::vector<Host*>& a, const std::vector<Host*>& b) {
    return cluster().network().hold((from(a) & to(b)) | (from(b) & to(a)));
  }
};

TEST_F(Unknowns, ARebootedNodeThatSeesAllOthersAsDownIsReadyOnlyOnceItReachesThem) {
  start();
  leave("s", 1, 1);
  Node& node = *holders("s")[0];
  GatePtr firewall = sever({&node.host()}, hosts_of(all_but({&node})));
  power_cycle({&node});
  EXPECT_FALSE(within(15min, [&] { return node.is_caught_up(); }));
  EXPECT_THAT(node.server().waiting_for(), HasSubstr("nodes in 19 racks are down or cut off"));
  firewall.reset();
  EXPECT_TRUE(within(1min, [&] { return node.is_caught_up(); }));
}

TEST_F(Unknowns, AMajorityOfNodesDoesNotVouchForASessionThatIsAllBehindAPartition) {
  start({.racks = 34});
  leave("s", 1, 1);
  run_for(20s);
  const std::vector<Node*> others = all_but(holders("s"));
  GatePtr firewall = sever(hosts_of(holders("s")), hosts_of(others));
  EXPECT_FALSE(within(3min, [&] { return any_may_stop(*others[0]); }));
  EXPECT_THAT(repair::why_not_safe(ask_to_stop(*others[0]), true), HasSubstr("s: no node"));
  firewall.reset();
  EXPECT_TRUE(within(1min, [&] { return any_may_stop(*others[0]); }));
}

TEST_F(Unknowns, MostNodesMayStayDownIfNoSessionNeedsThem) {
  start({.racks = 34});
  leave("s", 1, 1);
  for (Node* node : all_but(holders("s"))) node->power_off();
  run_for(10s);
  EXPECT_TRUE(within(1min, [&] { return any_may_stop(*holders("s")[0]); }));
}

TEST_F(Unknowns, AFewNodesThatAreLeftKnowAgainOnceTheOthersAreForgotten) {
  start({.racks = 14});
  Node& left = cluster().nodes()[0];
  for (Node* node : all_but({&left})) node->power_off();
  run_for(15min);
  EXPECT_FALSE(repair::is_certain(ask_to_stop(left)));
  for (const Node* node : all_but({&left})) {
    ASSERT_EQ(steer([&](wire::Steer& s) { s.set_forget(node->name()); }).status(), wire::Reply::OK);
  }
  EXPECT_TRUE(within(10s, [&] { return any_may_stop(left); }));
}

TEST_F(Unknowns, AFewNodesThatAreLeftReportTheSessionsThatWereOnTheForgottenOnes) {
  start();
  leave("s", 1, 1);
  Node& left = *all_but(holders("s"))[0];
  for (Node* node : all_but({&left})) node->power_off();
  run_for(15min);
  for (const Node* node : all_but({&left})) {
    ASSERT_EQ(steer([&](wire::Steer& s) { s.set_forget(node->name()); }).status(), wire::Reply::OK);
  }
  EXPECT_TRUE(within(15s, [&] { return status().lost_blocks() > 0; }));
}

TEST_F(Unknowns, NoNodeMayStopFromWhenCorruptionIsFoundUntilItIsRepaired) {
  start();
  leave("s", 1, 0);
  run_for(1min);
  Node& asked = steward("s");
  Node& damaged = *holders("s")[holders("s")[0] == &asked ? 1 : 0];
  ASSERT_TRUE(any_may_stop(asked));
  GatePtr no_alerts = cluster().network().hold(requests(Request::kAlert));
  GatePtr no_repair = cluster().network().hold(requests(Request::kRebuild));
  corrupt(damaged);
  ASSERT_TRUE(within(1min, [&] { return fragment_bytes(damaged) == 0; }));
  EXPECT_FALSE(within(5s, [&] { return any_may_stop(asked); })) << "only the holder knows";
  no_alerts.reset();
  EXPECT_FALSE(within(20s, [&] { return any_may_stop(asked); })) << "the steward knows";
  no_repair.reset();
  EXPECT_TRUE(within(10s, [&] { return any_may_stop(asked); }));
  EXPECT_TRUE(is_whole("s"));
}

TEST_F(Unknowns, AfterAFailureANodeWithAnUnpublishedSlotVouchesOnlyOnceItHasAskedEtcd) {
  start();
  Request request;
  request.mutable_prepare()->set_session("never created");
  request.mutable_prepare()->set_session_id(1);
  Node& asked = cluster().nodes()[0];
  ASSERT_EQ(ask(asked, request).status(), wire::Reply::OK);
  run_for(20s);
  for (const int member : {0, 1}) cluster().etcd().stop(member);
  cluster().nodes().back().power_off();
  run_for(30s);
  EXPECT_FALSE(any_may_stop(asked));
  for (const int member : {0, 1}) cluster().etcd().start(member);
  EXPECT_TRUE(within(20s, [&] { return any_may_stop(asked); }));
}

TEST_F(Unknowns, ASessionWhoseMajorityStaysDownCountsAsLostUntilItReturns) {
  start({.racks = 24});
  leave("s", 1, 1);
  run_for(5s);
  std::vector<Node*> down = holders("s");
  down.resize(8);
  for (Node* node : down) node->crash();
  EXPECT_FALSE(within(2min, [&] { return status().lost_blocks() > 0; })) << "they may restart";
  EXPECT_TRUE(within(3min, [&] { return status().lost_blocks() > 0; }));
  for (Node* node : down) node->start();
  EXPECT_TRUE(within(30s, [&] { return status().lost_blocks() == 0; }));
}

TEST_F(Unknowns, NoSessionCountsAsLostOnTheWordOfANodeThatIsCutOff) {
  start();
  leave("s", 1, 1);
  Node& node = *holders("s")[0];
  const GatePtr firewall = sever({&node.host()}, hosts_of(all_but({&node})));
  EXPECT_FALSE(within(15min, [&] { return status().lost_blocks() > 0; }));
}

TEST_F(Unknowns, TheMarginRisesAgainOnceTheLastBulkBlockIsGone) {
  start();
  ScriptedSession owner = fill("s", 1, 1);
  run_for(1min);
  EXPECT_EQ(ask_to_stop(steward("s")).margin(), 2);
  ASSERT_TRUE(owner.truncate(1).ok());
  run_for(10s);
  EXPECT_EQ(ask_to_stop(steward("s")).margin(), 4);
}

}  // namespace
}  // namespace shardkeep::sim
