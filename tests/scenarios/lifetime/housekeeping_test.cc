// Housekeeping has no deadline, so it must not wait for room that may never come.
#include "sim/campaign/run.h"
#include "tests/scenarios/taken_memory.h"

namespace shardkeep::sim {
namespace {

// Block 0 is large, and alone in its extent, so compaction wants to move it. The cluster has room
// for small blocks only.
class MoveWithoutRoom : public testing::Test {
 protected:
  void begin_the_move(const std::function<void()>& just_before) {
    ASSERT_TRUE(a.append(std::string(200'000, 'x')).ok() && a.append("a1").ok());
    // The move waits for its block until the cluster is full.
    const GatePtr reads = s.hold(requests(Request::kGet) & from(a.host()));
    for (int i = 0; i < 40 && reads->held().empty(); ++i, s.wait(10ms))
      ASSERT_TRUE(a.write(1, "again").ok());
    ASSERT_FALSE(reads->held().empty());
    ASSERT_TRUE(a.write(1, "not to be moved").ok());
    taken = take_memory(s, 2);
    just_before();
  }

  Scenario s{Shape{.racks = 14,
                   .arena_bytes = 256 * kKiB,
                   .limits = {.extent_records = 8, .sparse_extents = 0, .dead_record_slack = 0}}};
  ScriptedSession a = s.create("a", {.evictable = true});
  std::vector<Bytes> taken;
};

// Gateways keep saying that room is being made. They do if this very session may be evicted, and
// each of its owner's rolls comes just in time to count as a use.
TEST_F(MoveWithoutRoom, DoesNotAwaitAnEvictionForEver) {
  const GatePtr promising = s.hold(replies(Request::kPrepare) & [](const Packet& packet) {
    const_cast<wire::Reply*>(packet.reply)->set_making_room(true);
    return false;
  });
  begin_the_move([] {});
  int searches = 0;
  s.network().tap([&](const Packet& packet) {
    searches += (requests(Request::kPrepare) & from(a.host()))(packet) ? 1 : 0;
  });
  s.wait(30s);
  ASSERT_GT(std::exchange(searches, 0), 10);
  s.wait(5min);
  EXPECT_EQ(searches, 0);
}

// Without etcd, no gateway says that the cluster is full.
TEST_F(MoveWithoutRoom, HoldsUpNoTruncationWhileEtcdIsDown) {
  begin_the_move([&] { s.stop_etcd(); });
  s.wait(1s);
  EXPECT_EQ(a.truncate(0).outcome(), "ok");
}

// The seed that first showed it. It means the same run only for the same code.
TEST(OwnEviction, IsNotAwaitedForEver) { EXPECT_EQ(run_seed(9532412).violation, ""); }

}  // namespace
}  // namespace shardkeep::sim
