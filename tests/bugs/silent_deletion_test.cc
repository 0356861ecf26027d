// A forced deletion or recovery of a session whose nodes may be alive behind a partition (R6, R8).
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

class DeletionAcrossAPartition : public testing::Test {
 protected:
  explicit DeletionAcrossAPartition(Shape shape = {}) : s(std::move(shape)) {}

  void SetUp() override {
    ASSERT_TRUE(s.create("a").append("a0").ok());
    holders = s.holders();
  }

  // The session's nodes and a client are cut off together, with one of etcd's members if asked.
  void cut_off(bool with_a_member_of_etcd) {
    std::vector<Host*> behind = hosts_of(holders);
    behind.push_back(&s.client("behind").host());
    if (with_a_member_of_etcd) behind.push_back(&s.etcd().host(2));
    partition = s.network().isolate(behind);
    s.wait(30s);
  }

  Future<Ok> remove_by_force() {
    return ScriptedSession::remove(s.client("operator"), kName, {.force = true});
  }

  // A member of etcd is gone too.
  void lose_and_forget_the_holders() {
    for (Node* node : holders) node->power_off();
    s.etcd().freeze(2);
    s.wait(30s);
    Node& survivor = *std::ranges::find_if(s.nodes(), &Node::is_up);
    for (Node* node : holders) {
      Request request;
      request.mutable_steer()->set_forget(node->name());
      ASSERT_EQ(ask(s.client("operator"), survivor, request).status(), wire::Reply::OK);
    }
  }

  void damage_the_manifest() {
    const KeySpace& keys = s.etcd().keys();
    for (const KvEntry& entry : keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries) {
      if (entry.key.ends_with("/sessions/" + kName))
        s.etcd().commit({.writes = {{entry.key, "?"}}});
    }
  }

  // As a load balancer would that has found the third member of etcd silent.
  void hide_a_member_of_etcd_from_the_other_nodes() {
    for (Node& node : s.nodes()) {
      if (std::ranges::count(holders, &node) > 0) continue;
      node.crash();
      node.etcd_setting() = {0, 1};
      node.start();
    }
    s.wait(10s);
  }

  // These gateways ignore that field of a look-up, as the last release does.
  GatePtr with_older(const std::vector<Host*>& gateways) {
    return s.hold(requests(Request::kLookup) & to(gateways) & [](const Packet& packet) {
      const_cast<Request*>(packet.request)->mutable_lookup()->clear_in_every_copy();
      return false;
    });
  }

  std::vector<Host*> all_nodes() {
    std::vector<Host*> hosts;
    for (Node& node : s.nodes()) hosts.push_back(&node.host());
    return hosts;
  }

  Scenario s;
  std::vector<Node*> holders;
  GatePtr partition;
};

TEST_F(DeletionAcrossAPartition, LeavesAloneASessionThatCanBeResumedBehindIt) {
  cut_off(/*with_a_member_of_etcd=*/true);
  const Status removed = remove_by_force().wait();
  ASSERT_FALSE(removed);
  EXPECT_THAT(removed.error().message, testing::HasSubstr("a member of etcd is silent"));
  ASSERT_TRUE((*s.resume("behind")).append("a1").ok());
  partition.reset();
  s.wait(30s);
  EXPECT_THAT((*s.resume("next")).blocks(), ElementsAre("a0", "a1"));
  EXPECT_TRUE(remove_by_force().ok());
}

TEST_F(DeletionAcrossAPartition, WaitsForItToHealIfTheManifestIsDamagedOnOneSide) {
  cut_off(/*with_a_member_of_etcd=*/true);
  damage_the_manifest();
  EXPECT_EQ(remove_by_force().outcome(), "unavailable");
  partition.reset();
  EXPECT_TRUE(remove_by_force().ok());
}

TEST_F(DeletionAcrossAPartition, SucceedsIfAllOfEtcdIsOnItsSide) {
  cut_off(/*with_a_member_of_etcd=*/false);
  EXPECT_TRUE(remove_by_force().ok());
  EXPECT_EQ(s.resume("behind").outcome(), "unavailable");
  partition.reset();
  EXPECT_EQ(s.resume("behind").outcome(), "not_found");
}

