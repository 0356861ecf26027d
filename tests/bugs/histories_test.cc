// Random histories that fail. Any change of the code may shift their stories.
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
