// Replacements whose publisher is cut short (R20).
#include "core/session/log/log_end.h"
#include "core/session/replacement.h"
#include "core/session/tuning.h"
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/lifetime/drafts.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

// The publisher has died, and no steward hears of what it has done.
class DeadPublisher : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    const GatePtr late = s.hold(requests(Request::kPublish));
    publish(s, draft);
    ASSERT_TRUE(s.until_held(late));
    request = *late->held().front()->request;
    draft.client().crash();
    late->drop();
    stale_copies = s.freeze_copies_of_the_manifest();
  }
  void deliver_the_request() {
    ask(s.client("relay"), s.nodes()[0], addressed(request, s.nodes()[0].id(), {}));
  }
  // Runs the call either after etcd has decided, or while the request waits in a gateway.
  void beside_the_request(const std::function<void()>& call) {
    if (GetParam()) deliver_the_request();
    call();
    stale_copies.clear();
    deliver_the_request();
    no_hints.reset();
    s.wait(5min);
  }

  Scenario s{with_extents_of(3)};
  ScriptedSession owner = old_session(s);
  ScriptedSession draft = draft_of(s, "new");
  GatePtr no_hints = s.hold(requests(Request::kManifestChanged));
  std::vector<Pending> stale_copies;
  Request request;
};

TEST_P(DeadPublisher, DoesNotUndoTheWritesAfterAResume) {
  beside_the_request([&] { ASSERT_TRUE((*s.resume("next")).append("more").ok()); });
  EXPECT_THAT((*s.open("reader")).blocks(), testing::Contains("more"));
}

TEST_P(DeadPublisher, NorIfTheOldOwnerHasRolledMeanwhile) {
  for (int i = 0; i < 8; ++i) ASSERT_TRUE(owner.write(0, "old").ok());
  ASSERT_TRUE(s.until_rolled_to(1));
  stale_copies.clear();
  beside_the_request([&] { ASSERT_TRUE((*s.resume("next")).append("more").ok()); });
  EXPECT_THAT((*s.open("reader")).blocks(), testing::Contains("more"));
}

TEST_P(DeadPublisher, MakesNoResumeNeedEtcdsMajority) {
  beside_the_request([&] {
    stale_copies.clear();
    s.wait(100ms);
    s.etcd().hold_election(2min);
    const Future<ScriptedSession> next = s.resume("next");
    ASSERT_EQ(next.outcome(), "ok");
    ASSERT_TRUE((*next).append("more").ok());
    s.wait(2min);
  });
  const std::string kept = GetParam() ? "new" : "old";
  EXPECT_THAT((*s.open("reader")).blocks(), ElementsAre(kept, kept, "more"));
  EXPECT_EQ(keys_in_etcd(s), GetParam() ? 2 : 1);  // A published draft has a link too.
}

TEST_P(DeadPublisher, DoesNotUndoADeletion) {
  beside_the_request([&] { ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok()); });
  EXPECT_EQ(seen(s), "not_found");
}

TEST_P(DeadPublisher, DoesNotReplaceALaterSessionOfTheName) {
  beside_the_request([&] { ASSERT_TRUE(publish(s, draft_of(s, "later")).ok()); });
  EXPECT_EQ(seen(s), "later");
}

INSTANTIATE_TEST_SUITE_P(Replacement, DeadPublisher, testing::Bool(),
                         [](const auto& info) { return info.param ? "decided" : "waiting"; });

// The request arrives after a resume, and nobody gets to withdraw the heir.
class ResumedTarget : public DeadPublisher {
 protected:
  void SetUp() override {
    DeadPublisher::SetUp();
    stale_copies.clear();
    ASSERT_TRUE((*s.resume("next")).append("more").ok());
    deliver_the_request();
    ASSERT_NE(s.manifest(kName)->heir(), 0);
  }
};

TEST_F(ResumedTarget, IsSparedEvenIfItsEndIsLost) {
  const uint64_t id = s.manifest(kName)->id();
  std::vector<Node*> holders = s.holders();
  holders.resize(8);
  power_cycle(holders);
  no_hints.reset();
  s.wait(10s);
  EXPECT_EQ(seen(s), "lost");
  const ScriptedSession rest = *ScriptedSession::open(s.client("b"), kName, {.salvage = true});
  EXPECT_EQ(rest.handle().log().manifest().id(), id);
}

// It has not rolled since, so its manifest does not show the resume.
using LatelyResumedTarget = DeadPublisher;

TEST_F(LatelyResumedTarget, IsSparedWhileTheSlotsThatRememberTheResumeAreSilent) {
  stale_copies.clear();
  ASSERT_TRUE(s.resume("next").ok());
  deliver_the_request();
  const uint64_t id = s.manifest(kName)->id();
  std::vector<Node*> holders = s.holders();
  for (size_t slot = 8; slot < holders.size(); ++slot) holders[slot]->crash();
  holders.resize(8);
  power_cycle(holders);
  s.wait(10s);
  seen(s);
  EXPECT_EQ(s.manifest(kName).value_or(wire::Manifest()).id(), id);
}

