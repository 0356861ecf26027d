// What an overloaded client fails to serve.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/flow/rising_load.h"

namespace shardkeep::sim {
namespace {

TEST_F(RisingLoad, GoodputHoldsWhenTcpBacksOff) {
  KNOWN_BUG("H70", "worst_goodput");
  for (int seed = 1; seed <= kSeedsToFindAMiss; ++seed) {
    ASSERT_GE(Load(seed).worst_goodput_with_drops(1s), 70) << "seed " << seed;
  }
}

}  // namespace
}  // namespace shardkeep::sim
