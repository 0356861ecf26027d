// Drains in small clusters.
#include "tests/bugs/known_bug.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

class DrainWithoutANewRack : public RepairTest {
 protected:
  Node& drain(int racks, uint32_t tolerance = 3) {
    Shape shape{.racks = racks};
    shape.server.founding.set_tolerance(tolerance);
    start(shape);
    leave("s", 2, 2);
    Node& old = *holders("s")[0];
    steer([&](wire::Steer& s) { s.set_drain(old.name()); });
    return old;
  }

  bool ends(int racks) {
    const Node& old = drain(racks);
    return within(6min, [&] { return !names("s", old); });
  }
};

// The open extent cannot roll, because eight racks are too few for a new one.
TEST_F(DrainWithoutANewRack, EndsAtTheFewestRacks) {
  KNOWN_BUG("H31", "ends.9.*Actual: false");
  EXPECT_TRUE(ends(9));
}

TEST_F(DrainWithoutANewRack, ControlWithOneRackMore) { EXPECT_TRUE(ends(10)); }

// The parameters are the fewest racks, and their tolerance. The other racks cannot hold an extent,
// so the drain waits. These show that it does so safely. A fix of H31 would end the wait at nine.
class DrainAtTheFewestRacks : public DrainWithoutANewRack,
                              public testing::WithParamInterface<std::pair<int, uint32_t>> {
 protected:
  void expect_to_survive_its_tolerance() {
    std::vector<Node*> failing = holders("s");
    std::ranges::reverse(failing);
    failing.resize(GetParam().second);
    for (Node* node : failing) node->power_off();
    const Texts read = resume_and_read("s");
    ASSERT_EQ(read.size(), 4);
    EXPECT_EQ(read[0], written_["s"][0]);
    EXPECT_EQ(read[1], written_["s"][1]);
  }
};

TEST_P(DrainAtTheFewestRacks, SaysWhatItLacksAndKeepsTheFullTolerance) {
  const Node& old = drain(GetParam().first, GetParam().second);
  EXPECT_FALSE(within(6min, [&] { return !names("s", old); }));
  const wire::RepairReport report = status();
  ASSERT_EQ(report.troubles_size(), 1);
  EXPECT_THAT(report.troubles(0).why(), testing::HasSubstr("add racks"));
  expect_to_survive_its_tolerance();
}

TEST_P(DrainAtTheFewestRacks, EndsOnceANewRackHasStarted) {
  Node& old = drain(GetParam().first, GetParam().second);
  run_for(6min);
  cluster().add_node("new-rack");
  ASSERT_TRUE(within(2min, [&] { return !names("s", old); }));
  old.power_off();
  expect_to_survive_its_tolerance();
}

INSTANTIATE_TEST_SUITE_P(Tolerances, DrainAtTheFewestRacks,
                         testing::Values(std::pair(3, 1U), std::pair(5, 2U), std::pair(9, 3U)));

}  // namespace
}  // namespace shardkeep::sim