TEST_F(ResumedTarget, LeavesItsNameFreeWhenItExpires) {
  const GatePtr no_withdrawal = s.hold(requests(Request::kPublish));
  no_hints.reset();
  ASSERT_TRUE((*s.resume("last")).set_ttl(5s).ok());
  s.wait(2min);
  EXPECT_EQ(seen(s), "not_found");
}

TEST_F(ResumedTarget, LeavesItsNameFreeWhenADeletionHasNotSeenTheHeir) {
  Future<LogEnd> end(s.world());
  const Pending deletion = find_log_end(s.client("b").context(), owner.handle().log().view(),
                                        log_end::Delete{}, end.callback());
  ASSERT_EQ(end.outcome(), "not_found");
  EXPECT_EQ(seen(s), "not_found");
  no_hints.reset();
  s.wait(3min);
  EXPECT_EQ(keys_in_etcd(s), 0);
}

TEST_F(ResumedTarget, CanBeResumedInTheMiddleOfARollThatEtcdCannotRecord) {
  ScriptedSession last = *s.resume("last");
  const GatePtr seal = s.hold(requests(Request::kSeal));
  for (int i = 0; i < 4; ++i) ASSERT_TRUE(last.write(0, "old").ok());
  ASSERT_TRUE(s.until_held(seal));
  s.etcd().fill();
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("old", "old", "more"));
}

// As release 0.3.0 names it.
class HeirWithoutATenure : public DeadPublisher {
 protected:
  void SetUp() override {
    DeadPublisher::SetUp();
    request.mutable_publish()->clear_target();
  }
};

TEST_F(HeirWithoutATenure, UndoesNoResumeThroughAMemberOfEtcdThatIsBehind) {
  deliver_the_request();
  ASSERT_TRUE((*s.resume("next")).append("more").ok());
  stale_copies.clear();
  no_hints.reset();
  s.wait(5min);
  EXPECT_THAT((*s.open("reader")).blocks(), ElementsAre("old", "old", "more"));
  EXPECT_EQ(keys_in_etcd(s), 1);
}

TEST_F(HeirWithoutATenure, GetsNoNameWhenTheResumedSessionExpiresLater) {
  deliver_the_request();
  ASSERT_TRUE((*s.resume("next")).set_ttl(3min).ok());
  stale_copies.clear();
  no_hints.reset();
  s.wait(10min);
  EXPECT_EQ(seen(s), "not_found");
}

TEST_F(HeirWithoutATenure, UndoesNoResumeWhileEtcdIsFull) {
  stale_copies.clear();
  deliver_the_request();
  s.wait(100ms);
  s.etcd().fill();
  const Future<ScriptedSession> next = s.resume("next");
  ASSERT_EQ(next.outcome(), "ok");
  ASSERT_TRUE((*next).append("more").ok());
  s.etcd().make_room();
  no_hints.reset();
  s.wait(5min);
  EXPECT_THAT((*s.open("reader")).blocks(), ElementsAre("new", "new", "more"));
}

// Such a publisher deletes the old session whatever its tenure, and then reports success.
TEST_F(HeirWithoutATenure, StaysWhileItsPublisherLives) {
  stale_copies.clear();
  no_hints.reset();
  const ScriptedSession last_owner = *s.resume("next");
  request = publication_of(draft_of(s, "live").handle().log().manifest());
  request.mutable_publish()->set_replaces(true);
  s.wait(kDraftTouchPeriod + 1s);  // A real publication begins with a touch.
  deliver_the_request();
  s.wait(3min);
  Future<LogEnd> end(s.world());
  const Pending deletion =
      find_log_end(s.client("live").context(), last_owner.handle().log().view(), log_end::Delete{},
                   end.callback());
  ASSERT_EQ(end.outcome(), "not_found");
  EXPECT_EQ(seen(s), "live");
}

TEST_F(HeirWithoutATenure, OutlastsALongPauseOfItsPublisher) {
  KNOWN_BUG("L832", "not_found");
  stale_copies.clear();
  no_hints.reset();
  const ScriptedSession last_owner = *s.resume("next");
  deliver_the_request();
  s.wait(3min);
  Future<LogEnd> end(s.world());
  const Pending deletion =
      find_log_end(s.client("woken").context(), last_owner.handle().log().view(), log_end::Delete{},
                   end.callback());
  ASSERT_FALSE(end.ok());
  EXPECT_EQ(seen(s), "new");
}

// etcd stops taking writes once the old session's mark is closed.
class WithoutItsLastStep : public testing::TestWithParam<bool> {};

