// An append to a long session takes no more work than one to a short session.
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using LongAppends = RepairTest;

TEST_F(LongAppends, WalkAFewBlocksEachAndOverwritesAreStillCompactedAtOnce) {
  start({.racks = 15, .arena_bytes = 8 * kMiB, .limits = {.extent_records = 64}});
  ScriptedSession owner = fill("s", 0, 0);
  const auto append = [&](int blocks) {
    for (int i = 0; i < blocks; ++i) ASSERT_TRUE(owner.append("text").ok());
  };
  append(2000);
  const uint64_t before = count("compaction.blocks_walked");
  append(2000);
  EXPECT_LT(count("compaction.blocks_walked") - before, 2000 * 20);

  for (uint32_t i = 0; i < 130; ++i) ASSERT_TRUE(owner.write(i, "other").ok());
  run_for(1s);
  EXPECT_GT(manifest("s").extents(0).position(), 0);
}

}  // namespace
}  // namespace shardkeep::sim
