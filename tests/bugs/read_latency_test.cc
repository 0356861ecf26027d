// Working sessions' reads while racks lose power, as in workloads/power-fast.toml.
#include <gmock/gmock.h>

#include <algorithm>
#include <deque>

#include "sim/cluster/script.h"
#include "tests/bugs/known_bug.h"

namespace shardkeep::sim {
namespace {

constexpr uint64_t kTenGbit = 1'250'000'000;
constexpr int kServers = 4;
constexpr int kDisplaced = 12;
constexpr size_t kReadsInFiveSeconds = 500;

class PowerFailure : public testing::Test {
 protected:
  // A server's processes share its link.
  Client& process(const std::string& name, int number) {
    const std::string server = "server " + std::to_string(number % kServers);
    Host& host = cluster_.network().host(name + std::to_string(number), server);
    host.rack->up.set_rate(kTenGbit);
    host.rack->down.set_rate(kTenGbit);
    return cluster_.client(host.name);
  }

  ScriptedSession filled(Client& client, const std::string& name, int blocks) {
    ScriptedSession session = *ScriptedSession::create(client, name);
    for (int i = 0; i < blocks; ++i) EXPECT_TRUE(session.append(block_, {.critical = true}).ok());
    return session;
  }

  void fetch_all(Handle& handle, StreamId stream) {
    handle.next(stream, 30s, [=, this, &handle](const Result<std::optional<Block>>& next) {
      ASSERT_TRUE(next.ok());
      *next ? fetch_all(handle, stream) : void(++resumed_);
    });
  }

  void resume(int number) {
    const std::string name = "displaced " + std::to_string(number);
    process("heir", number).resume(name, 30s, [this](const Result<HandlePtr>& handle) {
      ASSERT_TRUE(handle.ok());
      fetch_all(**handle, (*handle)->open_stream(Blocks::kCritical, {}));
    });
  }

  double read_p99_ms() {
    World& world = cluster_.world();
    std::vector<Duration> times;
    for (size_t i = 0; i < kReadsInFiveSeconds; ++i) {
      working_[i % kServers].handle().read(i % 3, {}, 30s, [&, began = world.now()](auto block) {
        EXPECT_TRUE(block.ok());
        times.push_back(world.now() - began);
      });
      world.run_for(10ms);
    }
    world.run_until([&] { return times.size() == kReadsInFiveSeconds; }, 1min);
    std::ranges::sort(times);
    return times[times.size() * 99 / 100 - 1] / 1.0ms;
  }

  // Three of 24 racks lose power. Gives the p99 of the next five seconds over the usual one.
  double slowdown(int resumes) {
    for (int i = 0; i < kServers; ++i) {
      working_.push_back(filled(process("worker", i), "working " + std::to_string(i), 3));
    }
    for (int i = 0; i < kDisplaced; ++i) {
      const std::string name = "displaced " + std::to_string(i);
      filled(cluster_.client("owner of " + name), name, 48).client().crash();
    }
    for (Node& node : cluster_.nodes()) {
      node.host().in.set_rate(kTenGbit);
      node.host().out.set_rate(kTenGbit);
    }
    read_p99_ms();  // The windows open.
    const double usual_ms = read_p99_ms();

    for (const int rack : {3, 11, 19}) cluster_.nodes()[rack].power_off();
    for (int i = 0; i < resumes; ++i) resume(i);
    const double during_ms = read_p99_ms();
    EXPECT_EQ(resumed_, resumes);
    EXPECT_GT(cluster_.world().count("repair.bytes_rebuilt"), 0);
    return during_ms / usual_ms;
  }

  const std::string block_ = std::string(2 * kMiB, 'b');
  Cluster cluster_{{.racks = 24, .arena_bytes = 192 * kMiB}};
  std::deque<ScriptedSession> working_;
  int resumed_ = 0;
};

// The slow reads come before repair has begun. Each resume keeps 576 KiB or more waiting in the
// links' queues, and first overshoots that by up to 4 ms of its rate (flow/window.cc).
TEST_F(PowerFailure, ReadsKeepTheirLatencyWhileTheDisplacedSessionsResume) {
  KNOWN_BUG("H7", R"(slowdown\(kDisplaced\))");
  EXPECT_LE(slowdown(kDisplaced), 1.2);
}

TEST_F(PowerFailure, ControlWithRepairButNoResumes) { EXPECT_LE(slowdown(0), 1.2); }

}  // namespace
}  // namespace shardkeep::sim
