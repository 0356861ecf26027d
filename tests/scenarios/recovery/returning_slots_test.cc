// Most of a session's nodes are away while an operator tries to recover or delete it, and then
// return to an owner that knows nothing of it (R8).
#include "core/repair/context/questions.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

using testing::AnyOf;

enum class Away : uint8_t { kTogether, kEachAlone, kWithEtcdInReach, kPaused, kCrashed };

class ReturningSlots : public testing::Test {
 protected:
  explicit ReturningSlots(Shape shape = {.racks = 28}) : s(std::move(shape)) {
    EXPECT_TRUE(owner.append("a0").ok());
    s.wait(10s);
    holders = s.holders();
    holders.pop_back();
  }

  std::vector<Host*> other_nodes() {
    std::vector<Host*> others;
    for (Node& node : s.nodes()) {
      if (std::ranges::count(holders, &node) == 0) others.push_back(&node.host());
    }
    return others;
  }

  void cut_off_from(const std::vector<Host*>& others) {
    cuts.push_back(s.network().cut(hosts_of(holders), others));
    cuts.push_back(s.network().cut(others, hosts_of(holders)));
  }

  void leave(Away away) {
    if (away == Away::kTogether) cuts.push_back(s.network().isolate(hosts_of(holders)));
    if (away == Away::kWithEtcdInReach) {
      cut_off_from(other_nodes());
      cut_off_from({&owner.host(), &s.client("operator").host()});
    }
    for (Node* node : holders) {
      if (away == Away::kEachAlone) cuts.push_back(s.network().isolate({&node->host()}));
      if (away == Away::kPaused) node->process().pause();
      if (away == Away::kCrashed) node->crash();
    }
  }

  void come_back(Away away) {
    cuts.clear();
    for (Node* node : holders) {
      if (away == Away::kPaused) node->process().resume();
      if (away == Away::kCrashed) node->start();
    }
  }

  // The clients' connections may work seconds before the others do.
  void keep_the_news_from_them() {
    std::vector<Host*> informed;
    for (int member = 0; member < s.etcd().size(); ++member)
      informed.push_back(&s.etcd().host(member));
    silences.push_back(s.network().cut(informed, hosts_of(holders)));
    silences.push_back(s.hold(requests(Request::kManifestChanged) & to(hosts_of(holders))));
  }

  Future<Ok> remove() { return ScriptedSession::remove(s.client("operator"), kName); }

  Duration time_of_an_append() {
    const Duration began = s.world().now();
    EXPECT_EQ(owner.append("more").outcome(), "ok");
    return s.world().now() - began;
  }

  // Nodes that have started again do not vote without etcd (R8).
  void expect_a_write_to_wait_until_etcd_thaws(int first_frozen = 0) {
    const auto waiting = owner.append("late");
    s.wait(5s);
    EXPECT_FALSE(waiting.is_ready());
    for (int member = first_frozen; member < s.etcd().size(); ++member) s.etcd().thaw(member);
    s.wait(5s);
    EXPECT_TRUE(waiting.is_ready() && waiting.ok());
    EXPECT_EQ(owner.blocks().back(), "late");
  }

  Scenario s;
  ScriptedSession owner = s.create("old");
  std::vector<Node*> holders;
  std::vector<GatePtr> cuts;
  std::vector<GatePtr> silences;
};

class SlotsThatWereAway : public ReturningSlots, public testing::WithParamInterface<Away> {};

TEST_P(SlotsThatWereAway, AreNeitherRecoveredNorDeletedSoTheirOwnerLosesNothing) {
  ScriptedSession reader = *s.open("old");
  leave(GetParam());
  EXPECT_EQ(recover(s).outcome(), "lost_for_now");
  EXPECT_EQ(remove().outcome(), "lost_for_now");
  come_back(GetParam());
  EXPECT_EQ(owner.append("a1").outcome(), "ok");
  EXPECT_THAT(reader.blocks(), ElementsAre("a0", "a1"));
  EXPECT_THAT((*s.resume("next")).blocks(), ElementsAre("a0", "a1"));
}

TEST_P(SlotsThatWereAway, ServeTheirOwnerIfNothingHasHappened) {
  leave(GetParam());
  s.wait(20s);
  come_back(GetParam());
  EXPECT_LT(time_of_an_append(), 2s);
  EXPECT_THAT(owner.blocks(), ElementsAre("a0", "more"));
}

TEST_P(SlotsThatWereAway, DelayTheirOwnerOnlyOnceWhileAllOfEtcdIsDown) {
  s.stop_etcd();
  leave(GetParam());
  s.wait(20s);
  come_back(GetParam());
  if (GetParam() == Away::kCrashed) expect_a_write_to_wait_until_etcd_thaws();
  EXPECT_LT(time_of_an_append(), 7s);
  for (int i = 0; i < 10; ++i, s.wait(2s)) EXPECT_LT(time_of_an_append(), 100ms);
}

