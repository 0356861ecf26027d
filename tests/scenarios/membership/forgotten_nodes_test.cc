// What `forget` refuses, and what it means once it has succeeded (R8).
#include "core/repair/steward/safety.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

using testing::HasSubstr;

class ForgottenNodes : public testing::Test {
 protected:
  explicit ForgottenNodes(Shape shape = {.racks = 28}) : s(std::move(shape)) {}

  wire::Reply try_to_abandon(Node& node, Node& asked) {
    Request request;
    request.mutable_steer()->set_forget(node.name());
    return ask(s.client("operator"), asked, request);
  }

  Scenario s;
  ScriptedSession a = s.create("a");
  const std::vector<Node*> holders = s.holders();
};

TEST_F(ForgottenNodes, MakeTheEndLostForGoodAndARecoveryKeepsItsLength) {
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(a.append("a" + std::to_string(i), kCritical).ok());
  s.wait(5s);
  for (size_t slot = 7; slot < holders.size(); ++slot) holders[slot]->power_off();
  ASSERT_EQ(s.resume("before").outcome(), "lost_for_now");
  ASSERT_TRUE(forget_all_that_are_down(s));
  s.wait(2s);
  EXPECT_EQ(s.resume("b").outcome(), "lost");
  EXPECT_EQ(a.read(0).outcome(), "lost");
  const Recovery recovery = *recover(s);
  EXPECT_EQ(recovery.blocks, 3);
  EXPECT_TRUE((*s.resume("c")).append("c3").ok());
}

TEST_F(ForgottenNodes, JoinAgainButNeverVoteInTheirOldSlots) {
  ASSERT_TRUE(a.append("a0", kCritical).ok());
  for (Node* node : holders) node->crash();
  ASSERT_TRUE(forget(s, holders));
  for (Node* node : holders) node->start();
  s.wait(20s);
  EXPECT_EQ(s.resume("b").outcome(), "lost");
  for (Node* node : holders) {
    EXPECT_TRUE(node->server().ready());
    EXPECT_FALSE(s.member(node->name())->departed());
    EXPECT_EQ(s.member(node->name())->incarnation(), raw(node->incarnation()));
  }
}

TEST_F(ForgottenNodes, KeepTheVotesThatTheyGetAfterwardsOverARestart) {
  for (Node* node : holders) node->crash();
  ASSERT_TRUE(forget(s, holders));
  for (Node* node : holders) node->start();
  s.wait(20s);
  ASSERT_TRUE(recover(s).ok());
  ASSERT_TRUE((*s.resume("b")).append("b0").ok());
  for (Node& node : s.nodes()) node.crash();
  for (Node& node : s.nodes()) node.start();
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("b0"));
}

// They get slots again, and the one gateway in reach still has them as forgotten.
TEST_F(ForgottenNodes, AreNotGoneForAGatewayThatHasMissedTheirReturn) {
  Node& gateway = *std::ranges::find_if(
      s.nodes(), [&](Node& node) { return std::ranges::count(holders, &node) == 0; });
  for (Node* node : holders) node->crash();
  ASSERT_TRUE(forget(s, holders));
  s.wait(5s);
  Request lookup;
  lookup.mutable_lookup()->set_session(kName);
  lookup.mutable_lookup()->set_linearizable(true);
  ASSERT_TRUE(has_departed(ask(s.client("b"), gateway, lookup).view(), holders[0]->id()));

  const GatePtr no_gossip =
      s.hold((requests(Request::kGossip) | replies(Request::kGossip)) & to(gateway.host()));
  for (Node* node : holders) node->start();
  s.wait(1s);
  ASSERT_TRUE(recover(s).ok());
  const wire::SessionView view = ask(s.client("b"), gateway, lookup).view();
  for (Node* node : s.holders()) EXPECT_FALSE(has_departed(view, node->id()));
}

// It counts as down, because its refutations reach nobody.
TEST_F(ForgottenNodes, DoNotIncludeOneThatASingleMemberHears) {
  Node& node = s.nodes()[0];
  std::vector<Host*> others;
  for (size_t i = 2; i < s.nodes().size(); ++i) others.push_back(&s.nodes()[i].host());
  for (int member = 0; member < s.etcd().size(); ++member) others.push_back(&s.etcd().host(member));
  const GatePtr cut = s.network().cut({&node.host()}, others);
  const GatePtr no_gossip =
      s.hold((requests(Request::kGossip) | replies(Request::kGossip)) & from(node.host()));
  s.wait(30s);
  const wire::Reply refusal = try_to_abandon(node, s.nodes()[2]);
  EXPECT_EQ(refusal.status(), wire::Reply::INVALID);
  EXPECT_THAT(refusal.detail(), HasSubstr(s.nodes()[1].name() + " hears it"));
  EXPECT_FALSE(s.member(node.name())->departed());
}

