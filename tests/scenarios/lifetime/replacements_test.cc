// Replacements whose publisher is cut short, and drafts that are no longer whole (R20).
#include "tests/scenarios/lifetime/drafts.h"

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

TEST(Replacement, ThatWasDiscardedMakesOnlyOneResumeNeedEtcd) {
  Scenario s;
  old_session(s);
  const ScriptedSession draft = draft_of(s, "new");
  GatePtr lost = s.hold(requests(Request::kPublish));
  ASSERT_EQ(publish(s, draft).outcome(), "in_doubt");
  lost->drop();
  lost.reset();
  ASSERT_TRUE(discard(s, draft).ok());
  ASSERT_TRUE(s.resume("b").ok());
  s.etcd().hold_election(5min);
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("old", "old"));
}

class DraftWithoutRacks : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    for (int block = 0; block < GetParam(); ++block) ASSERT_TRUE(draft.append("new").ok());
    s.wait(20s);
  }
  std::vector<Node*> holders(size_t racks) {
    std::vector<Node*> nodes = holders_of(s, draft.handle().log().manifest().extents(0));
    nodes.resize(racks);
    return nodes;
  }

  Scenario s;
  ScriptedSession owner = s.create("old");
  Future<uint32_t> written = owner.append("old", kCritical);
  ScriptedSession draft = s.create("new", {.critical_first = 0, .critical_last = 1, .draft = true});
};

TEST_P(DraftWithoutRacks, ReplacesNothingIfABlockIsLost) {
  power_cycle(holders(3));
  s.wait(20s);
  EXPECT_EQ(publish(s, draft).outcome(), "lost");
  EXPECT_THAT(owner.blocks(), ElementsAre("old"));
  EXPECT_EQ(keys_in_etcd(s), 1);
}

TEST_P(DraftWithoutRacks, IsPublishedOnlyOnceEveryBlockCanBeRead) {
  const std::vector<Node*> down = holders(3);
  for (Node* node : down) node->crash();
  EXPECT_EQ(publish(s, draft).outcome(), "lost_for_now");
  EXPECT_THAT(owner.blocks(), ElementsAre("old"));
  down[0]->start();
  s.wait(2s);
  ASSERT_EQ(publish(s, draft).outcome(), "ok");
  EXPECT_EQ((*s.open("reader")).blocks(), Texts(GetParam(), "new"));
}

// Only the longer one is listed by outlines.
INSTANTIATE_TEST_SUITE_P(Blocks, DraftWithoutRacks, testing::Values(3, 40));

}  // namespace
}  // namespace shardkeep::sim
