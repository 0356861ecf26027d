// One slow node holds back the repair of no other slot, and is still used if there is no other.
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

class SlowNode : public RepairTest {
 protected:
  static constexpr int kBlocks = 48;

  // The session is large enough for its old holders to help with decoding.
  void store(Shape shape) {
    start(std::move(shape));
    ScriptedSession owner = *ScriptedSession::create(cluster().client("owner"), "s");
    for (int i = 0; i < kBlocks; ++i)
      ASSERT_TRUE(owner.append(std::string(512 * kKiB, 'b'), {.critical = true}).ok());
    owner.client().crash();
    run_for(5s);
    old = holders("s");
    std::erase(old, &steward("s"));
  }
  bool all_have(int fragments) { return std::ranges::min(copies("s")) >= fragments; }

  std::vector<Node*> old;
};

TEST_F(SlowNode, AHelperThatReadsSlowlyIsRelievedOfItsBlocks) {
  store({.racks = 20, .arena_bytes = 16 * kMiB});
  old[3]->host().in.set_rate(5'000);
  for (int i = 0; i < 2; ++i) old[i]->power_off();
  run_for(40s);
  EXPECT_TRUE(all_have(kCriticalCopies));
}

TEST_F(SlowNode, ANewHolderThatNoOtherCanStandInForGetsAllItsFragments) {
  store({.racks = 14, .arena_bytes = 16 * kMiB});
  cluster().add_node("new").host().in.set_rate(20'000);
  run_for(5s);
  for (int i = 0; i < 3; ++i) old[i]->power_off();
  run_for(1min);
  EXPECT_TRUE(all_have(kCriticalCopies - 1));
  run_for(10min);
  EXPECT_TRUE(all_have(kCriticalCopies));
  EXPECT_GT(count("repair.slow_nodes"), 0);
}

}  // namespace
}  // namespace shardkeep::sim
