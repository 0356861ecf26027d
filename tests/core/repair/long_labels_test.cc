// The labels of racks take nothing from the length that a session can reach.
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

class LongLabels : public RepairTest {
 protected:
  size_t blocks_that_fit(size_t label_bytes) {
    start({.racks = 0, .limits = {.extent_records = 4, .manifest_bytes = 10 * kKiB}});
    for (char rack = 'a'; rack < 'a' + 16; ++rack)
      cluster().add_node(std::string(label_bytes, rack));
    run_for(20s);
    ScriptedSession owner = fill("s", 0, 0);
    Texts& written = written_["s"] = {};
    while (written.size() < 1000 && owner.append("text").ok()) {
      written.emplace_back("text");
      run_for(100ms);
    }
    EXPECT_THAT(owner.append("text").outcome(), testing::HasSubstr("full"));
    holders("s")[0]->power_off();
    EXPECT_TRUE(
        within(5min, [&] { return count("repair.swaps") > 0 && status().busy_sessions() == 0; }));
    EXPECT_EQ(status().degraded_blocks(), 0);
    expect_intact("s");
    return written.size();
  }
};

TEST_F(LongLabels, LeaveRoomForAsManyBlocksAsShortOnesAndForTheirRepair) {
  const size_t with_short_ones = blocks_that_fit(7);
  EXPECT_GT(with_short_ones, 50);
  EXPECT_NEAR(blocks_that_fit(255), with_short_ones, 4);
}

}  // namespace
}  // namespace shardkeep::sim
