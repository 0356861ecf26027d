// Failures of fresh seeds that have no scenario of their own yet. A seed means the same run only
// for the same code, so a pass proves no fix.
#include <gtest/gtest.h>

#include "sim/campaign/run.h"
#include "sim/histories/run.h"
#include "tests/bugs/known_bug.h"

namespace shardkeep::sim {
namespace {

TEST(DamagedBlock, GetsAVerdictInTime) {
  KNOWN_BUG_MAY_PASS("H240", "read 1 .* it timed out, with only 0 racks out");
  EXPECT_EQ(run_seed(18020281).violation, "");
}

TEST(DamagedBlock, IsNotCalledLostIfNodesThatAreUpHaveEnough) {
  KNOWN_BUG_MAY_PASS("W241", "lost: a read of s2 says block 2 is lost");
  EXPECT_EQ(histories::run_history(19004204, {}).violation, "");
}

TEST(RefusedRecoveries, FenceNoLaterOwner) {
  EXPECT_EQ(histories::run_history(19008458, {}).violation, "");
}

}  // namespace
}  // namespace shardkeep::sim
