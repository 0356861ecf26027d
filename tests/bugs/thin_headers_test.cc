// What repair adds to the headers of a tenant that writes too few copies, with the narrowest code.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/tenants/two_tenants.h"

namespace shardkeep::sim {
namespace {

class ThinHeadersOnNineRacks : public ThinHeaders {
 protected:
  ThinHeadersOnNineRacks() : ThinHeaders(9) {}
};

// Two copies are what an honest header has left if three of its five were corrupt.
TEST_F(ThinHeadersOnNineRacks, AreNotMultipliedIfEachIsOnTwoSlots) {
  KNOWN_BUG("S7", "stored.*kMallorysQuota");
  fill_the_quota(2);
  reboot_the_holders();
  expect_within_the_quota();
}

TEST_F(ThinHeadersOnNineRacks, ControlNorIfEachHasItsFiveCopies) {
  fill_the_quota(5);
  reboot_the_holders();
  expect_within_the_quota();
}

}  // namespace
}  // namespace shardkeep::sim
