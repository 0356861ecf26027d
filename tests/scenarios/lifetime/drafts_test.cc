// Sessions that appear whole or not at all, in place of another or under a free name (R20).
#include "tests/scenarios/lifetime/drafts.h"

#include "core/store/storage.h"
#include "sim/world/random.h"
#include "tests/scenarios/rollback.h"
#include "wire/draft.h"

namespace shardkeep::sim {
namespace {

size_t sessions_with_records(Scenario& s) {
  std::set<uint64_t> ids;
  for (Node& node : s.nodes()) {
    const Storage& store = node.server().store();
    for (const auto& [name, keys] : store.sessions()) {
      for (const HoldingKey key : keys) {
        if (store.find(key)->last_record()) ids.insert(store.find(key)->state.session_id());
      }
    }
  }
  return ids.size();
}

TEST(Draft, IsSeenOnlyOnceItIsPublishedWithAllTheWritesBefore) {
  Scenario s;
  ScriptedSession draft = s.create("a", {.draft = true});
  ASSERT_TRUE(draft.append("a").ok());
  EXPECT_EQ(seen(s), "not_found");
  GatePtr slow = s.hold(requests(Request::kAccept) & from(draft.host()));
  const Future<uint32_t> last = draft.append("a");
  const Future<Ok> published = publish(s, draft, /*replaces=*/false);
  s.wait(1s);
  EXPECT_EQ(seen(s), "not_found");
  slow.reset();
  ASSERT_TRUE(published.ok());
  EXPECT_EQ(seen(s), "a");
  EXPECT_EQ(ScriptedSession::create(s.client("b"), kName).outcome(), "exists");
  EXPECT_EQ(discard(s, draft).outcome(), "invalid");
  EXPECT_TRUE(draft.write(0, "a").ok());
  ASSERT_TRUE(s.resume("b").ok());
  EXPECT_EQ(draft.read(0).outcome(), "fenced");
}

TEST(Draft, ReplacesOneSessionAfterAnotherAndLeavesNothingOnceItIsDeleted) {
  Scenario s(with_extents_of(1));
  ScriptedSession owner = old_session(s);
  for (const std::string text : {"a", "b", "c"}) {
    const ScriptedSession draft = draft_of(s, text);
    ASSERT_TRUE(owner.read(0).ok());
    ASSERT_TRUE(publish(s, draft).ok());
    EXPECT_EQ(owner.read(0).outcome(), "fenced");
    EXPECT_EQ(seen(s), text);
    owner = draft;
  }
  s.wait(5min);
  EXPECT_EQ(seen(s), "c");
  EXPECT_EQ(sessions_with_records(s), 1);
  ASSERT_TRUE(ScriptedSession::remove(s.client("d"), kName).ok());
  EXPECT_EQ(keys_in_etcd(s), 0);
  s.wait(1min);
  EXPECT_EQ(sessions_with_records(s), 0);
  old_session(s);
  EXPECT_EQ(seen(s), "old");
}

TEST(Draft, ThatIsDiscardedBeforeItsFirstWriteLeavesNoSlotAfterAMinute) {
  Scenario s;
  ASSERT_TRUE(discard(s, s.create("owner", {.draft = true})).ok());
  s.wait(1min);
  for (Node& node : s.nodes()) EXPECT_TRUE(node.server().store().sessions().empty()) << node.name();
}

TEST(Draft, ThatHasFilledTheClusterLeavesRoomOnceItIsDiscarded) {
  Scenario s({.racks = 14, .arena_bytes = 256 * kKiB});
  ScriptedSession other = *ScriptedSession::create(s.client("other"), "other");
  ScriptedSession draft = s.create("owner", {.draft = true});
  const std::string block(64 * kKiB, 'b');
  std::string outcome = "ok";
  while (outcome == "ok") outcome = draft.append(block, kCritical).outcome();
  ASSERT_EQ(outcome, "full");
  ASSERT_TRUE(discard(s, draft).ok());
  EXPECT_EQ(other.append(block, kCritical).outcome(), "ok");
}

TEST(Draft, ThatAnotherHandleHasPublishedIsNotDiscardedByItsCreator) {
  Scenario s;
  const ScriptedSession draft = draft_of(s, "new");
  const std::string hidden = draft.handle().log().manifest().name();
  ASSERT_TRUE(publish(s, *ScriptedSession::resume(s.client("b"), hidden)).ok());
  EXPECT_EQ(discard(s, draft).outcome(), "invalid");
  EXPECT_EQ(discard(s, *s.resume("c")).outcome(), "invalid");
  EXPECT_EQ(seen(s), "new");
}

TEST(Draft, WhoseCreationIsHeldUpUntilItsSlotsHaveGoneIsNotCreatedOnThem) {
  Scenario s;
  GatePtr late = s.hold(requests(Request::kCreate));
  const auto created = ScriptedSession::create(s.client("owner"), kName, {.draft = true});
  ASSERT_TRUE(s.until_held(late));
  s.wait(1min);
  for (Node& node : s.nodes()) ASSERT_TRUE(node.server().store().sessions().empty()) << node.name();
  late.reset();
  s.wait(1s);
  EXPECT_FALSE(created.ok());
  EXPECT_EQ(keys_in_etcd(s), 0);
}

TEST(Draft, ThatWasRefusedIsNotPublishedByALateCopyOfTheRequest) {
  Scenario s;
  old_session(s);
  const ScriptedSession draft = draft_of(s, "a");
  const wire::Manifest& manifest = draft.handle().log().manifest();
  Request request;
  request.mutable_publish()->set_session(manifest.name());
  request.mutable_publish()->set_session_id(manifest.id());
  ASSERT_EQ(ask(draft.client(), s.nodes()[0], request).status(), wire::Reply::EXISTS);
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
  EXPECT_EQ(publish(s, draft, /*replaces=*/false).outcome(), "exists");
  EXPECT_EQ(keys_in_etcd(s), 0);
}

TEST(Draft, LivesAsLongAsItsHandleWhateverItsTimeToLiveAndNoLonger) {
  Scenario s;
  const ScriptedSession kept = draft_of(s, "a", {.ttl = 5s});
  draft_of(s, "b").client().crash();
  ScriptedSession discarded = draft_of(s, "c");
  ASSERT_TRUE(discard(s, discarded).ok());
  EXPECT_EQ(publish(s, discarded).outcome(), "fenced");
  s.wait(90s);
  EXPECT_EQ(keys_in_etcd(s), 1);
  s.wait(5min);
  EXPECT_EQ(sessions_with_records(s), 1);
  ASSERT_TRUE(publish(s, kept).ok());
  EXPECT_EQ(seen(s), "a");
  s.wait(1min);
  EXPECT_EQ(keys_in_etcd(s), 0);
  EXPECT_TRUE(s.resume("d").wait().error().expired);
}

// A new extent has had no touch yet, and one that has been left gets no more.
TEST(Draft, ThatKeepsRollingIsNotGivenUpEvenByAStewardThatMissesTheRolls) {
  for (const bool hints_get_lost : {false, true}) {
    Scenario s(with_extents_of(4));
    ScriptedSession draft = s.create("a", {.draft = true});
    s.wait(1s);
    const GatePtr hints = hints_get_lost ? s.hold(requests(Request::kManifestChanged)) : nullptr;
    for (int second = 0; second < 180; ++second, s.wait(1s)) {
      ASSERT_EQ(draft.append("a").outcome(), "ok") << second << " " << hints_get_lost;
    }
    EXPECT_TRUE(publish(s, draft).ok());
  }
}

TEST(Draft, ThatWasGivenUpDuringItsPublicationReplacesNothing) {
  Scenario s;
  ScriptedSession owner = old_session(s);
  const ScriptedSession draft = draft_of(s, "a");
  GatePtr late = s.hold(requests(Request::kPublish));
  ASSERT_EQ(publish(s, draft).outcome(), "in_doubt");
  const GatePtr no_touches = s.hold(requests(Request::kPeek) & from(draft.host()));
  const Request copy = *late->held().front()->request;
  s.wait(2min);
  late.reset();
  EXPECT_EQ(ask(s.client("b"), s.nodes()[0], addressed(copy, s.nodes()[0].id(), {})).status(),
            wire::Reply::NOT_FOUND);
  s.wait(1min);
  EXPECT_TRUE(owner.write(0, "old").ok());
}

TEST(Draft, ReplacesALostSessionAndWaitsForOneWhoseNodesAreOnlySilent) {
  Scenario s({.nodes_per_rack = 3});
  old_session(s);
  power_cycle(s.holders());
  s.wait(30s);
  const ScriptedSession first = draft_of(s, "a");
  ASSERT_TRUE(publish(s, first).ok());
  EXPECT_EQ(seen(s), "a");

  const std::vector<Node*> holders = holders_of(s, open_extent(first.handle().log().manifest()));
  for (Node* node : holders) node->crash();
  s.wait(30s);
  ScriptedSession second = draft_of(s, "b");
  EXPECT_EQ(publish(s, second).outcome(), "in_doubt");
  second.close();
  s.wait(3min);
  EXPECT_EQ(seen(s), "lost_for_now");
  for (Node* node : holders) node->start();
  s.wait(1min);
  EXPECT_EQ(seen(s), "b");
}

TEST(Draft, ThatWasPublishedOutlivesARollbackOfEtcd) {
  Scenario s;
  old_session(s);
  ASSERT_TRUE(publish(s, draft_of(s, "a")).ok());
  s.wait(1min);
  go_through_a_rollback(s, s.etcd().keys().revision());
  EXPECT_EQ(seen(s), "a");
}

class RivalDrafts : public testing::TestWithParam<int> {};

// Two publishers, each of which may die at any step, while a node loses its memory.
TEST_P(RivalDrafts, LeaveTheNameToOneWholeSessionAtEveryMomentAndNoneComesBack) {
  Scenario s({}, GetParam());
  Random random(GetParam());
  GetParam() % 2 == 0 ? void(old_session(s)) : void(*publish(s, draft_of(s, "old")));
  std::vector<Future<Ok>> outcomes;
  std::vector<Pending> faults;
  const auto soon = [&](std::function<void()> fault) {
    faults.push_back(s.world().scheduler().after(spread(random, 200us, 100ms), std::move(fault)));
  };
  for (const ScriptedSession& draft : {draft_of(s, "a"), draft_of(s, "b")}) {
    outcomes.push_back(publish(s, draft));
    if (chance(random, 0.7)) soon([draft] { draft.client().crash(); });
  }
  soon([&] { restart_empty(one_of(random, s.nodes())); });

  Texts order{"old"};
  for (Duration pause = 100us; pause < 3min; pause += pause / 2) {
    const std::string text = seen(s);
    ASSERT_THAT(text, testing::AnyOf("old", "a", "b"));
    if (text != order.back()) order.push_back(text);
    ASSERT_EQ(std::ranges::count(order, text), 1);
    s.wait(pause);
  }
  for (const Future<Ok>& outcome : outcomes) {
    EXPECT_TRUE(!outcome.is_ready() || (outcome.ok() && order.back() != "old"));
  }
  EXPECT_EQ(keys_in_etcd(s), order.back() == "old" && GetParam() % 2 == 0 ? 1 : 2);
  EXPECT_EQ(sessions_with_records(s), 1);
  for (Node& node : s.nodes()) EXPECT_THAT(node.server().report().alarms(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RivalDrafts, testing::Range(0, 40));

TEST(Expiry, IsToldToTheOwnerAndToLaterCallersButADeletionIsNotCalledOne) {
  Scenario s;
  ScriptedSession owner = s.create("a", {.ttl = 5s});
  s.wait(1min);
  const Result<uint32_t> refused = owner.append("late").wait();
  EXPECT_TRUE(refused.is(ErrorCode::kFenced) && refused.error().expired);
  const Result<ScriptedSession> resumed = s.resume("b").wait();
  EXPECT_TRUE(resumed.is(ErrorCode::kNotFound) && resumed.error().expired);
  EXPECT_FALSE(ScriptedSession::open(s.client("b"), "other").wait().error().expired);

  s.create("a", {.ttl = 5s});
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
  EXPECT_FALSE(s.resume("b").wait().error().expired);
}

TEST(Expiry, OfALaterSessionOfTheNameIsNotToldToTheOwnerOfADeletedOne) {
  Scenario s;
  ScriptedSession owner = old_session(s);
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
  s.create("b", {.ttl = 5s});
  s.wait(1min);
  ASSERT_TRUE(s.resume("c").wait().error().expired);
  const Result<uint32_t> refused = owner.append("late").wait();
  ASSERT_FALSE(refused.ok());
  EXPECT_FALSE(owner.read(0).wait().error().expired);
}

TEST(Draft, OutlivesATimeToLiveThatIsSetLater) {
  Scenario s;
  ScriptedSession draft = draft_of(s, "a");
  ASSERT_TRUE(draft.set_ttl(3s).ok());
  s.wait(30s);
  EXPECT_EQ(publish(s, draft).outcome(), "ok");
}

TEST(Draft, ThatIsDeletedLosesItsNameEvenIfEtcdFillsAtThatMoment) {
  Scenario s;
  ASSERT_TRUE(publish(s, draft_of(s, "a")).ok());
  s.etcd().tap([&](const KvTxn& txn) {
    for (const KvWrite& write : txn.writes) {
      if (!write.value && is_draft_name(write.key)) s.etcd().fill();
    }
  });
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
  EXPECT_EQ(keys_in_etcd(s), 0);
}

}  // namespace
}  // namespace shardkeep::sim
