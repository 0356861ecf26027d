// Some of a session's nodes are late to learn that a rollback of etcd was accepted. Their votes
// must neither be waited for nor be counted.
#include "core/repair/steward/safety.h"
#include "core/store/storage.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

Match from_these_to_etcd(const std::vector<Node*>& nodes) {
  return from(hosts_of(nodes)) & [](const Packet& packet) { return !packet.request; };
}

class LateVoters : public testing::Test {
 protected:
  // They reach the others, but not etcd. Until then, the session is put off and they are named.
  void roll_back_with_late_voters(size_t count) {
    ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
    s.client("a").crash();
    s.wait(10s);
    late = s.holders();
    late.resize(count);
    const GatePtr no_etcd = s.hold(from_these_to_etcd(late));
    roll_etcd_back(s, s.etcd().keys().revision());
    ASSERT_EQ((*accept_rollback(s)).silent_members.size(), count);
    ASSERT_TRUE(is_put_off(s.resume("b")));
    EXPECT_FALSE(repair::is_safe(status(s).safety));
    no_etcd->break_off();
  }

  Scenario s;
  std::vector<Node*> late;
};

TEST_F(LateVoters, HoldUpNoWriteOnceTheSessionOpens) {
  roll_back_with_late_voters(6);
  ASSERT_EQ((*accept_rollback(s)).recovered, 1);
  ScriptedSession b = *s.resume("b");
  const Duration began = s.world().now();
  EXPECT_EQ(b.append("b1").outcome(), "ok");
  EXPECT_EQ(b.demote(0).outcome(), "ok");
  EXPECT_LT(s.world().now() - began, 2s);
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("a0", "b1"));
}

TEST_F(LateVoters, CauseNoRollAfterTheRecovery) {
  roll_back_with_late_voters(3);
  ASSERT_EQ((*accept_rollback(s)).recovered, 1);
  const uint64_t position = s.position();
  ScriptedSession b = *s.resume("b");
  for (int i = 0; i < 10; ++i, s.wait(1s)) ASSERT_TRUE(b.append("b", kCritical).ok());
  EXPECT_EQ(s.position(), position);
}

// Nodes that have met an old copy of etcd, while all the others use the real one.
class LoneAlarm : public testing::Test {
 protected:
  static void raise_it_on(Node& node) {
    auto& store = const_cast<Storage&>(node.server().store());  // NOLINT: no request raises it.
    wire::CatalogAnchor anchor = store.anchor();
    anchor.set_went_back(true);
    ASSERT_TRUE(store.set_anchor(anchor));
    node.crash();
    node.start();
  }

  void raise_it_on_slots(size_t count) {
    ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
    s.client("a").crash();
    s.wait(10s);
    alarmed = s.holders();
    std::erase(alarmed, &s.nodes().front());  // `status` asks that one.
    alarmed.resize(count);
    for (Node* node : alarmed) raise_it_on(*node);
  }

  Scenario s;
  std::vector<Node*> alarmed;
};

TEST_F(LoneAlarm, HoldsUpNoWriteWhileTheOtherNodesAreAMajority) {
  raise_it_on_slots(6);
  ScriptedSession b = *s.resume("b");
  const Duration began = s.world().now();
  EXPECT_EQ(b.append("b1").outcome(), "ok");
  EXPECT_EQ(b.demote(0).outcome(), "ok");
  EXPECT_LT(s.world().now() - began, 2s);
  EXPECT_EQ(*(*s.resume("c")).read(1), "b1");
}

TEST_F(LoneAlarm, IsNotCountedAsAVoteWhileTheSessionCannotRoll) {
  const GatePtr rolls = s.hold(requests(Request::kAgree) & [](const Packet& packet) {
    return packet.request->agree().position() > 0;
  });
  raise_it_on_slots(1);
  for (int i = 0; i < 12; ++i) {
    s.wait(10s);
    ASSERT_FALSE(repair::is_safe(status(s).safety));
  }
}

TEST_F(LoneAlarm, CostsTheSessionNoVoteForLongAndKeepsNoOtherNodeFromGettingReady) {
  raise_it_on_slots(1);
  s.wait(5min);
  EXPECT_THAT(s.holders(), testing::Not(testing::Contains(alarmed[0])));
  s.nodes().front().crash();
  s.nodes().front().start();
  s.wait(2min);
  EXPECT_TRUE(s.nodes().front().is_caught_up());
  EXPECT_TRUE(repair::is_safe(status(s).safety));
  EXPECT_THAT(headline_of(status(s)), testing::StartsWith("Everything is readable"));
}

TEST_F(LoneAlarm, DoesNotKeepTheLossesOfADeletedSessionInTheStatus) {
  ASSERT_TRUE(s.create("a").append("a0").ok());
  s.client("a").crash();
  std::vector<Node*> holders = s.holders();
  power_cycle({holders[0], holders[1], holders[2]});
  s.wait(1min);
  raise_it_on(*holders[holders[5] == &s.nodes().front() ? 6 : 5]);
  s.wait(1min);
  ASSERT_EQ(RepairTotals(status(s)).lost_blocks, 1);
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
  s.wait(1min);
  EXPECT_EQ(RepairTotals(status(s)).lost_blocks, 0);
}

// The machine was off during the procedure, was forgotten for that, and starts by itself later.
TEST(NodeThatMissedARollback, EntersTheEpochAndGivesTheFullTolerance) {
  Shape shape{.racks = 4};
  shape.server.founding.set_tolerance(1);
  Scenario s(shape);
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  Node& late = *s.holders()[s.holders()[0] == &s.nodes().front() ? 1 : 0];
  late.crash();
  roll_etcd_back(s, s.etcd().keys().revision());
  ASSERT_THAT((*accept_rollback(s)).silent_members, ElementsAre(late.name()));
  Request request;
  request.mutable_steer()->set_forget(late.name());
  ASSERT_EQ(ask(s.client("operator"), s.nodes().front(), request).status(), wire::Reply::OK);
  ASSERT_EQ((*accept_rollback(s)).recovered, 1);
  late.start();
  s.wait(2min);
  EXPECT_TRUE(repair::is_safe(status(s).safety));
  for (Node& node : s.nodes()) EXPECT_TRUE(node.is_caught_up());
  s.holders()[0]->crash();
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0"));
}

}  // namespace
}  // namespace shardkeep::sim
