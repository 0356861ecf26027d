// What a restore of etcd makes the cluster forget: a forced recovery or deletion, or a member.
#include <ranges>

#include "core/holder/tuning.h"
#include "core/repair/steward/safety.h"
#include "core/store/storage.h"
#include "sim/etcd/exchange.h"
#include "tests/bugs/known_bug.h"
#include "tests/bugs/procedures.h"

namespace shardkeep::sim {
namespace {

// The session's first nodes are down while it is recovered and written on three others.
class ForgottenRecovery : public testing::Test {
 protected:
  static Shape three_racks() {
    Shape shape{.racks = 3};
    shape.server.founding.set_tolerance(1);
    return shape;
  }

  void recover_and_restore(bool snapshot_has_all_nodes, bool have_met = true) {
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
    ASSERT_TRUE(recover(s, {.force = true}).ok());
    ScriptedSession owner = *s.resume("b");
    ASSERT_TRUE(owner.truncate(0).ok() && owner.append("acknowledged", kCritical).ok());
    s.client("b").crash();
    afterwards();
    for (Node* node : later) node->crash();
    s.wait(1min);
    s.etcd().restore_backup(backup);
    s.etcd().renew_id();
  }

  void start(const std::vector<Node*>& nodes, bool trusting = true) {
    for (Node* node : nodes) {
      node->settings().trust_catalog = trusting;
      node->start();
    }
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

  bool is_forgotten(const Node& node) {
    const KeySpace& keys = s.etcd().keys();
    for (const KvEntry& entry : keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries) {
      wire::Stored stored;
      wire::Member member;
      if (entry.key.ends_with("/" + node.name()) && stored.ParseFromString(entry.value) &&
          member.ParseFromString(stored.value())) {
        return member.forgotten();
      }
    }
    return false;
  }

  Scenario s{three_racks()};
  std::vector<Node*> first;
  std::vector<Node*> later;
  std::vector<std::string> free_addresses;  // For the later nodes.
  std::function<void()> afterwards = [] {};
};

TEST_F(ForgottenRecovery, IsNotUndoneByNodesThatHaveOnlyRaisedTheAlarm) {
  recover_and_restore(true);
  start(later);
  start(first, /*trusting=*/false);
  EXPECT_EQ(s.resume("c").outcome(), "lost_for_now");
}

TEST_F(ForgottenRecovery, IsNotUndoneOnceTheNodesThatJoinedAfterTheSnapshotHaveStarted) {
  recover_and_restore(false);
  start(first);
  start(later);
  EXPECT_EQ(s.resume("c").outcome(), "lost");
}

TEST_F(ForgottenRecovery, IsNotUndoneBeforeTheyHaveStarted) {
  recover_and_restore(false);
  start(first);
  EXPECT_EQ(s.resume("c").outcome(), "lost_for_now");
}

// The first nodes and the snapshot are then just as if nothing had happened since.
TEST_F(ForgottenRecovery, IsNotUndoneIfAllOlderNodesWereDownWhenTheyJoined) {
  KNOWN_BUG("L31", "outcome.*\"ok\".*\"lost\"");
  recover_and_restore(false, /*have_met=*/false);
  start(first);
  EXPECT_EQ(s.resume("c").outcome(), "lost");
}

TEST_F(ForgottenRecovery, IsNotUndoneIfTheNodesThatKnewOfItHaveRebooted) {
  recover_and_restore(true);
  for (Node* node : later) node->wipe();
  start(later);
  start(first);
  EXPECT_EQ(s.resume("c").outcome(), "lost");
}

TEST_F(ForgottenRecovery, IsNotPushedOutOfTheNotesByAnotherTenant) {
  afterwards = [&] {
    Request request;
    request.mutable_remove()->set_session("other/absent");
    for (uint64_t id = 1; id <= kMaxForcedNotes; ++id) {
      request.mutable_remove()->set_session_id(id);
      ASSERT_EQ(ask(s.client("other"), *later[0], request).status(), wire::Reply::NOT_FOUND);
    }
    s.wait(1s);
  };
  recover_and_restore(true);
  for (Node* node : later) node->wipe();
  start(later);
  start(first);
  EXPECT_EQ(s.resume("c").outcome(), "lost");
}

// Only one of the newer nodes is remembered, which is too few to wait for.
TEST_F(ForgottenRecovery, IsFoundWhenARememberedNodeStartsLate) {
  ASSERT_TRUE(s.create("a").append("before", kCritical).ok());
  s.client("a").crash();
  const Revision backup = s.etcd().keys().revision();
  first = s.holders();
  later.push_back(&s.add_node("x"));
  s.wait(5s);
  for (Node* node : first) node->crash();
  for (const char* rack : {"y", "z"}) later.push_back(&s.add_node(rack));
  s.wait(1min);
  ASSERT_TRUE(recover(s, {.force = true}).ok());
  s.wait(1s);
  for (Node* node : later) node->crash();
  s.etcd().restore_backup(backup);
  s.etcd().renew_id();
  start(first);
  s.wait(1min);
  start({later[0]});
  EXPECT_EQ(s.resume("c").outcome(), "lost");
}

TEST_F(ForgottenRecovery, ControlInWhichNoneTookPlaceAndTheNewerNodesStartOrAreForgotten) {
  ASSERT_TRUE(s.create("a").append("before", kCritical).ok());
  const Revision backup = s.etcd().keys().revision();
  first = s.holders();
  for (const char* rack : {"x", "y", "z"}) later.push_back(&s.add_node(rack));
  s.wait(5s);
  for (Node& node : s.nodes()) node.crash();
  s.etcd().restore_backup(backup);
  s.etcd().renew_id();
  start(first);
  EXPECT_TRUE(s.resume("b").wait().is(ErrorCode::kLostForNow));
  start({later[0]});
  Request request;
  request.mutable_steer()->set_forget(later[1]->name());
  s.wait(30s);
  ASSERT_EQ(ask(s.client("operator"), *first[0], request).status(), wire::Reply::OK);
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("before"));
}

TEST_F(ForgottenRecovery, IsFoundWhenMembersThatWereForgottenStartAfterAll) {
  recover_and_restore(false);
  start(first);
  for (Node* node : later) forget(*node);
  s.wait(1min);
  start(later);
  EXPECT_EQ(s.resume("c").outcome(), "lost");
}

TEST_F(ForgottenRecovery, IsNotUndoneByNodesThatStartAtTheAddressesOfTheNewerOnes) {
  recover_and_restore(false);
  exchange_addresses();
  start(first);
  s.wait(1min);
  EXPECT_EQ(s.resume("c").outcome(), "lost_for_now");
  for (Node* node : first) node->crash();
  start(first, /*trusting=*/false);
  EXPECT_EQ(s.resume("d").outcome(), "lost_for_now");
  start(later);
  EXPECT_EQ(s.resume("e").outcome(), "lost");
}

TEST_F(ForgottenRecovery, NorIfTheSnapshotHasTheMembersWhoseAddressesTheyTake) {
  recover_and_restore(true);
  exchange_addresses();
  start(first);
  s.wait(1min);
  EXPECT_EQ(s.resume("c").outcome(), "lost_for_now");
}

TEST_F(ForgottenRecovery, IsNotUndoneIfTheNewerNodesJoinedAtAddressesThatTheOthersHadLeft) {
  for (int i = 0; i < 3; ++i) {
    Node& node = s.nodes()[i];
    free_addresses.push_back(node.host().name);
    node.crash();
    node.change_host("moved-" + node.name(), node.rack());
    node.start();
    s.wait(10s);
  }
  recover_and_restore(false);
  start(first);
  s.wait(1min);
  EXPECT_EQ(s.resume("c").outcome(), "lost_for_now");
}

TEST_F(ForgottenRecovery, ControlInWhichNoneTookPlaceAndAddressesHaveChangedHands) {
  ASSERT_TRUE(s.create("a").append("before", kCritical).ok());
  const Revision backup = s.etcd().keys().revision();
  first = s.holders();
  for (const char* rack : {"x", "y", "z"}) later.push_back(&s.add_node(rack));
  s.wait(5s);
  for (Node& node : s.nodes()) node.crash();
  s.etcd().restore_backup(backup);
  s.etcd().renew_id();
  exchange_addresses();
  start(first);
  s.wait(30s);
  EXPECT_EQ(status(s).nodes.size(), 6) << "the operator must see whom to start or forget";
  start({later[0]});
  forget(*later[1]);
  s.wait(30s);
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("before"));
  // The third is forgotten by its successor after all, so it does not return as a ghost.
  first[2]->crash();
  first[2]->change_host("elsewhere", first[2]->rack());
  start({first[2]}, /*trusting=*/false);
  first[1]->crash();
  start({first[1]}, /*trusting=*/false);
  s.wait(1min);
  EXPECT_TRUE(first[1]->is_caught_up());
}

TEST_F(ForgottenRecovery, IsNotUndoneByNewMachinesAtTheAddressesOfTheNewerOnes) {
  recover_and_restore(true);
  start(first);
  add_machines_at_the_later_addresses();
  EXPECT_EQ(s.resume("c").outcome(), "lost_for_now");
}

// All that those can see is what they would see if they replaced three dead machines.
TEST_F(ForgottenRecovery, NorIfThoseMachinesStartBeforeAllOlderNodes) {
  KNOWN_BUG("L31", "outcome.*\"ok\".*\"lost\"");
  recover_and_restore(true);
  add_machines_at_the_later_addresses();
  start(first);
  EXPECT_EQ(s.resume("c").outcome(), "lost");
}

TEST_F(ForgottenRecovery, ControlInWhichNewMachinesReplaceMembersLongAfterARestore) {
  for (const char* rack : {"x", "y", "z"}) later.push_back(&s.add_node(rack));
  s.wait(5s);
  restore_etcd(s, s.etcd().keys().revision());
  for (Node* node : later) node->crash();
  add_machines_at_the_later_addresses();
  for (Node* node : later) EXPECT_TRUE(is_forgotten(*node));
}

// The first nodes still have the alarm of an earlier restore when the session is created.
TEST_F(ForgottenRecovery, IsNotUndoneByNodesThatHadMissedAnEarlierRestore) {
  s.wait(5s);
  for (Node& node : s.nodes()) node.crash();
  s.etcd().restore_backup(s.etcd().keys().revision());
  s.etcd().renew_id();
  Node& trusting = s.nodes()[0];
  start({&s.nodes()[1], &s.nodes()[2]}, /*trusting=*/false);
  start({&trusting});
  trusting.settings().trust_catalog = false;
  recover_and_restore(true);
  start(later);
  start(first);
  EXPECT_EQ(s.resume("c").outcome(), "lost");
}

TEST_F(ForgottenRecovery, ControlInWhichTheyStartFirst) {
  recover_and_restore(false);
  start(later);
  start(first);
  EXPECT_EQ(s.resume("c").outcome(), "lost");
}

// Most of the session's nodes are down while it is deleted, and its name is used again.
class ForgottenDeletion : public testing::Test {
 protected:
  void delete_and_restore(bool deletes) {
    ASSERT_TRUE(s.create("a").append("deleted", kCritical).ok());
    s.client("a").crash();
    backup = s.etcd().keys().revision();
    const std::vector<Node*> holders = s.holders();
    for (int slot = 6; slot < 14; ++slot) holders[slot]->crash();
    s.wait(1min);
    if (deletes) {
      ASSERT_TRUE(ScriptedSession::remove(s.client("operator"), kName, {.force = true}).ok());
      ASSERT_TRUE(s.create("b").append("acknowledged", kCritical).ok());
    }
    restore_etcd(s, backup);
  }