TEST_F(DeletionAcrossAPartition, DoesNotReturnWhileAMemberOfEtcdThatFellBehindHasTheManifest) {
  cut_off(/*with_a_member_of_etcd=*/false);
  GatePtr late = s.hold(requests(Request::kRemove));
  bool has_returned = false;
  s.client("operator").remove(kName, {.force = true}, 2min, [&](const Status& status) {
    has_returned = true;
    EXPECT_TRUE(status);
  });
  ASSERT_TRUE(s.until_held(late));
  Pending stale = s.etcd().hold_back_copy(2);
  late.reset();
  s.wait(30s);
  EXPECT_FALSE(s.manifest(kName));
  EXPECT_FALSE(has_returned);
  stale = nullptr;
  EXPECT_TRUE(s.world().run_until([&] { return has_returned; }));
}

TEST_F(DeletionAcrossAPartition, NeedsOnlyAMajorityOfEtcdOnceTheNodesHaveBeenForgotten) {
  lose_and_forget_the_holders();
  EXPECT_TRUE(remove_by_force().ok());
}

TEST_F(DeletionAcrossAPartition, NeedsOnlyAMajorityOfEtcdIfItCanFence) {
  s.etcd().freeze(2);
  const GatePtr no_promises =
      s.hold(requests(Request::kPromise) & from(s.client("operator").host()));
  EXPECT_TRUE(remove_by_force().ok());
}

TEST_F(DeletionAcrossAPartition, WaitsForAMemberOfEtcdThatTheGatewaysWereNotGiven) {
  hide_a_member_of_etcd_from_the_other_nodes();
  cut_off(/*with_a_member_of_etcd=*/true);
  EXPECT_FALSE(remove_by_force().ok());
  partition.reset();
  s.wait(30s);
  EXPECT_TRUE(remove_by_force().ok());
}

TEST_F(DeletionAcrossAPartition, DoesNotTakeTheWordOfAnOlderGateway) {
  const GatePtr older = with_older(all_nodes());
  cut_off(/*with_a_member_of_etcd=*/true);
  EXPECT_FALSE(remove_by_force().ok());
}

TEST_F(DeletionAcrossAPartition, SucceedsIfOneGatewayIsNew) {
  std::vector<Host*> gateways = all_nodes();
  std::erase(gateways, &std::ranges::find_if(s.nodes(), [&](Node& node) {
                          return std::ranges::count(holders, &node) == 0;
                        })->host());
  const GatePtr older = with_older(gateways);
  cut_off(/*with_a_member_of_etcd=*/false);
  EXPECT_TRUE(remove_by_force().ok());
}

TEST_F(DeletionAcrossAPartition, ThatIsRepeatedDoesNotSayNotFoundWhileAMemberOfEtcdHasTheManifest) {
  cut_off(/*with_a_member_of_etcd=*/false);
  GatePtr late = s.hold(requests(Request::kRemove));
  const Future<Ok> removed = remove_by_force();
  ASSERT_TRUE(s.until_held(late));
  Pending stale = s.etcd().hold_back_copy(2);
  late.reset();
  ASSERT_EQ(removed.outcome(), "in_doubt");
  EXPECT_EQ(remove_by_force().outcome(), "unavailable");
  stale = nullptr;
  EXPECT_EQ(remove_by_force().outcome(), "not_found");
}

TEST_F(DeletionAcrossAPartition, FindsNoSuchSessionWithoutAMemberOfEtcdIfFewRacksAreDown) {
  for (int slot = 0; slot < 4; ++slot) holders[slot]->power_off();
  s.etcd().freeze(2);
  s.wait(30s);
  EXPECT_EQ(ScriptedSession::remove(s.client("operator"), "other", {.force = true}).outcome(),
            "not_found");
}

TEST_F(DeletionAcrossAPartition, ThatIsOvertakenByAnotherWaitsAsThatDoes) {
  cut_off(/*with_a_member_of_etcd=*/false);
  GatePtr late = s.hold(requests(Request::kRemove));
  const Future<Ok> removed = remove_by_force();
  ASSERT_TRUE(s.until_held(late));
  const Pending stale = s.etcd().hold_back_copy(2);
  const GatePtr promises = s.hold(requests(Request::kPromise) & from(s.client("second").host()));
  const Future<Ok> second = ScriptedSession::remove(s.client("second"), kName, {.force = true});
  s.wait(1s);
  late.reset();
  EXPECT_EQ(second.outcome(), "in_doubt");
}

