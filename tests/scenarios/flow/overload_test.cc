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

}  // namespace
}  // namespace shardkeep::sim
