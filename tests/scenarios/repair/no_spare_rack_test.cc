// With up to 14 racks, every session uses every rack, so a slot has nowhere to move.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class NoSpareRack : public Operated {
 protected:
  void flap(Node& node, bool keeps_its_memory) {
    keeps_its_memory ? node.crash() : node.power_off();
    run_for(15s);
    keeps_its_memory ? node.start() : node.power_on();
    run_for(15s);
  }
};

TEST_F(NoSpareRack, AFlappingOneGetsNoDataAndCostsNoFurtherRepair) {
  start({.racks = 14});
  ScriptedSession session = fill("s", 2, 2);
  Node& flapping = *holders("s")[0];
  for (int i = 0; i < 3; ++i) flap(flapping, false);
  ASSERT_TRUE(session.append(text_of("bulk")).ok());
  ASSERT_TRUE(session.append(text_of("critical"), {.critical = true}).ok());
  leave("new", 2, 2);
  EXPECT_EQ(fragment_bytes(flapping), 0);
  const uint64_t rebuilt = count("repair.bytes_rebuilt");
  for (int i = 0; i < 3; ++i) flap(flapping, false);
  EXPECT_EQ(count("repair.bytes_rebuilt"), rebuilt);
}

TEST_F(NoSpareRack, OneThatFlapsWithItsMemoryGetsNoNewData) {
  start({.racks = 14});
  ScriptedSession session = fill("s", 2, 2);
  Node& flapping = *holders("s")[0];
  for (int i = 0; i < 3; ++i) flap(flapping, true);
  const uint64_t held = fragment_bytes(flapping);
  for (int i = 0; i < 4; ++i) {
    ASSERT_TRUE(session.append(text_of("critical"), {.critical = true}).ok());
    flap(flapping, true);
  }
  EXPECT_LE(fragment_bytes(flapping), held);
  EXPECT_EQ(count("repair.rolls"), 1);
}

TEST_F(NoSpareRack, ARestartDoesNotWaitForAForgottenOne) {
  start({.racks = 12});
  leave("s", 0, 2);
  Node& gone = *holders_but(steward("s"))[0];
  gone.power_off();
  ASSERT_TRUE(forget(cluster(), {&gone}));
  run_for(30s);
  for (Node& node : cluster().nodes()) {
    if (&node == &gone) continue;
    node.stop_cleanly();
    run_for(1s);
    node.start();
    ASSERT_TRUE(
        within(20s, [&] { return node.is_answering() && node.server().waiting_for().empty(); }));
  }
}

}  // namespace
}  // namespace shardkeep::sim
