// Zones of unequal size.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// Seven zones have one rack each, and the eighth has seven. Nothing fails but that zone. A write
// may be refused, but one that is acknowledged must last.
int blocks_lost_with_the_large_zone(int racks_with_little_memory) {
  Scenario s({.racks = 0, .arena_bytes = 4 * kMiB, .small_nodes = racks_with_little_memory});
  for (int rack = 0; rack < 14; ++rack) {
    s.add_node(fmt::format("rack-{}", rack), fmt::format("zone-{}", std::min(rack, 7)));
  }
  s.wait(30s);
  const std::string block(32 * kKiB, 'x');
  std::vector<std::string> stored;
  for (int i = 0; i < 40; ++i) {
    const std::string name = "s" + std::to_string(i);
    const auto created = ScriptedSession::create(s.client("writer"), name);
    if (!created.ok()) continue;
    if ((*created).append(block).ok()) stored.push_back(name);
    (*created).close();
  }
  EXPECT_FALSE(stored.empty());
  s.wait(5min);
  for (int rack = 7; rack < 14; ++rack) s.nodes()[rack].power_off();
  s.wait(30s);
  return std::ranges::count_if(stored, [&](const std::string& name) {
    const auto opened = ScriptedSession::open(s.client("reader"), name);
    return !opened.ok() || (*opened).blocks() != std::vector{block};
  });
}

// If the racks with room cannot hold even the narrowest code, code_for_zones returns it anyway.
TEST(UnequalZones, LoseNothingWithTheLargeOneWhileSmallOnesAreFull) {
  KNOWN_BUG("L30", "blocks_lost_with_the_large_zone.4. Which is: [1-9]");
  EXPECT_EQ(blocks_lost_with_the_large_zone(4), 0);
}
TEST(UnequalZones, ControlWithRoomInAll) { EXPECT_EQ(blocks_lost_with_the_large_zone(0), 0); }

}  // namespace
}  // namespace shardkeep::sim
