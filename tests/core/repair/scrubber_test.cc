// The scrubber reaches every fragment, however often its node restarts.
#include "tests/core/repair/rig.h"
#include "tests/rig/arena.h"

namespace shardkeep::sim {
namespace {

using Scrubbing = RepairTest;

// A round over these records takes a second, which is longer than any one process lives.
TEST_F(Scrubbing, ReachesTheLastFragmentOfANodeThatNeverStaysUpForARound) {
  Shape shape{.racks = 3, .arena_bytes = 4 * kMiB};
  shape.server.founding.set_tolerance(1);
  start(shape);
  ScriptedSession owner = fill("s", 0, 0);
  for (int i = 0; i < 2000; ++i) ASSERT_TRUE(owner.append("small").ok());
  Node& node = *holders("s")[0];
  const auto fragments = list_fragments(node.memory());
  const FragmentLocation last = std::ranges::max(*fragments, {}, &FragmentLocation::record);
  node.crash();
  node.memory()[last.offset] ^= std::byte{1};
  // No steward's listing or move may find it in the scrubber's place.
  const GatePtr listings = cluster().network().hold(requests(wire::Request::kList));
  for (int i = 0; i < 50; ++i) {
    node.start();
    run_for(500ms);
    node.crash();
  }
  const ArenaSnapshot snapshot(cluster());
  EXPECT_TRUE(std::ranges::all_of(snapshot.fragments(), &ArenaSnapshot::Fragment::intact));
}

}  // namespace
}  // namespace shardkeep::sim
