// What a rollback of etcd undoes: a recovery, a deletion, or a member. Whatever
// the nodes know, and in whatever order they start, no session opens as if nothing had happened.
#include "core/store/storage.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

// The session's first nodes are down while it is recovered and written on three others.
class RecoveryAfterTheSnapshot : public testing::Test {
 protected:
  static Shape three_racks() {
    Shape shape{.racks = 3};
    shape.server.founding.set_tolerance(1);
    return shape;
  }

  void recover_and_roll_back(bool snapshot_has_all_nodes, bool have_met = true) {
    ASSERT_TRUE(s.create("a").append("before", kCritical).ok());
    s.client("a").crash();
    Revision backup = s.etcd().keys().revision();
    first = s.holders();
    for (Node* node : have_met ? std::vector<Node*>() : first) node->crash();
    for (const char* rack : {"x", "y", "z"}) later.push_back(&s.add_node(rack));
    for (size_t i = 0; i < free_addresses.size(); ++i) {
      later[i]->crash();
      later[i]->change_host(free_addresses[i], later[i]->rack());
      later[i]->start();
    }
    s.wait(5s);
    if (snapshot_has_all_nodes) backup = s.etcd().keys().revision();
    for (Node* node : first) node->crash();
    s.wait(1min);
    ASSERT_TRUE(forget_all_that_are_down(s));
    ASSERT_TRUE(recover(s).ok());
    ScriptedSession owner = *s.resume("b");
    ASSERT_TRUE(owner.truncate(0).ok() && owner.append("acknowledged", kCritical).ok());
    s.client("b").crash();
    forgotten_count = s.manifest(kName)->recoveries();
    for (Node* node : later) node->crash();
    s.wait(1min);
    roll_etcd_back(s, backup);
  }

  // The operator does as the command says, and forgets the nodes that it waits for.
  void finish_the_procedure() {
    for (const std::string& name : (*accept_rollback(s)).silent_members) {
      EXPECT_TRUE(is_put_off(s.resume("c")));
      forget(*std::ranges::find(s.nodes(), name, &Node::name));
    }
    EXPECT_THAT((*accept_rollback(s)).left, testing::IsEmpty());
  }

  void expect_that_it_opens_only_as_recovered(const std::string& block = "before") {
    EXPECT_TRUE(is_put_off(s.resume("c")));
    finish_the_procedure();
    EXPECT_THAT(recovered_blocks(s), ElementsAre(block));
    EXPECT_GT(s.manifest(kName)->recoveries(), forgotten_count);
  }

  void start(const std::vector<Node*>& nodes) {
    for (Node* node : nodes) node->start();
    s.wait(5s);
  }

  void forget(const Node& node) {
    Request request;
    request.mutable_steer()->set_forget(node.name());
    ASSERT_EQ(ask(s.client("operator"), *first[0], request).status(), wire::Reply::OK);
  }

  // As in a pool of addresses. All nodes are down.
  void exchange_addresses() {
    for (size_t i = 0; i < first.size(); ++i) {
      const std::string address = first[i]->host().name;
      first[i]->change_host(later[i]->host().name, first[i]->rack());
      later[i]->change_host(address, later[i]->rack());
    }
  }

  void add_machines_at_the_later_addresses() {
    for (Node* old : later) {
      Node& machine = s.add_node(old->rack());
      machine.crash();
      machine.change_host(old->host().name, old->rack());
      machine.start();
    }
    s.wait(1min);
  }

  Scenario s{three_racks()};
  std::vector<Node*> first;
  std::vector<Node*> later;
  std::vector<std::string> free_addresses;  // For the later nodes.
  uint32_t forgotten_count = 0;
};

TEST_F(RecoveryAfterTheSnapshot, IsNotUndoneInSilenceIfAllNodesStart) {
  recover_and_roll_back(true);
  start(later);
  start(first);
  expect_that_it_opens_only_as_recovered("acknowledged");
}

// The first nodes cannot reach etcd, so they still vote, and the others serve as gateways.
TEST_F(RecoveryAfterTheSnapshot, IsNotUndoneInSilenceByNodesThatHaveNotNoticedTheRollback) {
  recover_and_roll_back(true);
  start(later);
  GatePtr no_etcd = s.hold(from(hosts_of(first)) & [](const Packet& p) { return !p.request; });
  start(first);
  EXPECT_EQ((*accept_rollback(s)).left.size(), 1);
  EXPECT_TRUE(is_put_off(s.resume("newcomer")));
  no_etcd->break_off();
  no_etcd.reset();
  s.wait(10s);
  expect_that_it_opens_only_as_recovered("acknowledged");
}

