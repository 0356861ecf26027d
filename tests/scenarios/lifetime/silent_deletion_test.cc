// A deletion or a recovery of a session whose nodes may be alive behind a partition (R8).
#include "tests/scenarios/procedures.h"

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

  Future<Ok> remove() { return ScriptedSession::remove(s.client("operator"), kName); }

  // A member of etcd is gone too.
  void lose_and_forget_the_holders() {
    for (Node* node : holders) node->power_off();
    s.etcd().freeze(2);
    ASSERT_TRUE(forget(s, holders));
  }

  // They start again behind a partition, beside a member of etcd that has missed all since.
  void bring_them_back_to_an_old_copy_after(const std::function<void()>& meanwhile) {
    const Pending stale = s.etcd().hold_back_copy(2);
    for (Node* node : holders) node->crash();
    ASSERT_TRUE(forget(s, holders));
    meanwhile();
    cut_off(/*with_a_member_of_etcd=*/true);
    for (Node* node : holders) node->start();
    s.wait(30s);
    EXPECT_FALSE(s.resume("behind").ok());
    EXPECT_FALSE(s.open("behind").ok());
    partition.reset();
  }

  void damage_the_manifest() {
    const KeySpace& keys = s.etcd().keys();
    for (const KvEntry& entry : keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries) {
      if (entry.key.ends_with("/sessions/" + kName))
        s.etcd().commit({.writes = {{entry.key, "?"}}});
    }
  }

  Scenario s;
  std::vector<Node*> holders;
  GatePtr partition;
};

TEST_F(DeletionAcrossAPartition, LeavesAloneASessionThatCanBeResumedBehindIt) {
  cut_off(/*with_a_member_of_etcd=*/true);
  ASSERT_EQ(remove().outcome(), "lost_for_now");
  ASSERT_TRUE((*s.resume("behind")).append("a1").ok());
  partition.reset();
  s.wait(30s);
  EXPECT_THAT((*s.resume("next")).blocks(), ElementsAre("a0", "a1"));
  EXPECT_TRUE(remove().ok());
}

TEST_F(DeletionAcrossAPartition, LeavesTheSessionAloneEvenIfAllOfEtcdIsOnTheCallersSide) {
  cut_off(/*with_a_member_of_etcd=*/false);
  EXPECT_EQ(remove().outcome(), "lost_for_now");
  partition.reset();
  s.wait(30s);
  EXPECT_THAT((*s.resume("behind")).blocks(), ElementsAre("a0"));
}

TEST_F(DeletionAcrossAPartition, WaitsForItToHealIfTheManifestIsDamagedOnOneSide) {
  cut_off(/*with_a_member_of_etcd=*/true);
  damage_the_manifest();
  EXPECT_EQ(remove().outcome(), "lost_for_now");
  partition.reset();
  s.wait(30s);
  EXPECT_TRUE(remove().ok());
}

TEST_F(DeletionAcrossAPartition, IsNotUndoneByAMemberOfEtcdThatFellBehind) {
  bring_them_back_to_an_old_copy_after([&] {
    ASSERT_TRUE(remove().ok());
    EXPECT_EQ(remove().outcome(), "not_found");
  });
  EXPECT_EQ(s.resume("behind").outcome(), "not_found");
}

TEST_F(DeletionAcrossAPartition, NeedsOnlyAMajorityOfEtcdOnceTheNodesHaveBeenForgotten) {
  lose_and_forget_the_holders();
  EXPECT_TRUE(remove().ok());
}

TEST_F(DeletionAcrossAPartition, NeedsOnlyAMajorityOfEtcdIfTheNodesSayThatTheirVotesAreGone) {
  power_cycle(holders);
  s.etcd().freeze(2);
  EXPECT_TRUE(remove().ok());
}

TEST_F(DeletionAcrossAPartition, FindsNoSuchSessionWithoutAMemberOfEtcdHoweverManyRacksAreDown) {
  for (Node* node : holders) node->power_off();
  s.etcd().freeze(2);
  s.wait(30s);
  EXPECT_EQ(ScriptedSession::remove(s.client("operator"), "other").outcome(), "not_found");
}

// Half of the slots are silent, and the resumes' ballots keep refusing those of the deletion.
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
  EXPECT_TRUE(removed->is(ErrorCode::kLostForNow)) << removed->error().message;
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
};

TEST_F(RecoveryAcrossAPartition, LeavesAloneASessionThatCanBeResumedBehindIt) {
  cut_off(/*with_a_member_of_etcd=*/true);
  EXPECT_EQ(recover(s).outcome(), "lost_for_now");
  ASSERT_TRUE((*s.resume("behind")).append("a1").ok());
  partition.reset();
  s.wait(30s);
  EXPECT_THAT((*s.resume("next")).blocks(), ElementsAre("a0", "a1"));
}

TEST_F(RecoveryAcrossAPartition, KeepsWhatAnOwnerWritesJustAsThePartitionHeals) {
  ScriptedSession owner = *s.resume("old");
  s.wait(1s);
  cut_off(/*with_a_member_of_etcd=*/false);
  ASSERT_EQ(recover(s).outcome(), "lost_for_now");
  partition.reset();
  ASSERT_TRUE(owner.append("a1").ok());
  EXPECT_THAT((*s.resume("next")).blocks(), ElementsAre("a0", "a1"));
}

TEST_F(RecoveryAcrossAPartition, IsNotUndoneByAMemberOfEtcdThatFellBehind) {
  bring_them_back_to_an_old_copy_after([&] {
    ASSERT_TRUE((*recover(s)).was_lost);
    EXPECT_FALSE((*recover(s)).was_lost);
    ScriptedSession owner = *s.resume("next");
    ASSERT_TRUE(owner.truncate(0).ok() && owner.append("new").ok());
  });
  s.wait(30s);
  EXPECT_THAT((*s.resume("behind")).blocks(), ElementsAre("new"));
}

TEST_F(RecoveryAcrossAPartition, NeedsOnlyAMajorityOfEtcdOnceTheNodesHaveBeenForgotten) {
  lose_and_forget_the_holders();
  EXPECT_TRUE(recover(s).ok());
}

}  // namespace
}  // namespace shardkeep::sim
