// A tenant makes repair store more than its quota. The controls are in tests/scenarios/tenants.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/tenants/two_tenants.h"

namespace shardkeep::sim {
namespace {

// Seven copies are what an honest header has left if three of its ten were corrupt.
TEST_F(ThinHeaders, AreNotMultipliedIfEachIsOnSevenSlots) {
  KNOWN_BUG("S7", "header_bytes.*at_the_quota");
  fill_the_quota(7);
  const uint64_t at_the_quota = header_bytes();
  reboot_the_holders();
  EXPECT_LE(header_bytes(), at_the_quota * 3 / 2);
}

}  // namespace
}  // namespace shardkeep::sim