TEST_F(RecoveryAfterTheSnapshot, IsNotUndoneInSilenceOnceTheNewerNodesHaveStarted) {
  recover_and_roll_back(false);
  start(first);
  start(later);
  expect_that_it_opens_only_as_recovered("acknowledged");
}

TEST_F(RecoveryAfterTheSnapshot, IsNotUndoneInSilenceBeforeTheNewerNodesHaveStarted) {
  recover_and_roll_back(false);
  start(first);
  expect_that_it_opens_only_as_recovered();
}

// The first nodes and the snapshot are then just as if nothing had happened since.
TEST_F(RecoveryAfterTheSnapshot, IsNotUndoneInSilenceIfNoOlderNodeHasMetTheNewerOnes) {
  recover_and_roll_back(false, /*have_met=*/false);
  start(first);
  expect_that_it_opens_only_as_recovered();
}

TEST_F(RecoveryAfterTheSnapshot, IsNotUndoneInSilenceIfTheNodesThatKnewOfItHaveRebooted) {
  recover_and_roll_back(true);
  for (Node* node : later) node->wipe();
  start(later);
  start(first);
  expect_that_it_opens_only_as_recovered();
}

TEST_F(RecoveryAfterTheSnapshot, DoesNotHarmTheRecoveredSessionWhenItsNodesStartLate) {
  recover_and_roll_back(false);  // Members would have to be forgotten, and erase their slots.
  start(first);
  expect_that_it_opens_only_as_recovered();
  ScriptedSession d = *s.resume("d");
  ASSERT_TRUE(d.append("after", kCritical).ok());
  start(later);
  s.wait(20min);
  EXPECT_TRUE(d.append("more", kCritical).ok());
  EXPECT_THAT(recovered_blocks(s), ElementsAre("before", "after", "more"));
}

TEST_F(RecoveryAfterTheSnapshot, IsNotUndoneInSilenceByOlderNodesAtTheAddressesOfTheNewerOnes) {
  recover_and_roll_back(false);
  exchange_addresses();
  start(first);
  s.wait(1min);
  expect_that_it_opens_only_as_recovered();
}

TEST_F(RecoveryAfterTheSnapshot, IsNotUndoneInSilenceIfMembersInTheSnapshotExchangeAddresses) {
  recover_and_roll_back(true);
  exchange_addresses();
  start(first);
  s.wait(1min);
  expect_that_it_opens_only_as_recovered();
}

TEST_F(RecoveryAfterTheSnapshot, IsNotUndoneInSilenceIfNewerNodesJoinedAtVacatedAddresses) {
  for (int i = 0; i < 3; ++i) {
    Node& node = s.nodes()[i];
    free_addresses.push_back(node.host().name);
    node.crash();
    node.change_host("moved-" + node.name(), node.rack());
    node.start();
    s.wait(10s);
  }
  recover_and_roll_back(false);
  start(first);
  s.wait(1min);
  expect_that_it_opens_only_as_recovered();
}

TEST_F(RecoveryAfterTheSnapshot, IsNotUndoneInSilenceByNewMachinesAtTheAddressesOfItsNodes) {
  recover_and_roll_back(true);
  start(first);
  add_machines_at_the_later_addresses();
  expect_that_it_opens_only_as_recovered();
}

// All that those can see is what they would see if they replaced three dead machines.
TEST_F(RecoveryAfterTheSnapshot, IsNotUndoneInSilenceIfNewMachinesStartFirstAtItsNodesAddresses) {
  recover_and_roll_back(true);
  add_machines_at_the_later_addresses();
  start(first);
  expect_that_it_opens_only_as_recovered();
}

TEST_F(RecoveryAfterTheSnapshot, IsNotUndoneInSilenceAfterAnEarlierRollback) {
  s.wait(5s);
  go_through_a_rollback(s, s.etcd().keys().revision());
  recover_and_roll_back(true);
  start(later);
  start(first);
  expect_that_it_opens_only_as_recovered("acknowledged");
}

