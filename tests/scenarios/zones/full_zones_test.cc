// Repair is stuck on full nodes, and the only room is in a zone that has its share of the slots.
#include "sim/cluster/arena_snapshot.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

constexpr const char* kRoomyZone = "zone-7";

// Eight zones of two racks are full, and two racks in other zones than the last die.
class FullZones : public RepairTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start({.racks = 16, .zones = 8, .arena_bytes = 512 * kKiB}, GetParam());
    // Sessions have 16, 64 or 256 blocks. The longest leave some fragments on every spare slot.
    const size_t length = size_t{16} << 2 * (GetParam() % 3);
    for (bool has_room = true; has_room;) {
      const std::string name = fmt::format("s{}", written_.size());
      auto created = ScriptedSession::create(cluster().client("writer"), name);
      if (!created.ok()) break;
      Texts& texts = written_[name];
      while (has_room && texts.size() < length) {
        const std::string text = text_of(fmt::format("{}-{}", name, texts.size()), 16 * kKiB);
        has_room = (*created).append(text).ok();
        if (has_room) texts.push_back(text);
      }
      (*created).close();
    }
    run_for(10s);
    node(0).power_off();
    node(1).power_off();
    run_for(1min);
    ASSERT_GT(status().degraded_blocks(), 0);
  }
  Node& node(int index) { return cluster().nodes()[index]; }
  void add_racks_in(const std::vector<std::string>& zones) {
    for (const std::string& zone : zones)
      cluster().add_node(fmt::format("new-{}", cluster().nodes().size()), zone);
    run_for(10s);
  }
  bool regains_its_parity() {
    return within(3min, [&] { return status().degraded_blocks() == 0; });
  }
  void expect_no_loss_with(const std::vector<Node*>& nodes) {
    for (Node* node : nodes) node->power_off();
    for (const auto& [session, texts] : written_) expect_intact(session);
  }
  std::vector<Node*> nodes_in(const std::string& zone) {
    std::vector<Node*> nodes;
    for (Node& node : cluster().nodes()) {
      if (node.zone() == zone) nodes.push_back(&node);
    }
    return nodes;
  }
  // The one that has that part in the most moves.
  Node& drain_a_node_of_a_held_move(const wire::Holder& (wire::Slot::*part)() const) {
    std::map<NodeId, int> moves;
    for (const auto& [session, texts] : written_) {
      const wire::Manifest now = manifest(session);
      for (const wire::Extent& extent : now.extents()) {
        for (const wire::Slot& slot : extent.slots())
          moves[NodeId{(slot.*part)().node()}] += slot.has_incoming();
      }
    }
    Node& most = *std::ranges::max_element(cluster().nodes(), {}, [&](const Node& node) {
      return node.is_up() ? moves[node.id()] : -1;
    });
    steer([&](wire::Steer& s) { s.set_drain(most.name()); });
    return most;
  }
  int blocks_that_outlast_the_roomy_zone() {
    std::map<std::pair<ExtentId, RecordId>, std::set<uint32_t>> slots_outside;
    const ArenaSnapshot snapshot(cluster());
    for (const ArenaSnapshot::Fragment& fragment : snapshot.fragments()) {
      if (fragment.node->zone() != kRoomyZone)
        slots_outside[{fragment.extent, fragment.record}].insert(fragment.slot);
    }
    return std::ranges::count_if(slots_outside, [](auto& of) { return of.second.size() >= 8; });
  }
  int blocks_read_without_the_roomy_zone() {
    for (Node* node : nodes_in(kRoomyZone)) node->power_off();
    int count = 0;
    for (const auto& [session, texts] : written_) {
      const Texts read = resume_and_read(session);
      for (size_t i = 0; i < std::min(read.size(), texts.size()); ++i) count += read[i] == texts[i];
    }
    return count;
  }
};

TEST_P(FullZones, AreLeftForAZoneThatHasItsShare) {
  add_racks_in({kRoomyZone, kRoomyZone});
  ASSERT_TRUE(regains_its_parity()) << status().DebugString();
  expect_no_loss_with({&node(4), &node(5)});
}