  Scenario s{{.racks = 24}};
  Revision backup = 0;
};

TEST_F(ForgottenDeletion, DoesNotBringTheSessionBack) {
  delete_and_restore(true);
  EXPECT_EQ(s.resume("c").outcome(), "lost");
  EXPECT_TRUE(ScriptedSession::remove(s.client("operator"), kName, {.force = true}).ok());
  EXPECT_TRUE(s.create("d").append("new").ok());
}

TEST_F(ForgottenDeletion, DoesNotHarmTheSessionAtTheNextRestoreOnceItHasBeenRecovered) {
  delete_and_restore(true);
  ASSERT_TRUE(recover(s).ok());
  s.wait(5min);
  restore_etcd(s, s.etcd().keys().revision());
  EXPECT_EQ(s.resume("c").outcome(), "ok");
}

TEST_F(ForgottenDeletion, NorIfItWasRecoveredBeforeTheRestoreWasInTheSettings) {
  GatePtr settings = s.hold(etcd_writes() & [](const Packet& packet) {
    return dynamic_cast<const EtcdExchange&>(packet).txn().writes.back().key.ends_with("/settings");
  });
  delete_and_restore(true);
  ASSERT_TRUE(recover(s).ok());
  ASSERT_FALSE(settings->held().empty());
  EXPECT_GT(s.manifest(kName)->recoveries(), 1) << "it must be above forgotten recoveries too";
  settings.reset();
  s.wait(5min);
  restore_etcd(s, s.etcd().keys().revision());
  EXPECT_EQ(s.resume("c").outcome(), "ok");
}

TEST_F(ForgottenDeletion, NorIfItWasNotedByAClockThatWasFarAhead) {
  s.wait(5s);
  restore_etcd(s, s.etcd().keys().revision());
  for (Node& node : s.nodes()) node.host().wall_clock_ahead = 24h;
  delete_and_restore(true);
  for (Node& node : s.nodes()) node.host().wall_clock_ahead = {};
  ASSERT_TRUE((*recover(s)).was_lost);
  s.wait(5min);
  restore_etcd(s, s.etcd().keys().revision());
  EXPECT_EQ(s.resume("c").outcome(), "ok");
}

TEST_F(ForgottenDeletion, ControlWithoutIt) {
  delete_and_restore(false);
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("deleted"));
}

