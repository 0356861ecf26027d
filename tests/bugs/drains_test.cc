// Drains in small clusters.
#include "tests/bugs/known_bug.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

class DrainWithoutANewRack : public RepairTest {
 protected:
  bool ends(int racks) {
    start({.racks = racks});
    leave("s", 2, 2);
    const Node& old = *holders("s")[0];
    steer([&](wire::Steer& s) { s.set_drain(old.name()); });
    return within(6min, [&] { return !names("s", old); });
  }
};

// The open extent cannot roll, because eight racks are too few for a new one.
TEST_F(DrainWithoutANewRack, EndsAtTheFewestRacks) {
  KNOWN_BUG("H31", "ends.9.*Actual: false");
  EXPECT_TRUE(ends(9));
}

TEST_F(DrainWithoutANewRack, ControlWithOneRackMore) { EXPECT_TRUE(ends(10)); }

}  // namespace
}  // namespace shardkeep::sim
