// A client, or all nodes, get more calls than their processors can serve.
#pragma once

#include <fmt/format.h>
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {

// Calls arrive at random, five reads to one write, whatever becomes of the earlier ones.
struct Load {
  static constexpr int kSessions = 15;
  static constexpr int kUsualCallsPerS = 36;
  static constexpr Duration kSpan = 5s;

  explicit Load(uint64_t seed = 1) : s({.racks = 20, .arena_bytes = 16 * kMiB}, seed) {
    for (int i = 0; i < kSessions; ++i) {
      sessions.push_back(*ScriptedSession::create(client, fmt::format("s{}", i)));
      EXPECT_TRUE(sessions.back().append(block, kCritical).ok());
    }
  }

  // Returns how many calls have succeeded meanwhile.
  int offer(int load) {
    for (const Duration end = s.world().now() + kSpan; s.world().now() < end; s.wait(1ms)) {
      if (s.world().random().below(1000) >= static_cast<uint64_t>(load * kUsualCallsPerS)) continue;
      ScriptedSession& session = sessions[s.world().random().below(kSessions)];
      if (++offered % 6 == 0) {
        writes.push_back(session.write(0, block, kCritical));
      } else {
        reads.push_back(session.read(0));
      }
    }
    const auto succeeded = [](const auto& calls) {
      return std::count_if(calls.begin(), calls.end(),
                           [](const auto& call) { return call.is_ready() && call.ok(); });
    };
    const int done = static_cast<int>(succeeded(reads) + succeeded(writes));
    return done - std::exchange(done_before, done);
  }

  Duration usual_time_per_packet() {
    const uint64_t before = client.host().requests_sent;
    offer(1);
    return kSpan / static_cast<int64_t>(2 * (client.host().requests_sent - before));
  }

  // The calls done in the worst span, in percent of those in the best, or of those offered.
  // The client has the time for five times the usual packets, and drops what exceeds its queue.
  int worst_goodput(size_t queue_packets) {
    client.host().processor.set_cost(usual_time_per_packet() / 5, queue_packets);
    std::vector<std::pair<int, int>> spans;
    int best = 0;
    for (const int load : {1, 2, 2, 4, 4, 8, 8, 1, 1}) {
      const int offered_before = offered;
      const int done = offer(load);
      spans.emplace_back(offered - offered_before, done);
      best = std::max(best, done);
    }
    int worst = 100;
    for (const auto& [calls, done] : spans) {
      worst = std::min(worst, 100 * done / std::min(best, calls));
    }
    s.wait(kScriptTimeout);
    return worst;
  }

  // TCP sends a dropped packet again after that time.
  int worst_goodput_with_drops(Duration resent_after) {
    client.host().processor.set_retransmission(resent_after);
    return worst_goodput(100);
  }

  // The nodes have the time for about three times the usual packets. Ten seconds after the load,
  // each session writes once more. Returns how many have not succeeded a second after the last.
  int late_writes_after(std::initializer_list<int> loads) {
    const Duration cost = usual_time_per_packet() * static_cast<int64_t>(s.nodes().size()) / 3;
    for (Node& node : s.nodes()) node.host().processor.set_cost(cost);
    for (const int load : loads) offer(load);
    offer(1);
    offer(1);
    int late = 0;
    for (ScriptedSession& session : sessions) {
      writes.push_back(session.write(0, block, kCritical));
      s.wait(100ms);
    }
    s.wait(1s);
    for (size_t i = writes.size() - kSessions; i < writes.size(); ++i)
      late += !writes[i].is_ready() || !writes[i].ok();
    s.wait(kScriptTimeout);
    return late;
  }

  Scenario s;
  Client& client = s.client("a");
  const std::string block = std::string(128 * kKiB, 'x');
  std::vector<ScriptedSession> sessions;
  std::vector<Future<std::string>> reads;
  std::vector<Future<uint32_t>> writes;
  int offered = 0;
  int done_before = 0;
};

class RisingLoad : public testing::Test, protected Load {};

// Any change of the code shifts the luck of a single seed.
inline constexpr int kSeeds = 8;
inline constexpr int kSeedsToFindAMiss = 24;

}  // namespace shardkeep::sim