// The same with a manifest that is damaged, while all of the session's nodes are down.
class ForgottenDeletionOfADamagedManifest : public testing::Test {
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
    EXPECT_TRUE(ScriptedSession::remove(s.client("operator"), kName, {.force = true}).ok());
    EXPECT_TRUE(s.create("b").append("acknowledged", kCritical).ok());
    return backup;
  }

  Scenario s{{.racks = 28}};
};

TEST_F(ForgottenDeletionOfADamagedManifest, DoesNotBringTheSessionBackUntilItIsRecovered) {
  restore_etcd(s, create_and_delete());
  ASSERT_EQ(s.resume("c").outcome(), "lost");
  ASSERT_TRUE(recover(s).ok());
  s.wait(1min);
  restore_etcd(s, s.etcd().keys().revision());
  EXPECT_THAT((*s.resume("d")).blocks(), ElementsAre("deleted"));
}

TEST_F(ForgottenDeletionOfADamagedManifest, SparesALaterSessionOfThatName) {
  create_and_delete();
  restore_etcd(s, s.etcd().keys().revision());
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("acknowledged"));
}

// By its time, the session then looks like that later one.
TEST_F(ForgottenDeletionOfADamagedManifest, IsFoundEvenIfTheCreatorsClockWasFarAhead) {
  s.client("a").host().wall_clock_ahead = 24h;
  restore_etcd(s, create_and_delete());
  ASSERT_EQ(s.resume("c").outcome(), "lost");
  ASSERT_TRUE(recover(s).ok());
  s.wait(1min);
  restore_etcd(s, s.etcd().keys().revision());
  EXPECT_THAT((*s.resume("d")).blocks(), ElementsAre("deleted"));
}

