// Silent nodes that must make way in a slot while its extent has a lost block (R13).
#include "tests/core/repair/rig.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

bool is_parked(const wire::Slot& slot, const Node& node) {
  return std::ranges::count(slot.parked(), raw(node.id()), &wire::Holder::node) > 0;
}

// Three holders of a bulk block have crashed, and their slots have new nodes beside them.
class Parking : public RepairTest {
 protected:
  void SetUp() override {
    start({.racks = 30});
    owner.emplace(fill("s", 1, 1));
    old = holders("s");
    for (int slot = 0; slot < 3; ++slot) old[slot]->crash();
    run_for(10min);
  }

  wire::Slot first_slot() { return manifest("s").extents(0).slots(0); }
  Node& first_holder() { return *cluster().find_node(NodeId{first_slot().holder().node()}); }

  void drain_first_holder() {
    Node& holder = first_holder();
    steer([&](wire::Steer& s) { s.set_drain(holder.name()); });
    run_for(5min);
    ASSERT_FALSE(names("s", holder));
  }

  std::optional<ScriptedSession> owner;
  std::vector<Node*> old;
};

TEST_F(Parking, AParkedNodeThatReturnsBringsTheLostBlockBack) {
  drain_first_holder();
  ASSERT_TRUE(is_parked(first_slot(), *old[0]));
  old[0]->start();
  EXPECT_TRUE(within(2min, [&] { return is_whole("s") && status().troubles().empty(); }));
  expect_intact("s");
}

TEST_F(Parking, ReadersAskAParkedNodeEvenIfItCannotBeRecalled) {
  drain_first_holder();
  old[0]->start();
  ASSERT_TRUE(cluster().world().run_until([&] { return old[0]->server().ready(); }));
  for (int member = 0; member < 2; ++member) cluster().etcd().stop(member);
  run_for(30s);
  EXPECT_TRUE(is_parked(first_slot(), *old[0]));
  expect_intact("s");
}

TEST_F(Parking, AParkedNodeThatReturnsEmptyIsLetGo) {
  drain_first_holder();
  power_cycle({old[0]});
  EXPECT_TRUE(within(2min, [&] { return named_in(first_slot()).size() == 1; }));
  EXPECT_THAT(copies("s"), ElementsAre(kCriticalCopies, 7));
}

TEST_F(Parking, ParkedNodesAreLetGoOnceTheLostBlockIsWrittenAgain) {
  drain_first_holder();
  ASSERT_TRUE(owner->write(1, written_["s"][1] = text_of("again")).ok());
  EXPECT_TRUE(within(2min, [&] { return is_whole("s") && !names("s", *old[0]); }));
}

// Four slots then have two silent nodes each. The others are too few, so those need a third.
TEST_F(Parking, NoSilentNodeIsDroppedWhenTheReplacementsCrashToo) {
  old[3]->crash();
  run_for(10min);
  const std::vector<Node*> replacements = holders_of(cluster(), manifest("s").extents(0));
  for (int slot = 0; slot < 4; ++slot) replacements[slot]->crash();
  run_for(10min);
  for (int slot = 0; slot < 4; ++slot) {
    const wire::Slot named = manifest("s").extents(0).slots(slot);
    EXPECT_EQ(named_in(named).size(), 3);
    EXPECT_TRUE(names("s", *old[slot]) && names("s", *replacements[slot]));
  }
  for (int slot = 0; slot < 4; ++slot) old[slot]->start();
  EXPECT_TRUE(within(2min, [&] { return is_whole("s"); }));
  expect_intact("s");
}

TEST_F(Parking, AFullListHoldsUpADrainOnlyUntilOneOfItsNodesIsForgotten) {
  drain_first_holder();
  for (int i = 0; i < kMaxParked; ++i) {
    // The dead holder stays beside its replacement, until that one is drained.
    first_holder().crash();
    run_for(5min);
    if (i + 1 < kMaxParked) drain_first_holder();
  }
  ASSERT_EQ(first_slot().parked_size(), kMaxParked);
  Node& last = first_holder();
  steer([&](wire::Steer& s) { s.set_drain(last.name()); });
  run_for(5min);
  EXPECT_TRUE(is_parked(first_slot(), *old[0]));
  EXPECT_TRUE(names("s", last));
  ASSERT_EQ(status().troubles_size(), 1);
  EXPECT_THAT(status().troubles(0).ShortDebugString(), HasSubstr("shardkeep forget"));

  const Node& gone = *cluster().find_node(NodeId{first_slot().parked(1).node()});
  steer([&](wire::Steer& s) { s.set_forget(gone.name()); });
  EXPECT_TRUE(within(5min, [&] { return !names("s", last); }));
  old[0]->start();
  EXPECT_TRUE(within(2min, [&] { return is_whole("s"); }));
  expect_intact("s");
}

}  // namespace
}  // namespace shardkeep::sim
