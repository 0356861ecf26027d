// An empty block is only a header, which its owner may still know when no node does.
#include "sim/histories/run.h"
#include "tests/bugs/known_bug.h"

namespace shardkeep::sim {
namespace {

TEST(EmptyBlock, StaysLost) {
  KNOWN_BUG_MAY_PASS("W909", "was lost for good, and is back");
  EXPECT_EQ(histories::run_history(772000420, {}).violation, "");
}

}  // namespace
}  // namespace shardkeep::sim
