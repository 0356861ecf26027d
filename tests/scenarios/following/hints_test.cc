// How soon a follower learns of a change, and what that costs (R24).
#include "tests/scenarios/following/following.h"

namespace shardkeep::sim {
namespace {

TEST_F(Following, SeesEachAppendWithinAFewRoundTrips) {
  for (uint32_t index = 2; index < 50; ++index) {
    const Awaited awaited = waiting();
    s.wait(index * 70ms);
    ASSERT_TRUE(owner.append("more").ok());
    ASSERT_TRUE(ends_within(awaited, 10ms)) << index;
    ASSERT_EQ(*awaited, (Changes{index + 1, {index}}));
  }
}

TEST_F(Following, AnIdleSessionNeedsNoRefreshBeforeTheTimeout) {
  const Duration began = s.world().now();
  EXPECT_EQ(*reader.await_changes(1min), std::nullopt);
  EXPECT_THAT(s.world().now() - began, testing::AllOf(testing::Ge(59s), testing::Le(61s)));
  EXPECT_EQ(count_of("follow.looks"), 1U);
}

TEST_F(Following, NeverTakesTheSlotsWordThatNothingHasChanged) {
  GatePtr waits = s.hold(requests(Request::kWait));
  ASSERT_TRUE(owner.append("c").ok());
  EXPECT_EQ(*reader.await_changes(100ms), (Changes{3, {2}}));
}

TEST_F(Following, OutlastsTheSilenceOfBothSlotsThatItWaitsAt) {
  GatePtr waits = s.hold(requests(Request::kWait));
  const Awaited awaited = waiting();
  ASSERT_EQ(waits->held().size(), 2U);
  for (Node& node : s.nodes()) {
    if (std::ranges::count(waits->held(), &node.host(), &Packet::to) > 0) node.power_off();
  }
  lift(waits);
  ASSERT_TRUE(owner.append("c").ok());
  EXPECT_TRUE(ends_within(awaited, 2100ms));
  EXPECT_EQ(*awaited, (Changes{3, {2}}));
}

TEST_F(Following, TurnsFromSlotsThatTheOwnersMarkHasNotReached) {
  GatePtr waits = s.hold(requests(Request::kWait));
  const Awaited awaited = waiting();
  const std::vector<Host*> asked{waits->held()[0]->to, waits->held()[1]->to};
  const GatePtr marks = s.hold(requests(Request::kAccept) & to(asked));
  lift(waits);
  ASSERT_TRUE(owner.append("c").ok());
  EXPECT_FALSE(ends_within(awaited, 100ms));
  EXPECT_TRUE(ends_within(awaited, 5s));
}

TEST_F(Following, DoesNotSpinOnAMarkThatOnlyUnheardSlotsHave) {
  const std::vector<Host*> few = s.slots(0, 5);
  const GatePtr marks = s.hold(requests(Request::kAccept) & ~to(few));
  const GatePtr votes = s.hold(replies(Request::kPeek) & from(few));
  const Future<uint32_t> appended = owner.append("c");
  s.wait(10ms);
  owner.client().crash();
  EXPECT_EQ(*reader.await_changes(40s), std::nullopt);
  EXPECT_GT(count_of("follow.futile_hints"), 0U);
  EXPECT_LT(count_of("follow.looks"), 60U);
}

TEST_F(Following, IsUnavailableWhileNoNodeAnswersAndThenMissesNothing) {
  ASSERT_TRUE(owner.append("c").ok());
  GatePtr all = s.hold(from(reader.host()));
  const Duration began = s.world().now();
  EXPECT_EQ(reader.await_changes(20s).outcome(), "unavailable");
  EXPECT_LE(s.world().now() - began, 21s);
  EXPECT_EQ(reader.await_changes(0s).outcome(), "unavailable");
  lift(all);
  EXPECT_EQ(*reader.await_changes(), (Changes{3, {2}}));
}

TEST_F(Following, ByHundredsCostsABusySessionABoundedRateOfRefreshes) {
  constexpr int kFollowers = 300;
  std::vector<ScriptedSession> readers;
  for (int i = 0; i < kFollowers; ++i) readers.push_back(*s.open("crowd"));
  std::vector<uint32_t> seen(kFollowers, 2);
  std::function<void(int)> follow = [&](int i) {
    readers[i].handle().await_changes(1h, [&, i](const Result<std::optional<Changes>>& changes) {
      if (!changes) return;
      for (const uint32_t index : (*changes)->indexes) EXPECT_EQ(index, seen[i]++);
      follow(i);
    });
  };
  for (int i = 0; i < kFollowers; ++i) follow(i);
  uint32_t length = 2;
  for (const Duration end = s.world().now() + 1s; s.world().now() < end; s.wait(10ms))
    length = *owner.append("more") + 1;
  EXPECT_LT(count_of("follow.looks", "crowd"), 14 * (100 + 80 + 5U));
  s.wait(2s);
  EXPECT_THAT(seen, testing::Each(length));
  s.client("crowd").crash();
}

}  // namespace
}  // namespace shardkeep::sim