// A slot that moves has fragments of blocks that lacked nothing, and those need them where they
// are.
TEST_P(FullZones, AreLeftWithoutAnyBlockComingToDependOnTheRoomyZone) {
  const int safe = blocks_that_outlast_the_roomy_zone();
  add_racks_in({kRoomyZone, kRoomyZone});
  ASSERT_TRUE(regains_its_parity()) << status().DebugString();
  run_for(2min);
  EXPECT_GE(blocks_read_without_the_roomy_zone(), safe);
}

TEST_P(FullZones, MayRestartInTurnWithoutAnyBlockComingToDependOnTheRoomyZone) {
  const int safe = blocks_that_outlast_the_roomy_zone();
  add_racks_in({kRoomyZone, kRoomyZone});
  ASSERT_TRUE(regains_its_parity()) << status().DebugString();
  for (int i = 2; i < 16; ++i) {
    node(i).crash();
    run_for(10s);
    node(i).start();
    run_for(20s);
  }
  EXPECT_GE(blocks_read_without_the_roomy_zone(), safe);
}

TEST_P(FullZones, AreDrainedWithoutAnyBlockComingToDependOnTheRoomyZone) {
  const int safe = blocks_that_outlast_the_roomy_zone();
  add_racks_in({kRoomyZone, kRoomyZone});
  ASSERT_TRUE(regains_its_parity()) << status().DebugString();
  run_for(2min);
  drain_a_node_of_a_held_move(&wire::Slot::holder);
  run_for(5min);
  EXPECT_GE(blocks_read_without_the_roomy_zone(), safe);
}

TEST_P(FullZones, LoseNothingWithTheRoomyZoneAfterADrainThere) {
  const int safe = blocks_that_outlast_the_roomy_zone();
  add_racks_in({kRoomyZone, kRoomyZone});
  ASSERT_TRUE(regains_its_parity()) << status().DebugString();
  run_for(2min);
  drain_a_node_of_a_held_move(&wire::Slot::incoming);
  run_for(5min);
  EXPECT_GE(blocks_read_without_the_roomy_zone(), safe);
}

TEST_P(FullZones, HoldUpNoDrainOnceOtherZonesHaveRoom) {
  add_racks_in({kRoomyZone, kRoomyZone});
  ASSERT_TRUE(regains_its_parity()) << status().DebugString();
  run_for(2min);
  const Node& old = drain_a_node_of_a_held_move(&wire::Slot::holder);
  const Node& young = drain_a_node_of_a_held_move(&wire::Slot::incoming);
  run_for(1min);
  add_racks_in({"zone-0", "zone-1", "zone-8", "zone-9"});
  const auto names_either = [&](const auto& entry) {
    return names(entry.first, old) || names(entry.first, young);
  };
  EXPECT_TRUE(within(10min, [&] { return std::ranges::none_of(written_, names_either); }))
      << status().DebugString();
}

TEST_P(FullZones, AreEvenedOutOnceOtherZonesHaveRoom) {
  add_racks_in({kRoomyZone, kRoomyZone});
  ASSERT_TRUE(regains_its_parity()) << status().DebugString();
  run_for(2min);
  add_racks_in({"zone-0", "zone-1"});
  run_for(3min);
  for (const auto& [session, texts] : written_) {
    const wire::Manifest now = manifest(session);
    for (const wire::Extent& extent : now.extents())
      EXPECT_TRUE(std::ranges::none_of(extent.slots(), &wire::Slot::has_incoming)) << session;
  }
  expect_no_loss_with(nodes_in(kRoomyZone));
}

TEST_P(FullZones, ControlAreLeftForNewZonesThatHaveRoom) {
  add_racks_in({"zone-8", "zone-9"});
  ASSERT_TRUE(regains_its_parity()) << status().DebugString();
  expect_no_loss_with({&node(4), &node(5)});
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullZones, testing::Values(12, 17, 20, 23));

}  // namespace
}  // namespace shardkeep::sim
