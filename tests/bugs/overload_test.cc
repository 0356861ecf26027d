// What an overloaded client or cluster fails to serve.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/flow/rising_load.h"

namespace shardkeep::sim {
namespace {

constexpr int kSeedsToFindAMiss = 24;

TEST_F(RisingLoad, GoodputHoldsWhenTcpBacksOff) {
  KNOWN_BUG("H70", "worst_goodput");
  for (int seed = 1; seed <= kSeedsToFindAMiss; ++seed) {
    ASSERT_GE(Load(seed).worst_goodput_with_drops(1s), 70) << "seed " << seed;
  }
}

TEST_F(RisingLoad, WritesAreSoonTimelyAfterTheNodesWereOverloaded) {
  KNOWN_BUG_MAY_PASS("H71", "late_writes_after");
  for (int seed = 1; seed <= kSeedsToFindAMiss; ++seed) {
    ASSERT_EQ(Load(seed).late_writes_after({4, 4, 8, 8}), 0) << "seed " << seed;
  }
}

TEST_F(RisingLoad, WritesAreNotRefusedAtTwiceTheUsualLoad) {
  KNOWN_BUG("H71", "failed_writes");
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

}  // namespace
}  // namespace shardkeep::sim