TEST_F(RecoveryAfterTheSnapshot, ControlWithoutOneNodesGetReadyThoughAddressesChangedHands) {
  ASSERT_TRUE(s.create("a").append("before", kCritical).ok());
  const Revision backup = s.etcd().keys().revision();
  first = s.holders();
  for (const char* rack : {"x", "y", "z"}) later.push_back(&s.add_node(rack));
  s.wait(5s);
  for (Node& node : s.nodes()) node.crash();
  roll_etcd_back(s, backup);
  exchange_addresses();
  start(first);
  start({later[0]});
  expect_that_it_opens_only_as_recovered();
  // Those that have not started do not return as ghosts.
  first[2]->crash();
  first[2]->change_host("elsewhere", first[2]->rack());
  start({first[2]});
  first[1]->crash();
  start({first[1]});
  s.wait(1min);
  EXPECT_TRUE(first[1]->is_caught_up());
}

TEST_F(RecoveryAfterTheSnapshot, ControlNewMachinesMayReplaceMembersLongAfterARollback) {
  for (const char* rack : {"x", "y", "z"}) later.push_back(&s.add_node(rack));
  s.wait(5s);
  go_through_a_rollback(s, s.etcd().keys().revision());
  for (Node* node : later) node->crash();
  add_machines_at_the_later_addresses();
  for (Node* node : later) EXPECT_TRUE(s.member(node->name())->displaced());
}

// Most of the session's nodes are down while it is deleted, and its name is used again.
class UndoneDeletion : public testing::Test {
 protected:
  void delete_and_roll_back(bool deletes) {
    ASSERT_TRUE(s.create("a").append("deleted", kCritical).ok());
    s.client("a").crash();
    backup = s.etcd().keys().revision();
    const std::vector<Node*> holders = s.holders();
    for (int slot = 6; slot < 14; ++slot) holders[slot]->crash();
    s.wait(1min);
    if (deletes) {
      ASSERT_TRUE(forget_all_that_are_down(s));
      ASSERT_TRUE(ScriptedSession::remove(s.client("operator"), kName).ok());
      ASSERT_TRUE(s.create("b").append("acknowledged", kCritical).ok());
    }
    go_through_a_rollback(s, backup);
  }

  Scenario s{{.racks = 24}};
  Revision backup = 0;
};

TEST_F(UndoneDeletion, DoesNotBringTheSessionBackInSilence) {
  delete_and_roll_back(true);
  EXPECT_THAT(recovered_blocks(s), ElementsAre(testing::AnyOf("deleted", "<lost>")));
  EXPECT_TRUE(ScriptedSession::remove(s.client("operator"), kName).ok());
  EXPECT_TRUE(s.create("d").append("new").ok());
}

TEST_F(UndoneDeletion, DoesNotHarmTheSessionAtTheNextRollbackEvenIfAClockWasFarAhead) {
  s.wait(5s);
  go_through_a_rollback(s, s.etcd().keys().revision());
  for (Node& node : s.nodes()) node.host().wall_clock_ahead = 24h;
  delete_and_roll_back(true);
  for (Node& node : s.nodes()) node.host().wall_clock_ahead = {};
  ASSERT_TRUE((*s.resume("c")).write(0, "again").ok());
  s.wait(5min);
  go_through_a_rollback(s, s.etcd().keys().revision());
  EXPECT_THAT(recovered_blocks(s), ElementsAre("again"));
}

TEST_F(UndoneDeletion, ControlASessionThatWasNotDeletedOpens) {
  delete_and_roll_back(false);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("deleted"));
}

// The same with a manifest that is damaged, while all of the session's nodes are down.
class UndoneDeletionOfADamagedManifest : public testing::Test {
 protected:
  // Returns a revision that has the manifest whole.
  Revision create_and_delete() {
    EXPECT_TRUE(s.create("a").append("deleted", kCritical).ok());
    s.client("a").crash();
    const KeySpace& keys = s.etcd().keys();
    const Revision backup = keys.revision();
    for (Node* node : s.holders()) node->crash();
    s.wait(1min);
    for (const KvEntry& entry : keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries) {
      if (entry.key.ends_with("/sessions/" + kName))
        s.etcd().commit({.writes = {{entry.key, "?"}}});
    }
    EXPECT_TRUE(forget_all_that_are_down(s));
    EXPECT_TRUE(ScriptedSession::remove(s.client("operator"), kName).ok());
    EXPECT_TRUE(s.create("b").append("acknowledged", kCritical).ok());
    return backup;
  }

  Scenario s{{.racks = 28}};
};

