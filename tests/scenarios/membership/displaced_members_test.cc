// Members that are only stopped, while older members have restarted at their addresses.
#include "core/repair/steward/safety.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

// All nodes stop and keep their memory. Half of them start again, and the others are late.
class DisplacedMembers : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(s.create("a").append("kept", kCritical).ok());
    s.client("a").crash();
    const std::vector<Node*> holders = s.holders();
    ASSERT_EQ(holders.size(), s.nodes().size());
    for (size_t i = 0; i < holders.size(); ++i) (i % 2 == 0 ? early : late).push_back(holders[i]);
    stop(holders);
  }

  static void stop(const std::vector<Node*>& nodes) {
    for (Node* node : nodes) node->crash();
  }

  void start(const std::vector<Node*>& nodes) {
    for (Node* node : nodes) node->start();
    s.wait(1min);
  }

  void exchange_addresses() {
    for (size_t i = 0; i < early.size(); ++i) {
      const std::string address = early[i]->host().name;
      early[i]->change_host(late[i]->host().name, early[i]->rack());
      late[i]->change_host(address, late[i]->rack());
    }
  }

  int members() {
    Request request;
    request.mutable_list_members();
    return ask(s.client("operator"), *early[0], request).members().entries_size();
  }

  wire::Reply ask_to_stop() {
    Request request;
    request.mutable_ok_to_stop()->set_name(early[0]->rack());
    return ask(s.client("operator"), *early[0], request);
  }

  bool may_stop() {
    const wire::Reply reply = ask_to_stop();
    return reply.has_safety() && repair::is_safe(reply.safety());
  }

  // Without the late ones the session has no majority, so only the operator can end the refusal.
  void expect_that_only_its_remains_count() {
    EXPECT_TRUE(repair::is_whole(ask_to_stop().safety()));
    EXPECT_FALSE(may_stop());
    ASSERT_TRUE(ScriptedSession::remove(s.client("operator"), kName).ok());
    s.wait(10s);
    EXPECT_TRUE(may_stop());
  }

  void forget(const std::vector<Node*>& nodes) {
    for (const Node* node : nodes) {
      Request request;
      request.mutable_steer()->set_forget(node->name());
      ASSERT_EQ(ask(s.client("operator"), *early[0], request).status(), wire::Reply::OK);
    }
    s.wait(1min);
  }

  void expect_that_the_late_are_awaited() {
    EXPECT_EQ(members(), 14);
    EXPECT_FALSE(may_stop());
    EXPECT_FALSE(early[0]->is_caught_up());
    EXPECT_EQ(s.resume("b").outcome(), "lost_for_now");
    EXPECT_FALSE(recover(s, {}).ok());
    EXPECT_EQ(s.world().count("membership.address_reclaimed"), 0);
  }

  void expect_that_all_is_well() {
    EXPECT_TRUE(may_stop());
    for (Node& node : s.nodes()) {
      EXPECT_TRUE(node.is_caught_up());
      EXPECT_THAT(node.server().report().alarms(), testing::IsEmpty());
    }
    EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("kept"));
  }

  Scenario s{{.racks = 14, .nodes_per_rack = 1}};
  std::vector<Node*> early;
  std::vector<Node*> late;
};

TEST_F(DisplacedMembers, AreAwaited) {
  exchange_addresses();
  start(early);
  expect_that_the_late_are_awaited();
  start(late);
  expect_that_all_is_well();
}

TEST_F(DisplacedMembers, AreAwaitedAfterTheOthersHaveRestartedThereAndMovedOn) {
  exchange_addresses();
  start(early);
  stop(early);
  start(early);
  expect_that_the_late_are_awaited();
  stop(early);
  exchange_addresses();
  start(early);
  expect_that_the_late_are_awaited();
  start(late);
  expect_that_all_is_well();
}

TEST_F(DisplacedMembers, AreAwaitedIfTheOthersHaveOnlyTakenTheirOwnAddressesBack) {
  exchange_addresses();
  start(late);
  stop(late);
  exchange_addresses();
  start(early);
  expect_that_the_late_are_awaited();
  start(late);
  expect_that_all_is_well();
}

TEST_F(DisplacedMembers, AreAwaitedIfTheOthersWereForgottenBefore) {
  exchange_addresses();
  start(late);
  std::swap(early, late);
  forget(late);
  std::swap(early, late);
  stop(late);
  exchange_addresses();
  start(early);
  EXPECT_EQ(members(), 14);
  // The early ones have lost their votes by being forgotten, so the session needs a recovery.
  const Result<Recovery> refused = recover(s).wait();
  ASSERT_TRUE(refused.is(ErrorCode::kLostForNow));
  for (Node* node : late) EXPECT_THAT(refused.error().message, testing::HasSubstr(node->name()));
}

TEST_F(DisplacedMembers, AreNotAwaitedOnceTheyAreForgotten) {
  exchange_addresses();
  start(early);
  forget(late);
  EXPECT_EQ(members(), 7);
  expect_that_only_its_remains_count();
}

TEST_F(DisplacedMembers, AreOffTheListButAwaitedIfNewMachinesHaveTheirAddresses) {
  start(early);
  Request give_up;
  for (Node* node : late) {
    wire::Steer& steer = *give_up.mutable_steer();
    steer.has_forget() ? steer.add_forget_too(node->name()) : steer.set_forget(node->name());
    node->replace_identity();
    node->flags().name = "successor-of-" + node->name();
  }
  start(late);
  EXPECT_EQ(members(), 14);
  EXPECT_FALSE(may_stop());
  ASSERT_EQ(ask(s.client("operator"), *early[0], give_up).status(), wire::Reply::OK);
  s.wait(1min);
  expect_that_only_its_remains_count();
}

TEST_F(DisplacedMembers, DoNotReplaceOneThatHasMovedThereWhileEtcdHasNoMajority) {
  start(early);
  start(late);
  Node& younger = s.add_node("new");
  s.wait(1min);
  for (int member = 1; member < s.etcd().size(); ++member) s.etcd().freeze(member);
  stop({&younger, late[0]});
  late[0]->change_host(younger.host().name, late[0]->rack());
  start({late[0]});
  EXPECT_EQ(members(), 15);
  EXPECT_EQ(s.world().count("membership.address_reclaimed"), 0);
  stop({late[0]});
  start({late[0]});
  EXPECT_EQ(members(), 15) << "after a second restart";
  for (int member = 1; member < s.etcd().size(); ++member) s.etcd().thaw(member);
  s.wait(1min);
  EXPECT_EQ(members(), 15);
  EXPECT_THAT(late[0]->server().report().alarms(), testing::IsEmpty());
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("kept"));
}

TEST_F(DisplacedMembers, ControlAreAwaitedIfNoAddressChanges) {
  start(early);
  expect_that_the_late_are_awaited();
  start(late);
  expect_that_all_is_well();
}

}  // namespace
}  // namespace shardkeep::sim
