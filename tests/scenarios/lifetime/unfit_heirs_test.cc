// No session that is intact, or is on disks, is given up for an heir that has lost a block
// (R20).
#include "core/session/log/log_end.h"
#include "core/session/replacement.h"
#include "tests/scenarios/lifetime/drafts.h"
#include "tests/scenarios/procedures.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

// The two sessions share no node, and all nodes have disks.
class TwoOnDisks : public testing::Test {
 protected:
  void SetUp() override {
    for (Node* node : holders) node->crash();
    s.wait(10s);
    draft = draft_of(s, "new", {.critical_first = 0, .critical_last = 0});
    fragile = holders_of(s, draft->handle().log().manifest().extents(0));
    fragile.resize(3);
  }

  void start_the_old_nodes() {
    for (Node* node : holders) node->start();
    s.wait(5s);
  }
  void blank_the_drafts_disks() {
    for (Node* node : fragile) node->power_off();
    for (Node* node : fragile) node->drive().set_image({});
    for (Node* node : fragile) node->power_on();
  }
  wire::SessionView latest_view() {
    const Future<wire::SessionView> found(s.world());
    const Pending lookup =
        s.client("b").context().catalog_client.lookup(kName, Freshness::kLogged, found.callback());
    return *found;
  }

  Scenario s{{.nodes_per_rack = 2, .disk_bytes = 64 * kMiB}};
  ScriptedSession owner = old_session(s);
  std::vector<Node*> holders = s.holders();
  std::optional<ScriptedSession> draft;
  std::vector<Node*> fragile;  // More of the draft's nodes than a bulk block can spare.
};

// The replacement has ended in doubt. The old session's machines are back from a power cut, and no
// node has got to settle it.
class RebootedTarget : public TwoOnDisks {
 protected:
  void SetUp() override {
    TwoOnDisks::SetUp();
    for (Node* node : holders) node->power_off();
    ASSERT_EQ(publish(s, *draft).outcome(), "in_doubt");
    ASSERT_NE(s.manifest(kName)->heir(), 0);
  }
  void reboot() {
    for (Node& node : s.nodes()) {
      idle_nodes.push_back(s.hold(from(node.host()) & (requests(Request::kEnd) | closed_marks())));
    }
    for (Node* node : holders) node->power_on();
    s.wait(10s);
    ASSERT_EQ(s.manifest(kName)->recoveries(), 0);
  }
  std::string seen_in_the_end() {
    idle_nodes.clear();
    s.wait(3min);
    return seen(s);
  }

  std::vector<GatePtr> idle_nodes;
};

class RebootedTargetOfALostHeir : public RebootedTarget {
 protected:
  void SetUp() override {
    RebootedTarget::SetUp();
    blank_the_drafts_disks();
    reboot();
  }
};

TEST_F(RebootedTargetOfALostHeir, IsWhatAResumeGets) {
  EXPECT_THAT((*s.resume("next")).blocks(), ElementsAre("old", "old"));
  EXPECT_EQ(seen_in_the_end(), "old");
}

TEST_F(RebootedTargetOfALostHeir, IsWhatAReaderGets) {
  EXPECT_EQ(seen(s), "old");
  EXPECT_EQ(seen_in_the_end(), "old");
}

TEST_F(RebootedTargetOfALostHeir, OutlastsARecovery) {
  EXPECT_TRUE(recover(s).ok());
  EXPECT_EQ(seen_in_the_end(), "old");
}

TEST_F(RebootedTargetOfALostHeir, OutlastsADiscard) {
  EXPECT_EQ(discard(s, *draft).outcome(), "ok");
  EXPECT_EQ(seen_in_the_end(), "old");
}

TEST_F(RebootedTargetOfALostHeir, OutlastsAnotherTryOfItsPublisher) {
  EXPECT_FALSE(publish(s, *draft).ok());
  EXPECT_EQ(seen_in_the_end(), "old");
}

TEST_F(RebootedTargetOfALostHeir, OutlastsTheStepsOfRepair) {
  const Future<Ok> settled(s.world());
  const Pending settling =
      settle_replacement(s.client("b").context(), *s.manifest(kName), settled.callback());
  EXPECT_EQ(settled.outcome(), "ok");
  EXPECT_EQ(s.manifest(kName).value().heir(), 0);
  EXPECT_EQ(seen_in_the_end(), "old");
}

TEST_F(RebootedTargetOfALostHeir, OutlastsARollback) {
  idle_nodes.clear();
  go_through_a_rollback(s, s.etcd().keys().revision());
  EXPECT_EQ(seen_in_the_end(), "old");
}

