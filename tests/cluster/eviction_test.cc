#include <thread>

#include "app/cli/commands.h"
#include "io/monitor/repair_totals.h"
#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

constexpr Shape kShape{.racks = 14, .memory_mib = 16};
constexpr size_t kBlockBytes = 512 * kKiB;
constexpr size_t kSessionBytes = 8 * kBlockBytes;
// Without their parity.
constexpr int kSessionsInMemory = kMiB * kShape.racks * kShape.memory_mib / kSessionBytes;

class Eviction : public ClusterTest {
 protected:
  void set_min_idle(std::chrono::milliseconds time) {
    wire::Steer steer;
    steer.set_min_idle_ms(time.count());
    cli::run_admin({.seeds = cluster->seeds()}, steer);
  }
};

// Whether the session is there. If it is not whole, it must be not found, also in mid-read.
bool read_whole(Client& client, int number) {
  auto session = client.open(std::to_string(number));
  if (session.is(ErrorCode::kNotFound)) return false;
  Session reader = must(std::move(session));
  const auto expected = content(number, kSessionBytes);
  EXPECT_EQ(reader.size(), kSessionBytes / kBlockBytes);
  for (uint32_t index = 0; index < reader.size(); ++index) {
    auto block = reader.read(index);
    if (block.is(ErrorCode::kNotFound)) return false;
    EXPECT_TRUE(same(must(std::move(block)).data,
                     ByteView(expected).subspan(index * kBlockBytes, kBlockBytes)));
  }
  return true;
}

TEST_F(Eviction, AClusterThatIsOfferedThreeTimesItsMemoryAcceptsEveryWrite) {
  Session kept = start(kShape);
  append_mixed(kept, 6);
  set_min_idle(200ms);
  Client client = cluster->connect();
  for (int number = 0; number < 3 * kSessionsInMemory; ++number) {
    Session session = must(client.create(std::to_string(number), {.evictable = true}));
    must(session.extend(content(number, kSessionBytes), {}, kBlockBytes));
    // However fast the machine is, the sessions that are too young to go must fit in memory.
    std::this_thread::sleep_for(20ms);
  }

  int left = 0;
  for (int number = 0; number < 3 * kSessionsInMemory; ++number) {
    left += read_whole(client, number) ? 1 : 0;
  }
  EXPECT_GT(left, kSessionsInMemory / 4);
  EXPECT_FALSE(read_whole(client, 0));
  EXPECT_GT(RepairTotals(cluster->report()).evicted_sessions, kSessionsInMemory);
  const Tally lost = read_back(kept);
  EXPECT_EQ(lost.lost_critical + lost.lost_bulk, 0);
}

}  // namespace
}  // namespace shardkeep::rig