TEST_P(SlotsThatWereAway, NeedAMajorityOfEtcdToServeTheirOwnerOnlyIfTheyRestarted) {
  for (int member = 1; member < s.etcd().size(); ++member) s.etcd().freeze(member);
  leave(GetParam());
  s.wait(20s);
  come_back(GetParam());
  if (GetParam() == Away::kCrashed) expect_a_write_to_wait_until_etcd_thaws(1);
  EXPECT_LT(time_of_an_append(), 2s);
}

INSTANTIATE_TEST_SUITE_P(, SlotsThatWereAway,
                         testing::Values(Away::kTogether, Away::kEachAlone, Away::kWithEtcdInReach,
                                         Away::kPaused, Away::kCrashed));

// What the forgotten nodes can hear when they start again.
enum class Start : uint8_t { kAll, kNotEtcd, kOnlyEachOther, kAFewNodesThatMissedTheForget };

class ForgottenSlots : public ReturningSlots, public testing::WithParamInterface<Start> {
 protected:
  void SetUp() override {
    std::vector<Host*> behind = hosts_of(holders);
    behind.push_back(&owner.host());
    if (GetParam() == Start::kAFewNodesThatMissedTheForget) {
      const std::vector<Host*> others = other_nodes();
      Host* const last_holder = &s.holders().back()->host();
      for (size_t i = 0; behind.size() < holders.size() + 4; ++i) {
        if (others[i] != last_holder) behind.push_back(others[i]);
      }
    }
    leave(Away::kCrashed);
    if (GetParam() != Start::kAll) keep_the_news_from_them();
    if (GetParam() >= Start::kOnlyEachOther) silences.push_back(s.network().isolate(behind));
    ASSERT_TRUE(forget(s, holders));
  }

  // At once, and when the nodes have had time to ask around. The verdict is due once all is well.
  void expect_old_handles_to_be_served_no_more() {
    for (int attempt = 0; attempt < 2; ++attempt, s.wait(30s)) {
      const auto by_reader = reader.read(0);
      const auto by_owner = owner.read(0);
      EXPECT_NE(owner.append("too late").outcome(), "ok");
      EXPECT_NE(by_reader.outcome(), "ok");
      EXPECT_NE(by_owner.outcome(), "ok");
    }
    silences.clear();
    s.wait(30s);
    EXPECT_EQ(owner.read(0).outcome(), "fenced");
    EXPECT_THAT(reader.read(0).outcome(), AnyOf("fenced", "not_found"));
  }

  ScriptedSession reader = *s.open("old");
};

TEST_P(ForgottenSlots, ServeNoOldHandleAfterARecovery) {
  ASSERT_EQ(recover(s).outcome(), "ok");
  come_back(Away::kCrashed);
  expect_old_handles_to_be_served_no_more();
}

TEST_P(ForgottenSlots, ServeNoOldHandleAfterADeletion) {
  ASSERT_EQ(remove().outcome(), "ok");
  come_back(Away::kCrashed);
  expect_old_handles_to_be_served_no_more();
}

// They cannot register then, and cannot free the slots either.
TEST_P(ForgottenSlots, ServeNoOldHandleWhileEtcdIsFull) {
  ASSERT_EQ(remove().outcome(), "ok");
  s.etcd().fill();
  come_back(Away::kCrashed);
  expect_old_handles_to_be_served_no_more();
}

TEST_P(ForgottenSlots, ServeNoOldHandleAfterASecondRestart) {
  ASSERT_EQ(recover(s).outcome(), "ok");
  come_back(Away::kCrashed);
  s.wait(10s);
  leave(Away::kCrashed);
  come_back(Away::kCrashed);
  expect_old_handles_to_be_served_no_more();
}

// A steward sends an Adopt to each slot that it repairs, perhaps from a manifest that is out of
// date.
TEST_P(ForgottenSlots, ServeNoOldHandleOnceAStewardHasBegunToRepairThem) {
  const wire::Manifest old = *s.manifest(kName);
  ASSERT_EQ(recover(s).outcome(), "ok");
  come_back(Away::kCrashed);
  s.wait(10ms);
  for (int slot = 0; slot < std::ssize(holders); ++slot) {
    const Request adopt = repair::adopt_request(old, open_extent(old), slot);
    ASSERT_EQ(ask(owner.client(), *holders[slot], adopt).status(), wire::Reply::OK);
  }
  expect_old_handles_to_be_served_no_more();
}

INSTANTIATE_TEST_SUITE_P(, ForgottenSlots,
                         testing::Values(Start::kAll, Start::kNotEtcd, Start::kOnlyEachOther,
                                         Start::kAFewNodesThatMissedTheForget));