// The restored etcd uses its revisions again, so that session's is lower than the deleted one's.
TEST_F(ForgottenDeletionOfADamagedManifest, SparesASessionThatWasCreatedAfterARestoreToBeforeIt) {
  s.wait(5s);
  const Revision backup = s.etcd().keys().revision();
  for (int i = 0; i < 500; ++i) s.etcd().commit({.writes = {{"other", "x"}}});
  create_and_delete();
  restore_etcd(s, backup);
  s.wait(1min);
  ASSERT_TRUE(s.create("c").append("later", kCritical).ok());
  ASSERT_LT(s.etcd().keys().revision(), backup + 500);
  restore_etcd(s, s.etcd().keys().revision());
  EXPECT_THAT((*s.resume("d")).blocks(), ElementsAre("later"));
}

TEST(RestoreAlarm, KeepsStatusFromSayingThatEverythingIsReadable) {
  Scenario s({.racks = 24});
  ASSERT_TRUE(s.create("a").append("a0").ok());
  s.client("a").crash();
  s.wait(1min);
  const Revision backup = s.etcd().keys().revision();
  const std::vector<Node*> holders = s.holders();
  s.etcd().restore_backup(backup);
  s.etcd().renew_id();
  const auto has_noticed = [](Node* node) { return node->server().store().anchor().went_back(); };
  int alarmed = 0;
  for (int i = 0; i < 100; ++i) {
    s.wait(300ms);
    if (std::ranges::none_of(holders, has_noticed)) continue;
    ++alarmed;
    ASSERT_THAT(headline_of(status(s)), testing::StartsWith("It is not known"));
  }
  EXPECT_GT(alarmed, 0);
  restore_etcd(s, backup);
  s.wait(1min);
  EXPECT_THAT(headline_of(status(s)), testing::StartsWith("Everything is readable"));
}

