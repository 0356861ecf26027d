// Sessions are spread over the zones again once there are racks for it, and not otherwise.
#include "tests/core/repair/rig.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

// Sixteen racks in four zones, so that each zone has more slots than a bulk block can lose.
class CrowdedZones : public RepairTest {
 protected:
  void SetUp() override {
    start({.racks = 16, .zones = 4, .limits = {.extent_records = 3}});
    leave("s", 2, 3);
    run_for(10s);
    before = manifest("s").SerializeAsString();
  }

  std::vector<Node*> add_four_zones() {
    std::vector<Node*> added;
    for (int rack = 0; rack < 8; ++rack) {
      added.push_back(&cluster().add_node("new-" + std::to_string(rack),
                                          "new-zone-" + std::to_string(rack / 2)));
    }
    return added;
  }

  int most_slots_in_a_zone(const std::string& session = "s") {
    int most = 0;
    const wire::Manifest now = manifest(session);
    for (const wire::Extent& extent : now.extents()) {
      std::map<std::string, int> slots;
      for (const Node* node : holders_of(cluster(), extent))
        most = std::max(most, ++slots[node->zone()]);
    }
    return most;
  }

  std::string before;
};

TEST_F(CrowdedZones, NothingMovesWhileNoZoneCouldTakeASlot) {
  run_for(1h);
  EXPECT_EQ(manifest("s").SerializeAsString(), before);
}

TEST_F(CrowdedZones, EveryExtentIsSpreadOnceZonesHaveBeenAdded) {
  ASSERT_EQ(most_slots_in_a_zone(), 4);
  add_four_zones();
  run_for(5min);
  EXPECT_EQ(most_slots_in_a_zone(), 2);
  EXPECT_TRUE(is_whole("s"));
  for (Node& node : cluster().nodes()) {
    if (node.zone() == "zone-0") node.power_off();
  }
  expect_intact("s");
}

TEST_F(CrowdedZones, ZonesThatReturnFromAFailureAreUsedWithinAMinute) {
  const std::vector<Node*> added = add_four_zones();
  run_for(5min);
  for (Node* node : added) node->crash();
  run_for(2min);
  ASSERT_GT(most_slots_in_a_zone(), 2);
  for (Node* node : added) node->start();
  run_for(1min);
  for (Node& node : cluster().nodes()) {
    if (node.zone() == "zone-0") node.power_off();
  }
  expect_intact("s");
}

TEST_F(CrowdedZones, NothingMovesToZonesThatHaveNoRoomUntilTheyHaveSome) {
  ScriptedSession large = fill("large", 0, 0);
  ASSERT_TRUE(large.append(text_of("x", 512 * kKiB)).ok());  // In fragments of 64 KiB.
  const std::vector<Node*> placed = holders("large");
  const std::vector<Node*> added = add_four_zones();
  const auto resize = [&](size_t bytes) {
    for (Node* node : added) {
      node->crash();
      node->set_memory(Memory(bytes));
      node->start();
    }
  };
  resize(64 * kKiB);
  // There are eight zones now, so one roll takes new blocks out of the crowded extent.
  run_for(1min);
  const wire::Manifest rolled = manifest("large");
  ASSERT_EQ(rolled.extents_size(), 2);
  EXPECT_EQ(open_extent(rolled).position(), 1);
  EXPECT_EQ(holders_of(cluster(), rolled.extents(0)), placed);
  for (const wire::Slot& slot : rolled.extents(0).slots()) EXPECT_EQ(named_in(slot).size(), 1);
  run_for(1h);
  EXPECT_EQ(manifest("large").SerializeAsString(), rolled.SerializeAsString());
  resize(cluster().shape().arena_bytes);
  run_for(30min);
  EXPECT_EQ(most_slots_in_a_zone("large"), 2);
}

// No extent counts as crowded then, so a target needs room for all that a holder has.
TEST_F(CrowdedZones, NothingMovesToAZoneWithoutRoomWhileThereAreFewerThanEight) {
  ScriptedSession large = fill("large", 0, 0);
  ASSERT_TRUE(large.append(text_of("x", 512 * kKiB)).ok());  // In fragments of 64 KiB.
  const std::string placed = manifest("large").SerializeAsString();
  Node& added = cluster().add_node("new", "new-zone");
  const auto resize = [&](size_t bytes) {
    added.crash();
    added.set_memory(Memory(bytes));
    added.start();
  };
  resize(64 * kKiB);
  run_for(1h);
  EXPECT_EQ(manifest("large").SerializeAsString(), placed);
  resize(cluster().shape().arena_bytes);
  EXPECT_TRUE(within(30min, [&] { return names("large", added); }));
}

}  // namespace
}  // namespace shardkeep::sim