TEST_P(WithoutItsLastStep, CanBeResumedAndKeepsThoseWrites) {
  const bool is_full = GetParam();
  Scenario s;
  old_session(s);
  const ScriptedSession draft = draft_of(s, "new");
  GatePtr last_step = s.hold(requests(Request::kRemove));
  publish(s, draft);
  ASSERT_TRUE(s.until_held(last_step));
  is_full ? s.etcd().fill() : s.etcd().hold_election(3min);
  last_step.reset();
  const Future<ScriptedSession> next = s.resume("next");
  ASSERT_EQ(next.outcome(), "ok");
  ASSERT_TRUE((*next).append("more").ok());
  draft.client().crash();
  s.wait(2min);
  EXPECT_THAT((*s.open("reader")).blocks(), ElementsAre("new", "new", "more"));
  if (is_full) s.etcd().make_room();
  s.wait(5min);
  EXPECT_THAT((*s.open("reader")).blocks(), ElementsAre("new", "new", "more"));
  EXPECT_EQ(keys_in_etcd(s), 2);
}

INSTANTIATE_TEST_SUITE_P(Replacement, WithoutItsLastStep, testing::Bool(),
                         [](const auto& info) { return info.param ? "full" : "no_majority"; });

TEST_F(ResumedTarget, IsSparedByARollbackToASnapshotThatHasTheHeir) {
  const Revision snapshot = s.etcd().keys().revision();
  no_hints.reset();
  go_through_a_rollback(s, snapshot);
  EXPECT_THAT((*s.open("reader")).blocks(), ElementsAre("old", "old", "more"));
}

TEST(Replacement, IsNotStarvedByResumesWithoutAPause) {
  Scenario s;
  old_session(s);
  const ScriptedSession draft = draft_of(s, "new");
  std::function<void()> resume = [&] {
    s.client("b").resume(kName, kScriptTimeout, [&](const auto&) { resume(); });
  };
  resume();
  EXPECT_EQ(publish(s, draft).outcome(), "ok");
  s.client("b").crash();
  EXPECT_EQ(seen(s), "new");
}

TEST(Replacement, KeepsADraftThatIsLostForNowDuringAResume) {
  Scenario s;
  old_session(s);
  ScriptedSession draft = draft_of(s, "new", {.critical_first = 0, .critical_last = 0});
  GatePtr lost = s.hold(requests(Request::kPublish));
  ASSERT_EQ(publish(s, draft).outcome(), "in_doubt");
  lost->drop();
  lost.reset();
  std::vector<Node*> down = holders_of(s, draft.handle().log().manifest().extents(0));
  down.resize(3);
  for (Node* node : down) node->crash();
  ASSERT_TRUE(s.resume("b").ok());
  for (Node* node : down) node->start();
  s.wait(2s);
  EXPECT_EQ(publish(s, draft).outcome(), "ok");
}

TEST(Replacement, HasTakenEffectOnceADiscardCallsTheDraftPublished) {
  Scenario s;
  ScriptedSession owner = old_session(s);
  const ScriptedSession draft = draft_of(s, "new");
  const GatePtr no_hints = s.hold(requests(Request::kManifestChanged));
  GatePtr lost = s.hold(replies(Request::kPublish));
  const Future<Ok> published = publish(s, draft);
  ASSERT_TRUE(s.until_held(lost));
  draft.handle().cancel({0, draft.handle().next_call()});
  ASSERT_EQ(published.outcome(), "in_doubt");
  lost.reset();
  ASSERT_EQ(discard(s, draft).outcome(), "invalid");
  EXPECT_FALSE(owner.append("more").ok());
  EXPECT_EQ(seen(s), "new");
}

TEST(Replacement, ThatWasDiscardedMakesNoResumeNeedEtcd) {
  Scenario s;
  old_session(s);
  const ScriptedSession draft = draft_of(s, "new");
  GatePtr lost = s.hold(requests(Request::kPublish));
  ASSERT_EQ(publish(s, draft).outcome(), "in_doubt");
  lost->drop();
  lost.reset();
  ASSERT_TRUE(discard(s, draft).ok());
  s.etcd().hold_election(5min);
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("old", "old"));
}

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
  const Pending deletion = find_log_end(s.client("woken").context(), with_the_heir,
                                        log_end::Delete{.for_the_heir = true}, end.callback());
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
  // A gateway would refuse the removal too, but not one of 0.3.0.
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
  const Future<Ok> deleted(s.world());
  const ForTheHeir how{.on_spared = [done = deleted.callback()](const Spared&) {
    done(Error{ErrorCode::kExists, "it was spared"});
  }};
  const Pending deletion =
      delete_for_the_heir(s.client("slow").context(), view, how, deleted.callback());
  EXPECT_EQ(deleted.outcome(), "exists");
  EXPECT_EQ(s.world().count("delete.without_a_mark"), 0);
}

}  // namespace
}  // namespace shardkeep::sim
