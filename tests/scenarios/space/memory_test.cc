#include "core/placement/room.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

constexpr size_t kBlockBytes = 64 * kKiB;

Room room_in(Scenario& s) {
  std::vector<uint64_t> free_by_rack;
  for (Node& node : s.nodes()) free_by_rack.push_back(node.server().report().memory().free_bytes());
  return estimate_room({}, free_by_rack);
}

// One session that kept its racks would fill 10 or 12 of them, and leave too few for an extent.
TEST(Memory, OneSessionCanUseNearlyAllTheRoomThatTheClusterIsSaidToHave) {
  for (const auto& [racks, critical] : {std::pair(20, false), {20, true}, {26, false}}) {
    Scenario s(Shape{.racks = racks, .arena_bytes = kMiB});
    const Room room = room_in(s);
    const uint64_t promised = critical ? room.critical_bytes : room.bulk_bytes;
    ScriptedSession a = s.create("a");
    uint64_t stored = 0;
    while (a.append(std::string(kBlockBytes, 'x'), {.critical = critical}).ok())
      stored += kBlockBytes;
    EXPECT_GT(stored, 0.9 * promised) << racks << " racks";
    EXPECT_LE(stored, promised) << racks << " racks";
  }
}

// Every extent on so small a cluster is sparse, and the last ones are a few blocks each.
TEST(Memory, CompactionOnANearlyFullClusterComesToAnEnd) {
  Scenario s(Shape{.racks = 20, .arena_bytes = kMiB, .limits = {.sparse_extents = 2}});
  ScriptedSession a = s.create("a");
  for (uint64_t left = room_in(s).bulk_bytes * 4 / 5 / kBlockBytes; left > 0; --left) {
    ASSERT_TRUE(a.append(std::string(kBlockBytes, 'x')).ok());
  }
  s.wait(5s);
  const uint64_t position = s.position();
  s.wait(5s);
  EXPECT_EQ(s.position(), position);
}

}  // namespace
}  // namespace shardkeep::sim
