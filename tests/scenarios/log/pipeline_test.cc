// Writes that are queued behind one which fails.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

TEST(QueuedWrites, AFencedOwnerGivesItsShareOfThePipelineBack) {
  Scenario s;
  ScriptedSession a = s.create("a");
  GatePtr marks = s.hold(requests(Request::kAccept) & from(a.host()));
  const Future<uint32_t> append = a.append("in doubt");
  ASSERT_TRUE(s.until_held(marks));
  ASSERT_TRUE(s.resume("b").ok());
  marks.reset();
  EXPECT_EQ(append.outcome(), "in_doubt");
  EXPECT_EQ(a.client().context().pipeline_bytes, 0);
}

TEST(QueuedWrites, AnAppendThatRacesWithAFailureDoesNotTakeItsPlace) {
  Scenario s;
  ScriptedSession a = s.create("a");
  const uint64_t known_on_another_thread = a.handle().failures_reported();
  ASSERT_EQ(a.append("a0", {.name = std::string(1000, 'n')}).outcome(), "invalid");

  const Future<uint32_t> racing(s.world());
  a.handle().change({.failures_known = known_on_another_thread}, 1s, racing.callback());
  EXPECT_FALSE(racing.ok());
  EXPECT_EQ(*a.append("a0"), 0);
}

TEST(QueuedWrites, AWriteOfAnyKindThatCannotBeMadeFailsThoseQueuedBehindIt) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0", {.name = "taken"}).ok() && a.append("a1").ok());
  const auto outcome_of_first = [&](const Future<uint32_t>& wrong) {
    EXPECT_EQ(a.append("hole").outcome(), "unavailable");
    return wrong.outcome();
  };
  EXPECT_EQ(outcome_of_first(a.write(1, "new", {.name = "taken"})), "exists");
  EXPECT_EQ(outcome_of_first(a.write(9, "new")), "not_found");
  EXPECT_EQ(outcome_of_first(a.truncate(9)), "invalid");
  EXPECT_EQ(outcome_of_first(a.demote(9)), "not_found");
  EXPECT_EQ(*a.append("a2"), 2);
}

TEST(QueuedWrites, AWriteIsRefusedBecauseOfAnEarlierOneOnlyOnceThatHasHappened) {
  Scenario s;
  ScriptedSession a = s.create("a");
  const auto outcome_behind = [&](const auto& first, const auto& second) {
    GatePtr puts = s.hold(requests(Request::kPut) | requests(Request::kBatch));
    const Future<uint32_t> earlier = first();
    const Future<uint32_t> later = second();
    s.wait(100ms);
    EXPECT_FALSE(later.is_ready());
    puts.reset();
    EXPECT_TRUE(earlier.ok());
    return later.outcome();
  };
  const auto named = [&] { return a.append("block", {.name = "name"}); };
  const auto truncate = [&] { return a.truncate(0); };
  EXPECT_EQ(outcome_behind(named, named), "exists");
  EXPECT_EQ(outcome_behind(truncate, [&] { return a.write(0, "new"); }), "not_found");
  ASSERT_TRUE(named().ok());
  EXPECT_EQ(outcome_behind(truncate, [&] { return a.truncate(1); }), "invalid");
}

TEST(QueuedWrites, AWriteIsNotRefusedBecauseOfAnEarlierOneThatNeverHappens) {
  Scenario s;
  ScriptedSession a = s.create("a");
  GatePtr partition = s.network().isolate({&a.host()});
  const Future<uint32_t> earlier = a.append("first", {.name = "name"});
  EXPECT_EQ(a.append("second", {.name = "name"}).outcome(), "unavailable");
  EXPECT_EQ(earlier.outcome(), "unavailable");
  partition.reset();
  EXPECT_EQ(*a.append("third", {.name = "name"}), 0);
}

}  // namespace
}  // namespace shardkeep::sim
