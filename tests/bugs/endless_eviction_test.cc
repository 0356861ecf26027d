// A promotion has no deadline, and waits for as long as a gateway says that room is being made.
#include <gtest/gtest.h>

#include "sim/campaign/run.h"
#include "tests/bugs/known_bug.h"

namespace shardkeep::sim {
namespace {

// A seed means the same run only for the same code, so a pass proves no fix.
TEST(OwnEviction, IsNotAwaitedForEver) {
  KNOWN_BUG_MAY_PASS("H159", "keeps the dead record");
  EXPECT_EQ(run_seed(9532412).violation, "");
}

}  // namespace
}  // namespace shardkeep::sim
