// Far more racks fail than the tolerance covers, and a session loses some of its blocks. Its other
// blocks must get their parity back. A seed means the same history only for the same code.
#include "sim/histories/run.h"
#include "tests/bugs/known_bug.h"

namespace shardkeep::sim {
namespace {

TEST(RepairBesideLostBlocks, GivesTheOtherBlocksTheirParityBack) {
  KNOWN_BUG_MAY_PASS("H511", "unrepaired.*no free rack");
  EXPECT_EQ(histories::run_history(56838291796, {}).violation, "");
}

}  // namespace
}  // namespace shardkeep::sim
