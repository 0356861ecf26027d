// Rolls that fail, or that have no better place to go to, must not stop the rest of repair.
#include "tests/core/repair/rig.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

class Rolling : public RepairTest {
 protected:
  void drain(const Node& node) {
    steer([&](wire::Steer& s) { s.set_drain(node.name()); });
  }
};

TEST_F(Rolling, SealedExtentsGetNewHoldersWhileEveryRollFails) {
  start({.racks = 20, .limits = {.extent_records = 2}});
  ScriptedSession owner = fill("s", 2, 0);
  run_for(10s);
  owner.client().crash();
  ASSERT_EQ(manifest("s").extents_size(), 2);
  GatePtr no_new_extents = cluster().network().hold(requests(wire::Request::kAgree));
  // The two spare slots cannot make up for three.
  const std::vector<Node*> old = holders("s");
  for (int slot = 0; slot < 3; ++slot) old[slot]->power_off();
  EXPECT_TRUE(within(10min, [&] { return is_whole("s"); }));
  EXPECT_TRUE(names("s", *old[0]));

  no_new_extents.reset();
  EXPECT_TRUE(within(2min, [&] { return !names("s", *old[0]) && status().troubles().empty(); }));
  expect_intact("s");
}

TEST_F(Rolling, ADrainedNodeTakesNoNewDataInPlaceOfFullOnesUntilItsDrainIsCancelled) {
  Shape shape{.racks = 3};
  shape.server.founding.set_tolerance(1);
  start(shape);
  Node& drained = cluster().add_node("fourth");
  Node& small = cluster().nodes()[0];
  small.crash();
  small.set_memory(Memory(64 * kKiB));
  small.start();
  run_for(10s);
  drain(drained);
  ScriptedSession owner = fill("s", 0, 0);
  while (owner.append(text_of("x", 512), {.critical = true}).ok() &&
         small.server().report().memory().free_bytes() > kKiB) {
  }
  EXPECT_EQ(ScriptedSession::create(cluster().client("a"), "next").outcome(), "full");
  EXPECT_FALSE(names("s", drained));

  steer([&](wire::Steer& s) { s.set_undrain(drained.name()); });
  run_for(10s);
  EXPECT_TRUE(ScriptedSession::create(cluster().client("a"), "next").ok());
}

TEST_F(Rolling, ADrainedNodeStillTakesNewDataIfTheOtherRacksAreTooFew) {
  Shape shape{.racks = 3};
  shape.server.founding.set_tolerance(1);
  start(shape);
  drain(cluster().nodes()[0]);
  leave("s", 1, 1);
  run_for(10min);
  expect_intact("s");
  EXPECT_EQ(count("repair.rolls"), 0);
}

}  // namespace
}  // namespace shardkeep::sim