TEST_F(UndoneDeletionOfADamagedManifest, DoesNotBringTheSessionBackInSilence) {
  go_through_a_rollback(s, create_and_delete());
  EXPECT_THAT(recovered_blocks(s), ElementsAre("deleted"));
  s.wait(1min);
  go_through_a_rollback(s, s.etcd().keys().revision());
  EXPECT_THAT(recovered_blocks(s), ElementsAre("deleted"));
}

TEST_F(UndoneDeletionOfADamagedManifest, SparesALaterSessionOfThatName) {
  create_and_delete();
  go_through_a_rollback(s, s.etcd().keys().revision());
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("acknowledged"));
}

TEST_F(UndoneDeletionOfADamagedManifest, DoesNotBringTheSessionBackInSilenceIfAClockWasFarAhead) {
  s.client("a").host().wall_clock_ahead = 24h;
  go_through_a_rollback(s, create_and_delete());
  EXPECT_THAT(recovered_blocks(s), ElementsAre("deleted"));
}

// The rolled-back etcd uses its revisions again, so that session's is lower than the deleted one's.
TEST_F(UndoneDeletionOfADamagedManifest, SparesASessionThatWasCreatedAfterARollbackToBeforeIt) {
  s.wait(5s);
  const Revision backup = s.etcd().keys().revision();
  for (int i = 0; i < 500; ++i) s.etcd().commit({.writes = {{"other", "x"}}});
  create_and_delete();
  go_through_a_rollback(s, backup);
  s.wait(1min);
  ASSERT_TRUE(s.create("c").append("later", kCritical).ok());
  ASSERT_LT(s.etcd().keys().revision(), backup + 500);
  go_through_a_rollback(s, s.etcd().keys().revision());
  EXPECT_THAT((*s.resume("d")).blocks(), ElementsAre("later"));
}

TEST(RollbackAlarm, KeepsStatusFromSayingThatEverythingIsReadable) {
  Scenario s({.racks = 24});
  ASSERT_TRUE(s.create("a").append("a0").ok());
  s.client("a").crash();
  s.wait(1min);
  const Revision backup = s.etcd().keys().revision();
  const std::vector<Node*> holders = s.holders();
  roll_etcd_back(s, backup);
  const auto has_noticed = [](Node* node) { return node->server().store().anchor().went_back(); };
  int alarmed = 0;
  for (int i = 0; i < 100; ++i) {
    s.wait(300ms);
    if (std::ranges::none_of(holders, has_noticed)) continue;
    ++alarmed;
    ASSERT_THAT(headline_of(status(s)), testing::StartsWith("It is not known"));
  }
  EXPECT_GT(alarmed, 0);
  go_through_a_rollback(s, backup);
  s.wait(1min);
  EXPECT_THAT(headline_of(status(s)), testing::StartsWith("Everything is readable"));
}

TEST(RollbackAlarm, KeepsStatusInDoubtInTheNewEpochWhileASessionIsLeft) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  s.client("a").crash();
  roll_etcd_back(s, s.etcd().keys().revision());
  const GatePtr recoveries = s.hold(requests(Request::kPrepare));
  ASSERT_EQ((*accept_rollback(s)).left.size(), 1);
  for (int i = 0; i < 10; ++i, s.wait(10s))
    ASSERT_THAT(headline_of(status(s)), testing::StartsWith("It is not known"));
}

// The snapshot has the machine in the cluster that it has left since.
TEST(MoveBetweenClusters, IsNotUndoneByARollback) {
  Scenario s;
  const ClusterId other = s.found_another("other", {});
  const auto move = [&](Node& node) {
    node.crash();
    node.replace_identity();
    node.flags().cluster = "other";
    node.flags().cluster_id = other;
    node.start();
  };
  for (const char* rack : {"a", "b", "c"}) move(s.add_node(rack));
  s.wait(1min);
  const Revision backup = s.etcd().keys().revision();
  Node& machine = s.nodes()[0];
  move(machine);
  s.wait(1min);
  Request request;
  request.mutable_steer()->set_forget(machine.name());
  ASSERT_EQ(ask(s.client("operator"), s.nodes()[1], request).status(), wire::Reply::OK);
  s.wait(1min);
  ASSERT_TRUE(machine.is_caught_up());
  go_through_a_rollback(s, backup);
  ASSERT_TRUE(accept_rollback(s, {.cluster = other}).ok());
  s.wait(1min);
  EXPECT_TRUE(machine.is_caught_up());
}

}  // namespace
}  // namespace shardkeep::sim
