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

TEST(EmptyBlock, StaysLost) { EXPECT_EQ(histories::run_history(772000420, {}).violation, ""); }

TEST(RefusedRecoveries, FenceNoLaterOwner) {
  EXPECT_EQ(histories::run_history(19008458, {}).violation, "");
}

TEST(LongHistory, HasNoWriteThatHangsOnABareMajority) {
  EXPECT_EQ(histories::run_history(990000432, {}).violation, "");
}

// This one tests the checker, and has no scenario.
TEST(LongHistory, RaisesNoAlarmForATrimThatWasHeldUpAcrossAFault) {
  EXPECT_EQ(histories::run_history(990000411, {}).violation, "");
}

}  // namespace
}  // namespace shardkeep::sim
