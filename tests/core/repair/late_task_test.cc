// A task goes on when its steward has begun another pass, and may end after that pass has looked.
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using testing::ElementsAre;
using wire::Request;

class LateTask : public RepairTest {
 protected:
  // One node has rebuilt two fragments of a bulk block. The other has yet to fetch its own.
  void SetUp() override {
    start();
    leave("s", 0, 1);
    run_for(1min);
    old = holders("s");
    // Under so low a cap, a node is not given up for being slow.
    steer([](wire::Steer& s) { s.set_cap_bytes_per_s(4 * kBlockBytes); });
    copy = cluster().network().hold(requests(Request::kRebuild) & [](const Packet& packet) {
      return packet.request->rebuild().sources_size() == 1;
    });
    power_cycle({old[0], old[1]});
    ASSERT_TRUE(within(10s, [&] { return !copy->held().empty(); }));
    power_cycle({old[2], old[3]});
    ASSERT_TRUE(within(20s, [&] { return status().lost_blocks() > 0; }));
    run_for(5s);
    ASSERT_THAT(copies("s"), ElementsAre(7));
  }

  std::vector<Node*> old;
  GatePtr copy;
};

TEST_F(LateTask, ThatBringsALostBlockBackHasItRepairedAtOnce) {
  copy.reset();
  EXPECT_TRUE(within(5s, [&] { return is_whole("s") && status().lost_blocks() == 0; }));
  expect_intact("s");
}

TEST_F(LateTask, ThatFailsLeavesRepairAtRest) {
  copy->break_off();
  run_for(10s);
  const uint64_t passes = count("repair.full_visits");
  run_for(1min);
  EXPECT_EQ(count("repair.full_visits"), passes);
  EXPECT_EQ(status().lost_blocks(), 1);
}

}  // namespace
}  // namespace shardkeep::sim
