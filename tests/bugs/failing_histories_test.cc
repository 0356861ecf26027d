// Random histories that fail, until each has been traced and has a scenario of its own.
#include <gtest/gtest.h>

#include "sim/histories/run.h"
#include "tests/bugs/known_bug.h"

namespace shardkeep::sim {
namespace {

// A seed means the same run only for the same code, so a pass proves no fix.
TEST(WithheldVotes, DoNotHoldUpAWriteWhileTheOtherNodesAreAMajority) {
  KNOWN_BUG_MAY_PASS("H132", "hang: a write of s3");
  EXPECT_EQ(histories::run_history(155, {}).violation, "");
}

}  // namespace
}  // namespace shardkeep::sim