// Half of the slots are gone, and the resumes' ballots keep refusing those of the deletion.
TEST(DeletionBesideRivals, ComesToItsVerdict) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  s.client("a").crash();
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 7; ++slot) holders[slot]->crash();
  s.wait(30s);
  std::optional<Status> removed;
  s.client("operator").remove(kName, {}, 30s, [&](const Status& status) { removed = status; });
  while (!removed) {
    s.client("rival").resume(kName, 1s, [](const auto&) {});
    s.wait(1s);
  }
  EXPECT_TRUE(removed->is_loss()) << removed->error().message;
}

// Twice as many racks, so that the recovery finds room for a new extent.
class RecoveryAcrossAPartition : public DeletionAcrossAPartition {
 protected:
  RecoveryAcrossAPartition() : DeletionAcrossAPartition({.racks = 28}) {}

  // One holder stays, and remembers the end of the log.
  void SetUp() override {
    DeletionAcrossAPartition::SetUp();
    s.wait(1s);
    holders.pop_back();
  }

  Future<Recovery> recover_by_force() {
    Future<Recovery> later(s.world());
    s.client("operator").recover(kName, {.force = true}, kScriptTimeout, later.callback());
    return later;
  }
};

TEST_F(RecoveryAcrossAPartition, LeavesAloneASessionThatCanBeResumedBehindIt) {
  cut_off(/*with_a_member_of_etcd=*/true);
  EXPECT_EQ(recover_by_force().outcome(), "unavailable");
  ASSERT_TRUE((*s.resume("behind")).append("a1").ok());
  partition.reset();
  s.wait(30s);
  EXPECT_THAT((*s.resume("next")).blocks(), ElementsAre("a0", "a1"));
}

// The returning nodes are a majority of the old extent before they have read the manifest.
TEST_F(RecoveryAcrossAPartition, FencesAnOwnerThatWritesJustAsThePartitionHeals) {
  ScriptedSession old_owner = *s.resume("old");
  s.wait(1s);
  cut_off(/*with_a_member_of_etcd=*/false);
  ASSERT_EQ(recover_by_force().outcome(), "ok");
  ASSERT_TRUE((*s.resume("new")).append("new").ok());
  partition.reset();
  EXPECT_NE(old_owner.append("too late").outcome(), "ok");
}

TEST_F(RecoveryAcrossAPartition, SucceedsIfAllOfEtcdIsOnItsSide) {
  cut_off(/*with_a_member_of_etcd=*/false);
  ASSERT_TRUE(recover_by_force().ok());
  EXPECT_EQ(s.resume("behind").outcome(), "unavailable");
  EXPECT_TRUE((*s.resume("next")).append("a1").ok());
}

TEST_F(RecoveryAcrossAPartition, IsInDoubtWhileAMemberOfEtcdThatFellBehindLacksIt) {
  cut_off(/*with_a_member_of_etcd=*/false);
  GatePtr late = s.hold(requests(Request::kPrepare));
  const Future<Recovery> recovery = recover_by_force();
  ASSERT_TRUE(s.until_held(late));
  const Pending stale = s.etcd().hold_back_copy(2);
  late.reset();
  EXPECT_EQ(recovery.outcome(), "in_doubt");
  EXPECT_EQ(s.position(), 1);
}

TEST_F(RecoveryAcrossAPartition, ThatIsRepeatedWaitsForThatMemberToo) {
  cut_off(/*with_a_member_of_etcd=*/false);
  GatePtr late = s.hold(requests(Request::kPrepare));
  const Future<Recovery> recovery = recover_by_force();
  ASSERT_TRUE(s.until_held(late));
  Pending stale = s.etcd().hold_back_copy(2);
  late.reset();
  ASSERT_EQ(recovery.outcome(), "in_doubt");
  EXPECT_EQ(recover_by_force().outcome(), "unavailable");
  stale = nullptr;
  EXPECT_TRUE(recover_by_force().ok());
}

TEST_F(RecoveryAcrossAPartition, NeedsOnlyAMajorityOfEtcdOnceTheNodesHaveBeenForgotten) {
  lose_and_forget_the_holders();
  EXPECT_TRUE(recover_by_force().ok());
}

}  // namespace
}  // namespace shardkeep::sim