TEST_F(RebootedTarget, HasTheNameUntilItsHeirCanBeRead) {
  for (Node* node : fragile) node->power_off();
  reboot();
  EXPECT_EQ(seen(s), "old");
  EXPECT_EQ(seen_in_the_end(), "old");
  for (Node* node : fragile) node->power_on();
  EXPECT_EQ(seen_in_the_end(), "new");
}

TEST_F(RebootedTarget, IsReplacedByAnHeirThatIsWhole) {
  reboot();
  EXPECT_EQ(seen(s), "new");
}

// Those that are back leave no majority, and are too few for a cold quorum.
TEST_F(RebootedTarget, IsAwaitedWhileSomeOfItsDisksAreMissing) {
  blank_the_drafts_disks();
  const std::vector<Node*> late(holders.begin() + 9, holders.end());
  holders.resize(9);
  reboot();
  EXPECT_EQ(s.resume("next").outcome(), "lost_for_now");
  EXPECT_EQ(seen_in_the_end(), "lost_for_now");
  for (Node* node : late) node->power_on();
  EXPECT_EQ(seen_in_the_end(), "old");
}

// Without disks, and so with a recovery that cannot tell whether it has found all writes.
TEST(RecoveredHeir, ReplacesNoSessionThatIsIntact) {
  Scenario s{{.nodes_per_rack = 2}};
  old_session(s);
  const std::vector<Node*> holders = s.holders();
  for (Node* node : holders) node->crash();
  s.wait(10s);
  ScriptedSession draft = draft_of(s, "new", {.critical_first = 0, .critical_last = 0});
  const wire::Manifest heir = draft.handle().log().manifest();
  ASSERT_EQ(publish(s, draft).outcome(), "in_doubt");
  draft.close();
  std::vector<Node*> voters = holders_of(s, heir.extents(0));
  std::vector<Node*> rebooted(voters.end() - 4, voters.end());
  voters.resize(voters.size() - 4);
  power_cycle(rebooted);
  for (size_t i = 0; i < 6; ++i) restart_without_witness(*voters[i]);
  s.wait(5s);
  const Future<Recovery> recovery(s.world());
  s.client("operator").recover(heir.name(), {}, kScriptTimeout, recovery.callback());
  ASSERT_TRUE(recovery.ok());
  ASSERT_FALSE(s.manifest(heir.name())->recoveries_were_exact());
  for (Node* node : holders) node->start();
  s.wait(3min);
  EXPECT_EQ(seen(s), "old");
}

TEST(RecoveredHeir, NorDoesItsPublisherIfThatWasPaused) {
  Scenario s{{.nodes_per_rack = 2}};
  old_session(s);
  const std::vector<Node*> holders = s.holders();
  for (Node* node : holders) node->crash();
  s.wait(10s);
  const ScriptedSession draft = draft_of(s, "new");
  const wire::Manifest heir = draft.handle().log().manifest();
  for (Node* node : holders) node->start();
  s.wait(5s);
  GatePtr paused = s.hold(requests(Request::kPublish));
  const Future<Ok> published = publish(s, draft);
  ASSERT_TRUE(s.until_held(paused));
  power_cycle(holders_of(s, heir.extents(0)));
  s.wait(5s);
  const Future<Recovery> recovery(s.world());
  s.client("operator").recover(heir.name(), {}, kScriptTimeout, recovery.callback());
  ASSERT_TRUE(recovery.ok());
  ASSERT_FALSE(published.is_ready());
  paused.reset();
  EXPECT_FALSE(published.ok());
  s.wait(3min);
  EXPECT_EQ(seen(s), "old");
}

// The draft loses a block while the call runs, after its first check.
class SlowPublisher : public TwoOnDisks {
 protected:
  void SetUp() override {
    TwoOnDisks::SetUp();
    start_the_old_nodes();
  }
  std::string seen_after_a_delay_of(const Match& step, const std::function<void()>& meanwhile) {
    GatePtr late = s.hold(step & from(draft->host()));
    const Future<Ok> published = publish(s, *draft);
    EXPECT_TRUE(s.until_held(late));
    blank_the_drafts_disks();
    meanwhile();
    late.reset();
    EXPECT_FALSE(published.ok());
    s.wait(3min);
    EXPECT_EQ(keys_in_etcd(s), 1);
    return seen(s);
  }
};

TEST_F(SlowPublisher, ChecksItsDraftAgainOnceThatIsTheHeir) {
  EXPECT_EQ(seen_after_a_delay_of(requests(Request::kPublish), [&] { s.wait(1s); }), "old");
}

TEST_F(SlowPublisher, DoesNotRenewAnHeirThatWasCancelledAsUnfit) {
  const auto until_cancelled = [&] {
    ASSERT_TRUE(s.world().run_until([&] { return s.manifest(kName)->heir() == 0; }));
  };
  EXPECT_EQ(seen_after_a_delay_of(requests(Request::kPromise), until_cancelled), "old");
}

