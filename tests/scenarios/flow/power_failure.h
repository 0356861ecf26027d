// Working sessions read while racks lose power, as in workloads/power-fast.toml.
#pragma once

#include <algorithm>
#include <deque>
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {

inline constexpr uint64_t kTenGbit = 1'250'000'000;

inline constexpr int kServers = 4;

inline constexpr int kDisplaced = 12;

inline constexpr size_t kReadsInFiveSeconds = 500;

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
    process(heirs_, number).resume(name, 30s, [this](const Result<HandlePtr>& handle) {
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
  double slowdown(int resumes, int blocks_each = 48) {
    for (int i = 0; i < kServers; ++i) {
      working_.push_back(filled(process("worker", i), "working " + std::to_string(i), 3));
    }
    for (int i = 0; i < kDisplaced * 48 / blocks_each; ++i) {
      const std::string name = "displaced " + std::to_string(i);
      filled(cluster_.client("owner of " + name), name, blocks_each).client().crash();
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

  // The sessions will resume beside the working ones, on a processor that is slower than the link.
  void share_slow_processors() {
    heirs_ = "worker";
    for (int i = 0; i < kServers; ++i) process(heirs_, i).host().processor.set_cost(150us);
  }

  const std::string block_ = std::string(2 * kMiB, 'b');
  Cluster cluster_{{.racks = 24, .arena_bytes = 192 * kMiB}};
  std::deque<ScriptedSession> working_;
  std::string heirs_ = "heir";
  int resumed_ = 0;
};

}  // namespace shardkeep::sim
