// What `await_changes` reports (R24).
#include "tests/scenarios/following/following.h"

namespace shardkeep::sim {
namespace {

TEST_F(Following, ReportsWhatWasWrittenSinceTheLastCallWhateverWasRead) {
  ASSERT_TRUE(owner.append("c").ok());
  ASSERT_EQ(*reader.read(2), "c");
  ASSERT_TRUE(owner.write(0, "A").ok());
  EXPECT_EQ(*reader.await_changes(), (Changes{3, {0, 2}}));
  EXPECT_EQ(*reader.await_changes(0s), std::nullopt);
  ASSERT_TRUE(owner.write(1, "b").ok());
  EXPECT_EQ(*reader.await_changes(0s), (Changes{3, {1}}));
}

TEST_F(Following, ReportsABlockThatWasCutOffAndAppendedAgain) {
  ASSERT_TRUE(owner.truncate(1).ok());
  ASSERT_TRUE(owner.append("b").ok());
  ASSERT_TRUE(owner.append("gone").ok());
  ASSERT_TRUE(owner.truncate(2).ok());
  EXPECT_EQ(*reader.await_changes(), (Changes{2, {1}}));
}

TEST_F(Following, WakesForChangesThatWriteNoBlock) {
  const std::function<bool()> changes[] = {
      [&] { return owner.demote(0).ok(); }, [&] { return owner.set_ttl(1h).ok(); },
      [&] { return s.resume("next").ok(); },
      [&] { return (owner = *ScriptedSession::resume(s.client("next"), kName, {"host"}), true); },
      [&] { return owner.release().ok(); }};
  for (const auto& change : changes) {
    const Awaited awaited = waiting();
    ASSERT_TRUE(change());
    ASSERT_TRUE(ends_within(awaited, 20ms));
    EXPECT_EQ(*awaited, (Changes{2, {}}));
  }
  const Awaited awaited = waiting();
  ASSERT_TRUE(owner.truncate(1).ok());
  EXPECT_EQ(*awaited, (Changes{1, {}}));
}

TEST_F(Following, SeesACommitWhole) {
  const Awaited awaited = waiting();
  GatePtr last = s.hold(requests(Request::kPut) & [](const Packet& packet) {
    return headers_in(*packet.request).back().block().index() == 3;
  });
  const Future<uint32_t> committed = owner.commit({.writes = {{0, "A"}}, .appends = {"c", "d"}});
  EXPECT_FALSE(ends_within(awaited, 100ms));
  lift(last);
  EXPECT_EQ(*awaited, (Changes{4, {0, 2, 3}}));
}

class FollowingShortExtents : public Following {
 protected:
  FollowingShortExtents() : Following({.limits = {.extent_records = 8, .sparse_extents = 2}}) {}
};

TEST_F(FollowingShortExtents, TakesNoRollCompactionOrRepairForAChange) {
  for (uint32_t index = 2; index < 30; ++index) {
    ASSERT_TRUE(owner.append("more").ok());
    for (int i = 0; i < 7; ++i) ASSERT_TRUE(owner.write(0, "again").ok());
    s.wait(1s);
    ASSERT_EQ(*reader.await_changes(), (Changes{index + 1, {0, index}}));
  }
  const Awaited awaited = waiting(5min);
  restart_empty(*s.holders().front());
  EXPECT_EQ(*awaited, std::nullopt);
  EXPECT_GT(count_of("compaction.extents_emptied", "owner"), 0U);
}

TEST_F(Following, EndsAsNotFoundWhenTheSessionIsDeletedEvenIfItsNameIsTakenAgain) {
  const Awaited awaited = waiting();
  ASSERT_TRUE(ScriptedSession::remove(s.client("other"), kName).ok());
  EXPECT_TRUE(ends_within(awaited, 100ms));
  EXPECT_EQ(awaited.outcome(), "not_found");
  with_two_blocks(s.create("other"));
  s.wait(5min);
  EXPECT_EQ(reader.await_changes().outcome(), "not_found");
}

TEST_F(Following, KeepsNoSessionAlive) {
  ASSERT_TRUE(owner.set_ttl(20s).ok());
  ASSERT_TRUE(*reader.await_changes());
  owner.close();
  EXPECT_EQ(waiting(10min).outcome(), "not_found");
}

TEST_F(Following, RepeatsTheChangesOfACallThatWasCancelledAsItEnded) {
  ASSERT_TRUE(owner.append("c").ok());
  const uint64_t call = reader.handle().next_call();
  ASSERT_EQ(*reader.await_changes(), (Changes{3, {2}}));
  reader.handle().cancel({call, call + 1});
  ASSERT_TRUE(owner.append("d").ok());
  EXPECT_EQ(*reader.await_changes(), (Changes{4, {2, 3}}));
}

TEST_F(Following, IsForOneCallOfAReadOnlyHandleAtATime) {
  EXPECT_EQ(owner.await_changes().outcome(), "invalid");
  ScriptedSession salvaged = *ScriptedSession::open(s.client("other"), kName, {.salvage = true});
  EXPECT_EQ(salvaged.await_changes().outcome(), "invalid");
  const Awaited awaited = waiting();
  EXPECT_EQ(reader.await_changes().outcome(), "invalid");
  reader.close();
  EXPECT_EQ(awaited.outcome(), "unavailable");
}

}  // namespace
}  // namespace shardkeep::sim
