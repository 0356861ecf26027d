// A change of the manifest that gets no clearance must not end the rest of a session's repair.
#include "sim/histories/run.h"
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

// A sealed extent loses two holders, and then the node to which one of their slots is moving.
class MoveToADeadNode : public Operated, public testing::WithParamInterface<uint64_t> {
 protected:
  void lose_three_racks_after_a_reboot_of(int rebooted) {
    start({.racks = 20}, GetParam());
    ScriptedSession owner = fill("s", 0, 1);
    run_for(5s);
    const std::vector<Node*> first = holders("s");
    power_cycle({first.begin(), first.begin() + rebooted});
    run_for(1min);
    for (int i = 0; i < kBlocks; ++i)
      ASSERT_TRUE(owner.append(text_of("x"), {.critical = true}).ok());
    run_for(1min);
    std::vector<Node*> dead = holders("s");
    dead.resize(kCriticalCopies);
    std::erase_if(dead, [&](Node* node) {
      return std::count(first.begin() + 3, first.begin() + kBulkCopies, node) == 0;
    });
    ASSERT_GE(dead.size(), 2);
    const GatePtr tasks = cluster().network().hold(
        requests(Request::kRebuild) | (requests(Request::kAdopt) & [](const Packet& packet) {
          return packet.request->adopt().headers_size() > 0;
        }));
    dead[0]->power_off();
    dead[1]->power_off();
    ASSERT_TRUE(within(1min, [&] { return target() != nullptr; }));
    target()->power_off();
    tasks->break_off();
  }

  Node* target() {
    const wire::Extent extent = manifest("s").extents(0);
    const auto moving = std::ranges::find_if(extent.slots(), &wire::Slot::has_incoming);
    return moving == extent.slots().end() ? nullptr
                                          : cluster().find_node(NodeId{moving->incoming().node()});
  }
  bool are_critical_blocks_whole() {
    return std::ranges::count_if(copies("s"), [](int n) { return n >= kCriticalCopies; }) ==
           kBlocks;
  }

  static constexpr int kBlocks = 5;
};

TEST_P(MoveToADeadNode, BesideALostBlockEndsAndTheOtherBlocksGetTheirParityBack) {
  lose_three_racks_after_a_reboot_of(3);
  run_for(5min);
  EXPECT_TRUE(are_critical_blocks_whole());
  EXPECT_EQ(target(), nullptr);
  EXPECT_TRUE(RepairTotals(report()).is_idle());
}

TEST_P(MoveToADeadNode, ControlEndsWithoutALostBlock) {
  lose_three_racks_after_a_reboot_of(2);
  run_for(5min);
  EXPECT_TRUE(are_critical_blocks_whole());
  EXPECT_EQ(target(), nullptr);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MoveToADeadNode, testing::Values(1, 2, 3));

// The clearance of a session with a window needs a notice, and here none arrives.
using RefusedChange = Operated;

TEST_F(RefusedChange, HoldsUpNoRebuildAndIsReported) {
  start({.racks = 20});
  fill("s", 2, 0, {.critical_last = 2}).client().crash();
  run_for(5s);
  const std::vector<Node*> old = holders("s");
  GatePtr notices = cluster().network().hold(requests(Request::kPeek) & [](const Packet& packet) {
    const wire::Notice& notice = packet.request->peek().notice();
    return notice.cancelled() != 0 || notice.retired() != 0;
  });
  GatePtr rebuilds = cluster().network().hold(requests(Request::kRebuild));
  old[0]->power_off();
  old[1]->power_off();
  ASSERT_TRUE(within(1min, [&] { return !rebuilds->held().empty(); }));
  Node& target = *cluster().find_node(NodeId{manifest("s").extents(0).slots(0).incoming().node()});
  rebuilds.reset();
  run_for(1min);
  EXPECT_THAT(copies("s"), testing::Each(kCriticalCopies));
  ASSERT_EQ(status().troubles_size(), 1);
  EXPECT_THAT(status().troubles(0).why(), testing::HasSubstr("may still be needed"));
  target.power_off();
  run_for(5min);
  EXPECT_THAT(copies("s"), testing::Each(testing::Ge(kCriticalCopies)));
  notices.reset();
  EXPECT_TRUE(within(3min, [&] { return is_whole("s") && status().troubles().empty(); }));
}

TEST(RepairBesideLostBlocks, GivesTheOtherBlocksTheirParityBack) {
  EXPECT_EQ(histories::run_history(56838291796, {}).violation, "");
}

}  // namespace
}  // namespace shardkeep::sim