TEST_F(ForgottenNodes, DoNotIncludeOneThatOnlyEtcdHears) {
  Node& node = s.nodes()[0];
  std::vector<Host*> others;
  for (size_t i = 1; i < s.nodes().size(); ++i) others.push_back(&s.nodes()[i].host());
  const GatePtr out = s.network().cut({&node.host()}, others);
  const GatePtr in = s.network().cut(others, {&node.host()});
  for (int second = 0; second < 60; ++second, s.wait(1s)) {
    ASSERT_NE(try_to_abandon(node, s.nodes()[2]).status(), wire::Reply::OK) << second;
  }
}

TEST_F(ForgottenNodes, DoNotIncludeOneThatStartsMeanwhile) {
  ASSERT_TRUE(a.append("a0").ok());
  const Incarnation before = holders[0]->incarnation();
  holders[0]->crash();
  s.wait(30s);
  const Pending start = s.world().scheduler().after(2900ms, [&] { holders[0]->start(); });
  EXPECT_NE(try_to_abandon(*holders[0], *holders[1]).status(), wire::Reply::OK);
  s.wait(10s);
  EXPECT_EQ(holders[0]->incarnation(), before);
}

// The news has yet to spread when they start, and etcd does not answer them.
TEST_F(ForgottenNodes, AreNotVouchedForByMembersThatHaveOnlyHailedThem) {
  ASSERT_TRUE(a.append("a0").ok());
  const std::vector<Node*> half(holders.begin(), holders.begin() + 8);
  for (Node* node : half) node->crash();
  s.wait(30s);
  const GatePtr no_news = s.hold(replies(Request::kGossip) & [](const Packet& packet) {
    return std::ranges::any_of(packet.reply->news().rumours(),
                               [](const auto& rumour) { return rumour.member().departed(); });
  });
  ASSERT_TRUE(forget(s, half));
  for (int member = 1; member < s.etcd().size(); ++member) s.etcd().freeze(member);
  const GatePtr no_records = s.network().cut({&s.etcd().host(0)}, hosts_of(half));
  for (Node* node : half) node->start();
  EXPECT_NE(a.append("a1").outcome(), "ok");
}

TEST_F(ForgottenNodes, AreNotAdmittedThroughAMemberThatReachesEtcd) {
  ASSERT_TRUE(a.append("a0").ok());
  Node& node = *holders[0];
  Request request;
  request.mutable_admit()->set_name(node.name());
  request.mutable_admit()->set_node(raw(node.id()));
  EXPECT_EQ(ask(s.client("a"), *holders[1], request).status(), wire::Reply::OK);
  node.crash();
  s.wait(30s);
  ASSERT_TRUE(forget(s, {&node}));
  EXPECT_EQ(ask(s.client("a"), *holders[1], request).status(), wire::Reply::REFUSED);
}

// Most racks run on behind a partition, and hear nothing of the forget.
TEST(ForgottenNodesBehindAPartition, AreNotVouchedForByMembersThatMissedTheForget) {
  Scenario s({.racks = 32});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  const std::vector<Node*> holders = s.holders();
  Node& asked = *std::ranges::find_if(
      s.nodes(), [&](Node& node) { return std::ranges::count(holders, &node) == 0; });
  std::vector<Host*> near{&asked.host()};
  for (int member = 0; member < s.etcd().size(); ++member) near.push_back(&s.etcd().host(member));
  std::vector<Host*> far{&s.client("a").host()};
  for (Node& node : s.nodes()) {
    if (&node != &asked) far.push_back(&node.host());
  }
  for (Node* node : holders) node->crash();
  {
    const GatePtr out = s.network().cut(near, far);
    const GatePtr in = s.network().cut(far, near);
    for (Node* node : holders) {
      Request request;
      request.mutable_steer()->set_forget(node->name());
      ASSERT_EQ(ask(s.client("operator"), asked, request).status(), wire::Reply::OK);
    }
    for (Node* node : holders) node->start();
    s.wait(30s);
    EXPECT_NE(a.read(0).outcome(), "ok");
    EXPECT_NE(a.append("a1").outcome(), "ok");
  }
  s.wait(30s);
  EXPECT_EQ(s.resume("b").outcome(), "lost");
}

