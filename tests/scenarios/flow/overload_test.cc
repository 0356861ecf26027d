// What an overloaded client or cluster still serves.
#include "tests/scenarios/flow/rising_load.h"

namespace shardkeep::sim {
namespace {

// That is the least timeout of older kernels. The mean is 74 if writes do not give way to reads.
TEST_F(RisingLoad, GoodputHoldsWhenTheMachineDropsPackets) {
  int sum = worst_goodput_with_drops(200ms);
  EXPECT_GE(sum, 70);
  for (int seed = 2; seed <= kSeeds; ++seed) sum += Load(seed).worst_goodput_with_drops(200ms);
  EXPECT_GE(sum / kSeeds, 80);
}

TEST_F(RisingLoad, GoodputHoldsWithALongQueue) { EXPECT_GE(worst_goodput(1000), 70); }

TEST_F(RisingLoad, MostOverloadsOfTheNodesLeaveNoWriteLate) {
  int timely = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    timely += Load(seed).late_writes_after({4, 4, 8, 8}) == 0;
  }
  EXPECT_GT(timely, kSeeds / 2);
}

TEST_F(RisingLoad, WritesAreSoonTimelyAfterTheNodesWereOverloaded) {
  for (int seed = 1; seed <= kSeedsToFindAMiss; ++seed) {
    ASSERT_EQ(Load(seed).late_writes_after({4, 4, 8, 8}), 0) << "seed " << seed;
  }
}

TEST_F(RisingLoad, WritesAreNotRefusedAtTwiceTheUsualLoad) {
  for (int seed = 1; seed <= kSeedsToFindAMiss; ++seed) {
    Load load(seed);
    load.late_writes_after({2, 2});
    const auto failed_writes =
        std::ranges::count_if(load.writes, [](const auto& write) { return !write.ok(); });
    ASSERT_EQ(failed_writes, 0) << "seed " << seed;
  }
}

TEST_F(RisingLoad, ControlWritesStayTimelyIfTheNodesKeepUp) {
  EXPECT_EQ(late_writes_after({2, 2}), 0);
}

TEST_F(RisingLoad, WritesThatCouldNotEndInTimeAreRefusedAtOnceAndChangeNothing) {
  client.host().processor.set_cost(2ms);
  int refused = 0;
  for (int i = 0; i < 40 * kSessions; ++i) {
    writes.push_back(sessions[i % kSessions].append(block, kCritical));
    s.wait(16ms);
    refused +=
        writes.back().is_ready() && !writes.back().ok() && writes.back().wait().error().overloaded;
  }
  client.host().processor.set_cost(1us);
  const auto stored = std::ranges::count_if(writes, [](const auto& write) { return write.ok(); });
  EXPECT_GT(refused, 50);
  EXPECT_EQ(stored + refused, std::ssize(writes));
  int64_t blocks = 0;
  for (ScriptedSession& session : sessions) blocks += *session.append(block, kCritical).wait();
  EXPECT_EQ(blocks, kSessions + stored);
}

TEST_F(RisingLoad, TheFirstWriteAfterAResumeIsNotRefused) {
  ASSERT_TRUE(ScriptedSession::create(s.client("b"), "displaced").ok());
  ScriptedSession resumed = *ScriptedSession::resume(client, "displaced");
  client.host().processor.set_cost(2ms);
  const auto is_refused = [](auto& write) { return write.is_ready() && !write.ok(); };
  for (int i = 0; writes.empty() || !is_refused(writes.back()); ++i) {
    ASSERT_LT(i, 40 * kSessions);
    writes.push_back(sessions[i % kSessions].append(block, kCritical));
    s.wait(16ms);
  }
  for (int i = 0; i < kSessions; ++i) writes.push_back(sessions[i].append(block, kCritical));
  const Future<uint32_t> first = resumed.append(block, kCritical);
  const Future<uint32_t> second = resumed.append(block, kCritical);
  client.host().processor.set_cost(1us);
  EXPECT_EQ(first.outcome(), "ok");
  EXPECT_TRUE(!second.ok() && second.wait().error().overloaded);
}

}  // namespace
}  // namespace shardkeep::sim
