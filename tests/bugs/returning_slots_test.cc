// Most of a session's nodes are away while it is recovered or deleted by force, and then return to
// an owner that knows nothing of it (R8, L131).
#include "core/repair/scan/inventory.h"
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

enum class Away : uint8_t { kTogether, kEachAlone, kWithEtcdInReach, kPaused, kCrashed };

class ReturningSlots : public testing::Test {
 protected:
  explicit ReturningSlots(Shape shape = {.racks = 28}) : s(std::move(shape)) {
    EXPECT_TRUE(owner.append("a0").ok());
    s.wait(10s);
    holders = s.holders();
    holders.pop_back();
  }

  void leave(Away away) {
    std::vector<Host*> others;
    for (Node& node : s.nodes()) {
      if (std::ranges::count(holders, &node) == 0) others.push_back(&node.host());
    }
    for (const char* name : {"old", "operator"}) others.push_back(&s.client(name).host());
    if (away == Away::kTogether) cuts.push_back(s.network().isolate(hosts_of(holders)));
    if (away == Away::kWithEtcdInReach) {
      cuts.push_back(s.network().cut(hosts_of(holders), others));
      cuts.push_back(s.network().cut(others, hosts_of(holders)));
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
    const Match warnings = [](const Packet& packet) {
      return packet.request != nullptr && packet.request->peek().warns_of_recovery();
    };
    silences.push_back(s.hold((requests(Request::kAccept) | warnings) &
                              from(s.client("operator").host()) & to(hosts_of(holders))));
  }

  Future<Recovery> recover_by_force() {
    Future<Recovery> later(s.world());
    s.client("operator").recover(kName, {.force = true}, 2min, later.callback());
    return later;
  }

  Future<Ok> remove_by_force() {
    Future<Ok> later(s.world());
    s.client("operator").remove(kName, {.force = true}, 2min, later.callback());
    return later;
  }

  Duration time_of_an_append() {
    const Duration began = s.world().now();
    EXPECT_EQ(owner.append("more").outcome(), "ok");
    return s.world().now() - began;
  }

  Scenario s;
  ScriptedSession owner = s.create("old");
  std::vector<Node*> holders;
  std::vector<GatePtr> cuts;
  std::vector<GatePtr> silences;
};

class SlotsThatWereAway : public ReturningSlots, public testing::WithParamInterface<Away> {};

TEST_P(SlotsThatWereAway, AcknowledgeNoWriteAfterAForcedRecovery) {
  leave(GetParam());
  keep_the_news_from_them();
  ASSERT_EQ(recover_by_force().outcome(), "ok");
  come_back(GetParam());
  EXPECT_THAT(owner.append("too late").outcome(), testing::AnyOf("fenced", "in_doubt"));
  EXPECT_EQ(owner.read(0).outcome(), "fenced");
}

TEST_P(SlotsThatWereAway, ConfirmNoReadAfterAForcedRecovery) {
  ScriptedSession reader = *s.open("old");
  leave(GetParam());
  keep_the_news_from_them();
  ASSERT_EQ(recover_by_force().outcome(), "ok");
  come_back(GetParam());
  const auto by_reader = reader.read(0);
  EXPECT_EQ(owner.read(0).outcome(), "fenced");
  EXPECT_EQ(by_reader.outcome(), "fenced");
}

// The first read follows the manifest into the new extent, and may have to check that one too.
TEST_P(SlotsThatWereAway, AreNotBelievedOnACheckOfTheRecoveredExtent) {
  ScriptedSession reader = *s.open("old");
  leave(GetParam());
  keep_the_news_from_them();
  ASSERT_EQ(recover_by_force().outcome(), "ok");
  come_back(GetParam());
  for (int i = 0; i < 3; ++i) EXPECT_EQ(reader.read(0).outcome(), "fenced");
  EXPECT_THAT(owner.append("too late").outcome(), testing::AnyOf("fenced", "in_doubt"));
}

TEST_P(SlotsThatWereAway, AcknowledgeNoWriteAfterAForcedDeletion) {
  leave(GetParam());
  keep_the_news_from_them();
  ASSERT_EQ(remove_by_force().outcome(), "ok");
  come_back(GetParam());
  EXPECT_THAT(owner.append("too late").outcome(), testing::AnyOf("fenced", "in_doubt"));
}

// A steward sends an Adopt to each slot that it repairs, and one that was away too does so from a
// manifest that is out of date.
TEST_P(SlotsThatWereAway, StillSaySoOnceAStewardHasBegunToRepairThem) {
  ScriptedSession reader = *s.open("old");
  const wire::Manifest old = *s.manifest(kName);
  leave(GetParam());
  keep_the_news_from_them();
  ASSERT_EQ(recover_by_force().outcome(), "ok");
  come_back(GetParam());
  s.wait(10ms);
  for (int slot = 0; slot < std::ssize(holders); ++slot) {
    const Request adopt = repair::adopt_request(old, open_extent(old), slot);
    ASSERT_EQ(ask(s.client("steward"), *holders[slot], adopt).status(), wire::Reply::OK);
  }
  const auto by_reader = reader.read(0);
  EXPECT_THAT(owner.append("too late").outcome(), testing::AnyOf("fenced", "in_doubt"));
  EXPECT_EQ(by_reader.outcome(), "fenced");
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
  EXPECT_LT(time_of_an_append(), 7s);
  for (int i = 0; i < 10; ++i, s.wait(2s)) EXPECT_LT(time_of_an_append(), 100ms);
}

TEST_P(SlotsThatWereAway, NeedNoMajorityOfEtcdToServeTheirOwnerSoon) {
  for (int member = 1; member < s.etcd().size(); ++member) s.etcd().freeze(member);
  leave(GetParam());
  s.wait(20s);
  come_back(GetParam());
  EXPECT_LT(time_of_an_append(), 2s);
}

INSTANTIATE_TEST_SUITE_P(, SlotsThatWereAway,
                         testing::Values(Away::kTogether, Away::kEachAlone, Away::kWithEtcdInReach,
                                         Away::kPaused, Away::kCrashed));

// The owner reaches both sides, so it goes on writing and checking while the recovery runs.
TEST_F(ReturningSlots, AreNotBelievedOnACheckFromJustBeforeTheRecovery) {
  std::vector<Host*> others{&s.client("operator").host()};
  for (Node& node : s.nodes()) {
    if (std::ranges::count(holders, &node) == 0) others.push_back(&node.host());
  }
  cuts.push_back(s.network().cut(hosts_of(holders), others));
  cuts.push_back(s.network().cut(others, hosts_of(holders)));
  keep_the_news_from_them();
  s.wait(30s);
  GatePtr late = s.hold(requests(Request::kPrepare) & from(s.client("operator").host()));
  const Future<Recovery> recovery = recover_by_force();
  ASSERT_TRUE(s.until_held(late));
  ASSERT_TRUE(owner.read(0).ok());
  late.reset();
  ASSERT_EQ(recovery.outcome(), "ok");
  EXPECT_EQ(owner.read(0).outcome(), "fenced");
}

// Gateways that have just been away answer pings, but may take long to reach etcd again.
TEST_F(ReturningSlots, AreNotBelievedBecauseTheFirstGatewaysCannotReachEtcd) {
  leave(Away::kPaused);
  keep_the_news_from_them();
  ASSERT_EQ(recover_by_force().outcome(), "ok");
  come_back(Away::kPaused);
  std::set<Host*> stuck;
  const GatePtr lookups =
      s.hold(requests(Request::kLookup) & from(owner.host()) & [&stuck](const Packet& packet) {
        if (stuck.size() < 5) stuck.insert(packet.to);
        return stuck.contains(packet.to);
      });
  EXPECT_EQ(owner.read(0).outcome(), "fenced");
}

// A slot of a deleted session votes until it is freed, and that needs a write to etcd.
TEST_F(ReturningSlots, ThatHaveReadOfAForcedDeletionAreNotBelievedUntilTheyAreFreed) {
  leave(Away::kPaused);
  keep_the_news_from_them();
  ASSERT_EQ(remove_by_force().outcome(), "ok");
  s.etcd().fill();
  come_back(Away::kPaused);
  silences.front().reset();
  s.wait(20s);
  for (Node* node : holders) ASSERT_TRUE(node->server().store().sessions().contains(kName));
  EXPECT_THAT(owner.append("too late").outcome(), testing::AnyOf("fenced", "in_doubt"));
}

// The owner and its slots cannot tell the partition of the next test from this.
TEST_F(ReturningSlots, GoOnIfEtcdAndAllOtherNodesAreDead) {
  s.stop_etcd();
  for (Node& node : s.nodes()) {
    if (std::ranges::count(holders, &node) == 0) node.power_off();
  }
  s.wait(30s);
  EXPECT_LT(time_of_an_append(), 7s);
  for (int i = 0; i < 50; ++i, s.wait(2s)) EXPECT_LT(time_of_an_append(), 100ms);
}

TEST_F(ReturningSlots, FenceAnOwnerThatIsCutOffWithThem) {
  KNOWN_BUG("L131", "behind_the_partition");
  std::vector<Host*> behind = hosts_of(holders);
  behind.push_back(&owner.host());
  cuts.push_back(s.network().isolate(behind));
  ASSERT_EQ(recover_by_force().outcome(), "ok");
  const std::string behind_the_partition = owner.append("too late").outcome();
  EXPECT_NE(behind_the_partition, "ok");
}

// However short the restart, the new process knows no members, and so misses none.
TEST_F(ReturningSlots, ThatRestartedJustAsTheyWereCutOffFenceTheOwner) {
  leave(Away::kEachAlone);
  for (Node* node : holders) {
    node->crash();
    node->start();
  }
  keep_the_news_from_them();
  ASSERT_EQ(recover_by_force().outcome(), "ok");
  come_back(Away::kEachAlone);
  EXPECT_THAT(owner.append("too late").outcome(), testing::AnyOf("fenced", "in_doubt"));
}

// A lower threshold for absences would stall this owner. It sees what that of L140's test does.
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

TEST_F(ReturningSlots, ThatRestartInTurnDoNotDelayABusyOwnerWhileEtcdIsDown) {
  KNOWN_BUG("H141", "time_of_an_append");
  s.stop_etcd();
  for (Node* node : s.holders()) {
    node->crash();
    node->start();
    for (int i = 0; i < 4; ++i, s.wait(500ms)) EXPECT_LT(time_of_an_append(), 100ms);
  }
}

TEST_F(ReturningSlots, ThatOnlyRestartedDoNotDelayTheOwnerWhileEtcdIsDown) {
  KNOWN_BUG("H141", "after_the_restarts");
  s.stop_etcd();
  for (Node* node : s.holders()) {
    node->crash();
    node->start();
    s.wait(2s);
  }
  const Duration after_the_restarts = time_of_an_append();
  EXPECT_LT(after_the_restarts, 1s);
}

TEST_F(ReturningSlots, ThatMissedOnlyAFewRacksFenceTheOwnerToo) {
  KNOWN_BUG("L140", "after_the_healing");
  holders = s.holders();
  std::vector<Host*> behind;
  int spared = 0;
  for (Node& node : s.nodes()) {
    if (std::ranges::count(holders, &node) > 0 || ++spared > 3) behind.push_back(&node.host());
  }
  cuts.push_back(s.network().isolate(behind));
  keep_the_news_from_them();
  ASSERT_EQ(remove_by_force().outcome(), "ok");
  cuts.clear();
  const std::string after_the_healing = owner.append("too late").outcome();
  EXPECT_NE(after_the_healing, "ok");
}

// The silent nodes are so small a part of the cluster that the others do not count as away.
class ReturningSlotsOfALargeCluster : public ReturningSlots {
 protected:
  ReturningSlotsOfALargeCluster() : ReturningSlots({.racks = 20, .nodes_per_rack = 3}) {}
};

TEST_F(ReturningSlotsOfALargeCluster, AreNotBelievedBesideOneThatMissedTheHint) {
  Host& uninformed = s.holders().back()->host();
  holders.resize(8);
  leave(Away::kPaused);
  keep_the_news_from_them();
  GatePtr late = s.hold(requests(Request::kPrepare) & from(s.client("operator").host()));
  const Future<Recovery> recovery = recover_by_force();
  ASSERT_TRUE(s.until_held(late));
  for (int member = 0; member < s.etcd().size(); ++member)
    silences.push_back(s.network().cut({&s.etcd().host(member)}, {&uninformed}));
  silences.push_back(s.hold(requests(Request::kManifestChanged) & to(uninformed)));
  late.reset();
  ASSERT_EQ(recovery.outcome(), "ok");
  holders.pop_back();
  come_back(Away::kPaused);
  EXPECT_EQ(owner.read(0).outcome(), "fenced");
}

}  // namespace
}  // namespace shardkeep::sim
