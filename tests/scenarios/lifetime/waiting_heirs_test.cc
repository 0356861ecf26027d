// Replacements that wait for the nodes of the old session, or for those of its heir (R20).
#include "core/session/log/log_end.h"
#include "core/session/replacement.h"
#include "tests/scenarios/lifetime/drafts.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

class SilentTarget : public testing::Test {
 protected:
  void SetUp() override {
    for (Node* node : holders) node->crash();
    s.wait(30s);
    draft = draft_of(s, "new");
  }
  void publish_in_doubt() {
    const Future<Ok> published(s.world());
    draft->handle().publish({.kind = Change::Kind::kNothing}, /*replaces=*/true, 2s,
                            published.callback());
    ASSERT_EQ(published.outcome(), "in_doubt");
    draft->close();
  }

  Scenario s{{.nodes_per_rack = 3}};
  ScriptedSession owner = old_session(s);
  std::vector<Node*> holders = s.holders();
  std::optional<ScriptedSession> draft;
};

TEST_F(SilentTarget, CanBeSalvagedUntilItsNodesReturnAndIsThenReplaced) {
  publish_in_doubt();
  EXPECT_EQ(ScriptedSession::open(s.client("b"), kName, {.salvage = true}).outcome(), "ok");
  for (Node* node : holders) node->start();
  s.wait(1min);
  EXPECT_EQ(seen(s), "new");
}

TEST_F(SilentTarget, IsReplacedByAnHeirWhoseTimeToLiveBeginsOnlyThen) {
  ASSERT_TRUE(draft->set_ttl(40s).ok());
  publish_in_doubt();
  s.wait(5min);
  for (Node* node : holders) node->start();
  const uint64_t old = owner.handle().log().manifest().id();
  ASSERT_TRUE(s.world().run_until(
      [&] { return s.manifest(kName).value_or(wire::Manifest()).id() != old; }));
  s.wait(25s);
  EXPECT_EQ(seen(s), "new");
  s.wait(2min);
  EXPECT_EQ(seen(s), "not_found");
}

TEST_F(SilentTarget, StaysIfItsHeirIsLostMeanwhile) {
  std::vector<Node*> nodes = holders_of(s, draft->handle().log().manifest().extents(0));
  nodes.resize(8);
  publish_in_doubt();
  power_cycle(nodes);
  for (Node* node : holders) node->start();
  s.wait(5min);
  EXPECT_EQ(seen(s), "old");
  EXPECT_EQ(keys_in_etcd(s), 1);
}

TEST_F(SilentTarget, StaysIfItsHeirLosesBlocksMeanwhile) {
  draft = draft_of(s, "bulk", {.critical_first = 0, .critical_last = 0});
  std::vector<Node*> nodes = holders_of(s, draft->handle().log().manifest().extents(0));
  nodes.resize(3);
  publish_in_doubt();
  power_cycle(nodes);
  for (Node* node : holders) node->start();
  s.wait(5min);
  EXPECT_EQ(seen(s), "old");
}

TEST_F(SilentTarget, StaysIfARollbackBringsItsLostHeirBack) {
  std::vector<Node*> nodes = holders_of(s, draft->handle().log().manifest().extents(0));
  nodes.resize(8);
  publish_in_doubt();
  const Revision snapshot = s.etcd().keys().revision();
  power_cycle(nodes);
  for (Node* node : holders) node->start();
  s.wait(5min);
  ASSERT_EQ(seen(s), "old");
  EXPECT_THAT(listed_in(go_through_a_rollback(s, snapshot)),
              testing::Not(testing::Contains(kName)));
  const std::string after_the_rollback = seen(s);
  EXPECT_EQ(after_the_rollback, "old");
}

TEST_F(SilentTarget, IsNotResumedThroughAMemberOfEtcdThatLacksTheDecision) {
  const GatePtr no_hints = s.hold(requests(Request::kManifestChanged));
  std::vector<Pending> stale_copies = s.freeze_copies_of_the_manifest();
  publish_in_doubt();
  GatePtr slow_steward = s.hold(requests(Request::kPromise) & ~from(s.client("next").host()));
  for (Node* node : holders) node->start();
  s.wait(2s);
  ASSERT_TRUE((*s.resume("next")).append("more").ok());
  stale_copies.clear();
  slow_steward.reset();
  s.wait(5min);
  EXPECT_THAT((*s.open("reader")).blocks(), testing::Contains("more"));
}

