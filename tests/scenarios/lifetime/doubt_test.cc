// A call is in doubt from the moment that its change leaves, and no earlier, however it then ends.
#include "core/session/sessions.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

ErrorCode if_cancelled(const PendingCall& call) {
  return call->doubt().apply(Error{ErrorCode::kUnavailable, "cancelled"}).code;
}

TEST(Doubt, ADeletionThatTimesOutBeforeItsMarkLeavesHasNotHappened) {
  Scenario s;
  ScriptedSession owner = s.create("owner");
  GatePtr promises = s.hold(requests(Request::kPromise) & from(s.client("b").host()));
  const Future<Ok> removed(s.world());
  const Pending call = delete_session(s.client("b").context(), kName, 100ms, removed.callback());
  ASSERT_TRUE(s.until_held(promises));
  EXPECT_EQ(removed.outcome(), "unavailable");
  promises.reset();
  s.wait(10s);
  EXPECT_TRUE(owner.append("still there").ok());
}

TEST(Doubt, ACancelledDeletionIsInDoubtOnceItsMarkHasLeft) {
  Scenario s;
  s.create("owner").close();
  const GatePtr marks = s.hold(closed_marks());
  const PendingCall call =
      delete_session(s.client("b").context(), kName, kScriptTimeout, [](const Status&) {});
  EXPECT_EQ(if_cancelled(call), ErrorCode::kUnavailable);
  ASSERT_TRUE(s.until_held(marks));
  EXPECT_EQ(if_cancelled(call), ErrorCode::kInDoubt);
}

TEST(Doubt, ACancelledCreateIsInDoubtOnceItsManifestHasLeft) {
  Scenario s;
  const GatePtr creates = s.hold(requests(Request::kCreate));
  const PendingCall call =
      create_session(s.client("a").context(), kName, {}, kScriptTimeout, [](const auto&) {});
  EXPECT_EQ(if_cancelled(call), ErrorCode::kUnavailable);
  ASSERT_TRUE(s.until_held(creates));
  EXPECT_EQ(if_cancelled(call), ErrorCode::kInDoubt);
}

TEST(Doubt, ADiscardWhoseAnswerIsLateIsInDoubt) {
  Scenario s;
  ScriptedSession draft = s.create("a", {.draft = true});
  const GatePtr answers = s.hold(replies(Request::kRemove) | replies(Request::kPublish));
  const Future<Ok> discarded(s.world());
  draft.handle().discard(1s, discarded.callback());
  EXPECT_EQ(discarded.outcome(), "in_doubt");
  EXPECT_FALSE(s.manifest(draft.handle().log().manifest().name()));
}

}  // namespace
}  // namespace shardkeep::sim
