// Seeds beyond those of the usual campaign. A seed means the same run only for the same code, so
// each of these stories has a scenario as well.
#include <gtest/gtest.h>

#include "sim/campaign/run.h"
#include "sim/histories/run.h"

namespace shardkeep::sim {
namespace {

TEST(DamagedBlock, GetsAVerdictInTime) { EXPECT_EQ(run_seed(18020281).violation, ""); }

TEST(DamagedBlock, IsNotCalledLostIfNodesThatAreUpHaveEnough) {
  EXPECT_EQ(histories::run_history(19004204, {}).violation, "");
}

TEST(RefusedRecoveries, FenceNoLaterOwner) {
  EXPECT_EQ(histories::run_history(19008458, {}).violation, "");
}

}  // namespace
}  // namespace shardkeep::sim