// The old session's nodes are back, and three of the heir's are off.
class SilentHeir : public SilentTarget {
 protected:
  void SetUp() override {
    SilentTarget::SetUp();
    ASSERT_TRUE(discard(s, *draft).ok());
    draft = draft_of(s, "bulk", {.critical_first = 0, .critical_last = 0});
    off = heirs = holders_of(s, draft->handle().log().manifest().extents(0));
    off.resize(3);
    publish_in_doubt();
    for (Node* node : off) node->crash();
    for (Node* node : holders) node->start();
    s.wait(2s);
  }
  void bring_them_back() {
    for (Node* node : off) node->start();
    s.wait(5min);
  }

  std::vector<Node*> heirs;  // The holders of its first extent.
  std::vector<Node*> off;
};

TEST_F(SilentHeir, HoldsUpNoResume) {
  const Future<ScriptedSession> next = s.resume("next");
  ASSERT_EQ(next.outcome(), "ok");
  ASSERT_TRUE((*next).append("more").ok());
  bring_them_back();
  EXPECT_THAT((*s.open("reader")).blocks(), ElementsAre("old", "old", "more"));
}

TEST_F(SilentHeir, HoldsUpNoReaderAndGetsTheNameOnceItCanBeRead) {
  s.wait(2min);
  EXPECT_EQ(seen(s), "old");
  bring_them_back();
  EXPECT_EQ(seen(s), "bulk");
}

TEST_F(SilentHeir, HoldsUpNoDeletion) {
  EXPECT_EQ(ScriptedSession::remove(s.client("b"), kName).outcome(), "ok");
  bring_them_back();
  EXPECT_EQ(keys_in_etcd(s), 0);
}

TEST_F(SilentHeir, HoldsUpNoOtherReplacement) {
  EXPECT_EQ(publish(s, draft_of(s, "later")).outcome(), "ok");
  bring_them_back();
  EXPECT_EQ(seen(s), "later");
}

TEST_F(SilentHeir, LeavesTheOldSessionToItsOwnerIfItsNodesReturnEmpty) {
  s.wait(2min);
  power_cycle(off);
  s.wait(5min);
  EXPECT_EQ(keys_in_etcd(s), 1);
  EXPECT_EQ(owner.append("more").outcome(), "ok");
  EXPECT_THAT((*s.open("reader")).blocks(), ElementsAre("old", "old", "more"));
}

// As when its publisher has checked it in time, and was then paused.
TEST_F(SilentHeir, ClosesNoMarkOnceItIsWithdrawn) {
  wire::SessionView with_the_heir = owner.handle().log().view();
  *with_the_heir.mutable_manifest() = *s.manifest(kName);
  power_cycle(off);
  s.wait(5min);
  const Future<LogEnd> end(s.world());
  const Pending deletion =
      find_log_end(s.client("woken").context(), with_the_heir,
                   log_end::Delete{.for_the_heir_of = with_the_heir.manifest().heir_of_tenure()},
                   end.callback());
  ASSERT_TRUE(end.ok());
  EXPECT_EQ(seen(s), "old");
}

TEST_F(SilentHeir, ReplacesNothingAfterARollbackIfItHasLostBlocks) {
  const Revision snapshot = s.etcd().keys().revision();
  power_cycle(off);
  EXPECT_THAT(listed_in(go_through_a_rollback(s, snapshot)),
              testing::Not(testing::Contains(kName)));
  EXPECT_EQ(seen(s), "old");
}

TEST_F(SilentHeir, GetsTheNameAfterARollbackIfItIsWhole) {
  go_through_a_rollback(s, s.etcd().keys().revision());
  EXPECT_EQ(seen(s), "bulk");
}

TEST_F(SilentHeir, OfALostSessionIsNotRemovedAsLost) {
  for (size_t slot = off.size(); slot < heirs.size(); ++slot) heirs[slot]->crash();
  off = heirs;
  power_cycle(holders);
  const Future<LostSessions> lost(s.world());
  const Pending removal =
      delete_lost_sessions(s.client("b").context(), "", kScriptTimeout, lost.callback(), nullptr);
  EXPECT_THAT((*lost).removed, testing::IsEmpty());
  bring_them_back();
  EXPECT_EQ(seen(s), "bulk");
}