TEST(RestoreAlarm, OfOneNodeDoesNotKeepOthersFromGettingReady) {
  Scenario s({.racks = 14});
  s.wait(5s);
  for (Node& node : s.nodes()) node.crash();
  s.etcd().restore_backup(s.etcd().keys().revision());
  s.etcd().renew_id();
  for (Node& node : s.nodes()) {
    node.settings().trust_catalog = &node != &s.nodes().back();
    node.start();
  }
  s.wait(10s);
  ASSERT_TRUE(s.create("a").append("a0").ok());
  ASSERT_TRUE(s.nodes().back().server().store().anchor().went_back());
  s.nodes().front().crash();
  s.nodes().front().start();
  s.wait(2min);
  EXPECT_TRUE(s.nodes().front().is_caught_up());
  EXPECT_THAT(headline_of(status(s)), testing::StartsWith("Everything is readable"));
}

// Some machines were off during the restore, and start by themselves. Every node has a slot.
class AlarmBesideAnOlderSession : public testing::Test {
 protected:
  void restore_without(
      int late, const std::function<void()>& before_they_start = [] {}) {
    ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
    s.client("a").crash();
    s.wait(10s);
    for (Node& node : s.nodes()) node.crash();
    s.etcd().restore_backup(s.etcd().keys().revision());
    s.etcd().renew_id();
    for (Node& node : s.nodes() | std::views::drop(late)) {
      node.settings().trust_catalog = true;
      node.start();
    }
    s.wait(3s);
    before_they_start();
    for (Node& node : s.nodes() | std::views::take(late)) node.start();
    s.wait(5s);
    std::ignore = status(s);
    s.wait(1min);
  }

  void expect_the_full_tolerance() {
    EXPECT_TRUE(repair::is_safe(status(s).safety));
    for (Node& node : s.nodes()) EXPECT_TRUE(node.is_caught_up());
    s.nodes().back().crash();
    EXPECT_EQ(s.resume("b").outcome(), "ok");
  }

  static Shape three_racks() {
    Shape shape{.racks = 3};
    shape.server.founding.set_tolerance(1);
    return shape;
  }

  Scenario s{three_racks()};
};

TEST_F(AlarmBesideAnOlderSession, CostsItNoVoteForLong) {
  restore_without(1);
  expect_the_full_tolerance();
}

TEST_F(AlarmBesideAnOlderSession, NorIfTheNodeReachesEtcdOnlyLater) {
  GatePtr cut;
  restore_without(1, [&] {
    cut = s.hold(from(s.nodes()[0].host()) & [](const Packet& packet) { return !packet.request; });
  });
  cut.reset();
  s.wait(15s);
  ASSERT_TRUE(s.nodes()[0].server().store().anchor().went_back());
  std::ignore = status(s);
  s.wait(35s);
  expect_the_full_tolerance();
}

TEST_F(AlarmBesideAnOlderSession, IsNotCountedAsAVoteWhileTheSessionCannotRoll) {
  GatePtr rolls;
  restore_without(1, [&] { rolls = s.hold(requests(Request::kAgree)); });
  const wire::Safety safety = status(s).safety;
  EXPECT_FALSE(repair::is_safe(safety));
  EXPECT_EQ(safety.margin(), 0);
}

// The snapshot has the machine in the cluster that it has left since.
TEST(MoveBetweenClusters, IsNotUndoneByARestore) {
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
  restore_etcd(s, backup);
  s.wait(1min);
  EXPECT_TRUE(machine.is_caught_up());
}

}  // namespace
}  // namespace shardkeep::sim