// Without etcd no verdict on the silent nodes ends the call, and nobody cancels the heir.
TEST_F(SlowPublisher, DoesNotCloseTheMarkLongAfterItsLastCheck) {
  const GatePtr no_hints = s.hold(requests(Request::kManifestChanged));
  const auto without_etcd = [&] {
    s.stop_etcd();
    s.wait(8s);
    s.thaw_etcd();
  };
  EXPECT_EQ(seen_after_a_delay_of(requests(Request::kPromise), without_etcd), "old");
}

// Each check takes far longer than a resume waits for a renewal.
TEST(SlowlyCheckedHeir, IsNotStarvedByResumesWithoutAPause) {
  Scenario s;
  old_session(s);
  const ScriptedSession draft = draft_of(s, "new");
  std::function<void()> resume = [&] {
    s.client("b").resume(kName, kScriptTimeout, [&](const auto&) { resume(); });
  };
  resume();
  const GatePtr checks = s.hold(requests(Request::kList) & [](const Packet& packet) {
    return packet.request->list().verify();
  });
  // So the heir has lapsed when it is named, and a resume is waiting when it is renewed.
  const GatePtr namings = s.hold(requests(Request::kPublish));
  const Future<Ok> published = publish(s, draft);
  int slow_rounds = 0;
  while (!published.is_ready()) {
    s.wait(20ms);
    if (!namings->held().empty()) {
      s.wait(10ms);
      namings->release();
    }
    if (checks->held().empty()) continue;
    ++slow_rounds;
    s.wait(100ms);
    checks->release();
  }
  EXPECT_EQ(published.outcome(), "ok");
  EXPECT_LE(slow_rounds, 5);  // Without a resume there are two.
  s.client("b").crash();
}

// The heir was named late, for a tenure that had ended. Nobody gets to withdraw it.
class LapsedHeirOnDisks : public TwoOnDisks {
 protected:
  void SetUp() override {
    TwoOnDisks::SetUp();
    start_the_old_nodes();
    ASSERT_TRUE(s.resume("next").ok());
    Request late = publication_of(draft->handle().log().manifest());
    late.mutable_publish()->set_replaces(true);
    late.mutable_publish()->mutable_target()->set_session_id(s.manifest(kName)->id());
    ask(s.client("relay"), s.nodes()[0], addressed(late, s.nodes()[0].id(), {}));
    no_withdrawal = s.hold(requests(Request::kPublish));
    ASSERT_NE(s.manifest(kName)->heir(), 0);
  }

  GatePtr no_withdrawal;
};

TEST_F(LapsedHeirOnDisks, GetsNoNameFromAResumeThatFindsADeletionAfterAPowerCut) {
  GatePtr no_removal = s.hold(requests(Request::kRemove) & ~from(s.client("b").host()));
  const Future<LogEnd> end(s.world());
  Pending deletion =
      find_log_end(s.client("evictor").context(), latest_view(), log_end::Delete{}, end.callback());
  ASSERT_TRUE(s.until_held(no_removal));
  deletion = nullptr;
  power_cycle(s.holders());
  s.wait(5s);
  std::ignore = s.resume("b").wait();
  no_removal.reset();
  const std::string left = seen(s);
  EXPECT_EQ(left, "not_found");
}

TEST(LapsedHeir, GetsNoNameFromTheEvictionOfALostSession) {
  Scenario s({.racks = 14});
  ScriptedSession owner = s.create("old", {.evictable = true});
  const ScriptedSession draft = draft_of(s, "new");
  while (owner.append(std::string(20'000, 'x'), kCritical).ok()) continue;
  ASSERT_TRUE(s.resume("next").ok());
  Request late = publication_of(draft.handle().log().manifest());
  late.mutable_publish()->set_replaces(true);
  late.mutable_publish()->mutable_target()->set_session_id(s.manifest(kName)->id());
  ask(s.client("relay"), s.nodes()[0], addressed(late, s.nodes()[0].id(), {}));
  GatePtr no_withdrawal = s.hold(requests(Request::kPublish));
  ASSERT_NE(s.manifest(kName)->heir(), 0);
  std::vector<Node*> voters = s.holders();
  voters.resize(8);
  for (Node* node : voters) restart_without_witness(*node);
  const auto ask_for_room = [&] {
    for (int i = 0; i < 10; ++i) {
      s.wait(30s);
      const auto other = ScriptedSession::create(s.client("b"), "another" + std::to_string(i));
      if (other.ok()) std::ignore = (*other).append(std::string(100'000, 'x')).wait();
    }
  };
  ask_for_room();
  no_withdrawal.reset();
  ask_for_room();
  const std::string left = seen(s);
  EXPECT_EQ(left, "not_found");
}

}  // namespace
}  // namespace shardkeep::sim