// The owner and its slots cannot tell this from the partition of the next test.
TEST_F(ReturningSlots, GoOnIfEtcdAndAllOtherNodesAreDead) {
  s.stop_etcd();
  for (Node& node : s.nodes()) {
    if (std::ranges::count(holders, &node) == 0) node.power_off();
  }
  s.wait(30s);
  for (int i = 0; i < 50; ++i, s.wait(2s)) EXPECT_LT(time_of_an_append(), 100ms);
}

TEST_F(ReturningSlots, LoseNoWriteOfAnOwnerThatIsCutOffWithThem) {
  std::vector<Host*> behind = hosts_of(holders);
  behind.push_back(&owner.host());
  cuts.push_back(s.network().isolate(behind));
  EXPECT_EQ(recover(s).outcome(), "lost_for_now");
  ASSERT_EQ(owner.append("behind the partition").outcome(), "ok");
  cuts.clear();
  s.wait(30s);
  EXPECT_THAT((*s.resume("next")).blocks(), ElementsAre("a0", "behind the partition"));
}

TEST_F(ReturningSlots, ThatMissedOnlyAFewRacksLoseNoWrite) {
  holders = s.holders();
  std::vector<Host*> behind;
  int spared = 0;
  for (Node& node : s.nodes()) {
    if (std::ranges::count(holders, &node) > 0 || ++spared > 3) behind.push_back(&node.host());
  }
  cuts.push_back(s.network().isolate(behind));
  keep_the_news_from_them();
  EXPECT_EQ(remove().outcome(), "lost_for_now");
  cuts.clear();
  ASSERT_EQ(owner.append("after the healing").outcome(), "ok");
  silences.clear();
  EXPECT_THAT((*s.resume("next")).blocks(), ElementsAre("a0", "after the healing"));
}

// No other node hears them, but the owner goes on writing.
TEST_F(ReturningSlots, CannotBeForgottenWhileTheyReachEtcd) {
  cut_off_from(other_nodes());
  cut_off_from({&s.client("operator").host()});
  EXPECT_FALSE(forget(s, holders));
  EXPECT_EQ(recover(s).outcome(), "lost_for_now");
  ASSERT_TRUE(owner.append("a1").ok());
  cuts.clear();
  s.wait(30s);
  EXPECT_THAT((*s.resume("next")).blocks(), ElementsAre("a0", "a1"));
}

// The operator's word was false. Nothing can help an owner that they serve before they hear of it.
TEST_F(ReturningSlots, ThatWereForgottenWhileRunningGiveUpTheirVotesOnceTheyHearOfIt) {
  leave(Away::kTogether);
  ASSERT_TRUE(forget(s, holders));
  ASSERT_EQ(recover(s).outcome(), "ok");
  come_back(Away::kTogether);
  s.wait(20s);
  s.stop_etcd();
  EXPECT_NE(owner.append("too late").outcome(), "ok");
}

TEST_F(ReturningSlots, DoNotDelayTheOwnerIfEtcdAndThreeOtherRacksAreDead) {
  holders = s.holders();
  s.stop_etcd();
  int dead = 0;
  for (Node& node : s.nodes()) {
    if (std::ranges::count(holders, &node) == 0 && ++dead <= 3) node.power_off();
  }
  s.wait(30s);
  EXPECT_LT(time_of_an_append(), 20ms);
}

// Each waits for etcd (R8), so the owner can spare three.
TEST_F(ReturningSlots, ThatRestartInTurnDelayABusyOwnerOnlyOnceItNeedsThemAndUntilEtcdIsBack) {
  const std::vector<Node*> nodes = s.holders();
  s.stop_etcd();
  for (size_t slot = 0; slot < nodes.size(); ++slot) {
    nodes[slot]->crash();
    nodes[slot]->start();
    for (int i = 0; slot < 3 && i < 4; ++i, s.wait(500ms)) EXPECT_LT(time_of_an_append(), 100ms);
    s.wait(2s);
  }
  expect_a_write_to_wait_until_etcd_thaws();
  for (int i = 0; i < 4; ++i, s.wait(500ms)) EXPECT_LT(time_of_an_append(), 100ms);
}

TEST_F(ReturningSlots, ThatOnlyRestartedDoNotDelayTheOwnerOnceEtcdHasAdmittedThem) {
  s.stop_etcd();
  for (Node* node : s.holders()) {
    node->crash();
    node->start();
    s.wait(2s);
  }
  s.thaw_etcd();
  s.wait(5s);
  s.stop_etcd();
  EXPECT_LT(time_of_an_append(), 1s);
}

}  // namespace
}  // namespace shardkeep::sim