// The old session keeps its fragments, and loses its votes. Repair has seen it with an end, so it
// is kept from cancelling the heir before a reader has come.
TEST_F(SilentHeir, ThatLosesABlockReplacesNoSessionThatCanBeRecovered) {
  GatePtr no_withdrawal = s.hold(requests(Request::kPublish));
  for (Node* node : holders) restart_without_witness(*node);
  for (Node* node : off) node->power_off();
  for (Node* node : off) node->power_on();
  s.wait(1s);
  EXPECT_EQ(seen(s), "lost");
  no_withdrawal.reset();
  const Future<Recovery> recovered(s.world());
  s.client("operator").recover(kName, {}, kScriptTimeout, recovered.callback());
  ASSERT_TRUE(recovered.ok());
  s.wait(5min);
  EXPECT_EQ(seen(s), "old");
}

// The snapshot is from before the replacement took effect, which one node has missed.
TEST_F(SilentHeir, KeepsTheNameAfterARollbackIfItHasLostBlocksSinceItGotIt) {
  const Revision snapshot = s.etcd().keys().revision();
  holders[0]->crash();
  bring_them_back();
  ASSERT_TRUE((*s.resume("next")).append("more", kCritical).ok());
  s.wait(1min);
  for (Node* node : heirs) node->crash();
  power_cycle(off);
  go_through_a_rollback(s, snapshot);
  EXPECT_THAT((*s.open("reader")).blocks(), testing::Contains("more"));
}

TEST_F(SilentTarget, AwaitsNodesThatMissARollbackAlthoughItHasAnHeir) {
  publish_in_doubt();
  const Revision snapshot = s.etcd().keys().revision();
  for (Node& node : s.nodes()) node.crash();
  power_cycle({holders.begin() + 2, holders.end()});
  s.wait(1min);
  roll_etcd_back(s, snapshot);
  start_all_that_are_down(s);
  s.wait(5s);
  EXPECT_TRUE((*accept_rollback(s)).lack_parts.contains(kName));
}

// The heir is on other nodes, so it outlives the old session's end.
class LapsedHeirElsewhere : public SilentTarget {
 protected:
  void SetUp() override {
    SilentTarget::SetUp();
    for (Node* node : holders) node->start();
    s.wait(2s);
    ASSERT_TRUE(s.resume("next").ok());
    Request late = publication_of(draft->handle().log().manifest());
    late.mutable_publish()->set_replaces(true);
    late.mutable_publish()->mutable_target()->set_session_id(id);
    ask(s.client("relay"), s.nodes()[0], addressed(late, s.nodes()[0].id(), {}));
    ASSERT_NE(s.manifest(kName)->heir(), 0);
    holders = s.holders();
  }
  bool outlasts_the_loss_of_its_end() {
    holders.resize(8);
    power_cycle(holders);
    s.wait(10s);
    return seen(s).starts_with("lost") && s.manifest(kName).value_or(wire::Manifest()).id() == id;
  }

  const uint64_t id = owner.handle().log().manifest().id();
};

TEST_F(LapsedHeirElsewhere, ReplacesNoSessionWhoseEndIsLost) {
  EXPECT_TRUE(outlasts_the_loss_of_its_end());
  EXPECT_EQ(s.world().count("delete.without_a_mark"), 0);
}

TEST_F(LapsedHeirElsewhere, NorWhileTheSlotsThatRememberTheResumeAreSilent) {
  for (size_t slot = 8; slot < holders.size(); ++slot) holders[slot]->crash();
  EXPECT_TRUE(outlasts_the_loss_of_its_end());
}

// Its caller may have found the heir due before the resume.
TEST_F(LapsedHeirElsewhere, NorDoesADeletionThatWasBegunForIt) {
  const Future<wire::SessionView> found(s.world());
  const Pending lookup =
      s.client("slow").context().catalog_client.lookup(kName, Freshness::kLogged, found.callback());
  const wire::SessionView view = *found;
  ASSERT_TRUE(outlasts_the_loss_of_its_end());
  const GatePtr ends = s.hold(requests(Request::kEnd) & from(s.client("slow").host()));
  const Future<Ok> deleted(s.world());
  const ForTheHeir how{.on_spared = [done = deleted.callback()](const Spared&) {
    done(Error{ErrorCode::kExists, "it was spared"});
  }};
  const Pending deletion =
      delete_for_the_heir(s.client("slow").context(), view, how, deleted.callback());
  ASSERT_TRUE(s.world().run_until([&] { return deleted.is_ready() || !ends->held().empty(); }));
  ASSERT_THAT(ends->held(), testing::IsEmpty());
  EXPECT_EQ(deleted.outcome(), "exists");
  EXPECT_EQ(s.world().count("delete.without_a_mark"), 0);
}

}  // namespace
}  // namespace shardkeep::sim