// To them, this looks like a restart of the whole cluster while etcd is away.
TEST(ForgottenNodesThatKnowNoOthers, DoNotAdmitEachOther) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  s.wait(5s);
  std::vector<Node*> old;
  for (Node& node : s.nodes()) old.push_back(&node);
  for (Node* node : old) node->crash();
  for (const Node* node : old) s.add_node("new-" + node->rack());
  s.wait(30s);
  ASSERT_TRUE(forget(s, old));
  ASSERT_TRUE(recover(s).ok());

  s.stop_etcd();
  std::vector<Host*> added;
  for (size_t i = old.size(); i < s.nodes().size(); ++i) added.push_back(&s.nodes()[i].host());
  {
    const GatePtr no_gossip = s.network().cut(added, hosts_of(old));
    for (Node* node : old) node->start();
    s.wait(30s);
    EXPECT_NE(a.read(0).outcome(), "ok");
    EXPECT_NE(a.append("a1").outcome(), "ok");
  }
  s.thaw_etcd();
  s.wait(30s);
  EXPECT_NE(a.append("a2").outcome(), "ok");
  ScriptedSession b = *s.resume("b");
  ASSERT_TRUE(b.append("b0").ok());
  EXPECT_THAT(b.blocks(), ElementsAre("b0"));
}

// They are most of the cluster, and the others have lost all that they knew with a restart.
TEST_F(ForgottenNodes, DoNotVoteAfterEveryNodeHasRestartedWithoutEtcd) {
  ASSERT_TRUE(a.append("a0").ok());
  s.wait(5s);
  for (Node* node : holders) node->crash();
  ASSERT_TRUE(forget(s, holders));
  s.stop_etcd();
  for (Node& node : s.nodes()) {
    if (node.is_up()) node.crash();
  }
  for (Node& node : s.nodes()) node.start();
  EXPECT_NE(a.append("a1").outcome(), "ok");
}

TEST_F(ForgottenNodes, IncludeOneWhoseNameANewMachineHasTaken) {
  Node& old = *holders[0];
  Request peek;
  *peek.mutable_peek()->mutable_slot() = slot_ref(open_extent(*s.manifest(kName)), 0);
  old.crash();
  Node& heir = s.add_node(old.rack());
  heir.power_off();
  heir.replace_identity();
  heir.flags().name = old.name();
  heir.power_on();
  s.wait(10s);
  ASSERT_EQ(s.member(old.name())->node(), raw(heir.id()));
  old.start();
  s.wait(10s);
  EXPECT_NE(ask(s.client("a"), old, peek).status(), wire::Reply::OK);
  heir.power_off();
  old.crash();
  old.start();
  s.wait(10s);
  EXPECT_EQ(ask(s.client("a"), old, peek).status(), wire::Reply::UNREACHABLE);
  old.crash();
  old.flags().may_replace = true;
  old.start();
  s.wait(10s);
  EXPECT_THAT(ask(s.client("a"), old, peek).status(),
              testing::AnyOf(wire::Reply::WRONG_INCARNATION, wire::Reply::NO_SLOT));
}

// A bulk block can lose two racks at once, so repair must act between these three.
TEST(NodesThatWaitForEtcd, AreReplacedAsIfTheyWereDown) {
  Scenario s({.racks = 22});
  ASSERT_TRUE(s.create("a").append(std::string(2048, 'x')).ok());
  s.wait(10s);
  const std::vector<Node*> nodes = s.holders();
  std::vector<Host*> etcd;
  for (int member = 0; member < s.etcd().size(); ++member) etcd.push_back(&s.etcd().host(member));
  const GatePtr no_help = s.hold(requests(Request::kAdmit));
  std::vector<GatePtr> cuts;
  for (int slot = 0; slot < 3; ++slot) {
    cuts.push_back(s.network().cut({&nodes[slot]->host()}, etcd));
    nodes[slot]->crash();
    nodes[slot]->start();
    s.wait(3min);
    EXPECT_FALSE(names(s.manifest(kName)->extents(0).slots(slot), nodes[slot]->id())) << slot;
  }
  EXPECT_EQ((*s.resume("b")).read(0).outcome(), "ok");
}

TEST(NodesThatWaitForEtcd, HoldUpARollingRestart) {
  Scenario s({.racks = 28});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  s.wait(10s);
  const std::vector<Node*> nodes = s.holders();
  const auto may_stop_the_next = [&] {
    Request request;
    request.mutable_ok_to_stop()->set_name(nodes[1]->name());
    const wire::Reply reply = ask(s.client("operator"), *nodes[2], request);
    return reply.has_safety() && repair::is_safe(reply.safety());
  };
  ASSERT_TRUE(s.world().run_until([&] { return nodes[0]->is_caught_up(); }));
  {
    const GatePtr no_majority = s.hold(etcd_writes() & from(nodes[0]->host()));
    nodes[0]->crash();
    nodes[0]->start();
    for (int i = 0; i < 12; ++i, s.wait(5s)) {
      EXPECT_FALSE(nodes[0]->is_caught_up());
      EXPECT_FALSE(may_stop_the_next());
    }
  }
  EXPECT_TRUE(s.world().run_until([&] { return nodes[0]->is_caught_up(); }));
  EXPECT_TRUE(may_stop_the_next());
}

}  // namespace
}  // namespace shardkeep::sim
