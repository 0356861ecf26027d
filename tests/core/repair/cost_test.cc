// What the repair of small sessions costs in requests
// (journal/decisions/repair/cheap-repair.md).
#include <map>

#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using wire::Request;

class RepairCost : public RepairTest {
 protected:
  // As in workloads/idle-thousands.toml: two small blocks, which a critical window covers.
  void leave_small_sessions(int sessions) {
    for (int i = 0; i < sessions; ++i) {
      ScriptedSession owner = *ScriptedSession::create(cluster().client("owner"), std::to_string(i),
                                                       {.critical_first = 1, .critical_last = 1});
      for (int block = 0; block < 2; ++block) ASSERT_TRUE(owner.append(text_of("block")).ok());
      owner.handle().close();
    }
    cluster().client("owner").crash();
    run_for(1min);
  }

  // Gossip and pings go on for as long as nodes are down, however many sessions there are.
  void count_requests() {
    cluster().network().tap([this](const Packet& packet) {
      if (!packet.request || packet.reply || packet.request->has_gossip()) return;
      if (packet.request->has_ping() && !is_up(*packet.to)) return;
      ++requests_;
      ++by_kind_[Request::descriptor()->FindFieldByNumber(packet.request->body_case())->name()];
    });
  }

  bool is_up(const Host& host) {
    return std::ranges::any_of(cluster().nodes(),
                               [&](Node& node) { return &node.host() == &host && node.is_up(); });
  }

  bool is_at_rest() {
    const wire::RepairReport report = status();
    return report.busy_sessions() + report.waiting_sessions() + report.degraded_blocks() == 0;
  }

  int requests_ = 0;
  std::map<std::string, int> by_kind_;
};

TEST_F(RepairCost, OneOfManySmallSessionsTakesAtMostAHundredRequests) {
  constexpr int kSessions = 800;
  start({.racks = 22, .arena_bytes = 4 * kMiB});
  leave_small_sessions(kSessions);
  count_requests();
  for (const int node : {3, 11, 19}) cluster().nodes()[node].power_off();
  ASSERT_TRUE(within(20s, [&] { return count("repair.rolls") > 0; }));
  ASSERT_TRUE(within(20s, [&] { return is_at_rest(); }));
  run_for(2s);
  const auto repaired = static_cast<int>(count("repair.rolls"));
  EXPECT_GT(repaired, kSessions * 9 / 10);
  EXPECT_LE(requests_, 100 * repaired) << testing::PrintToString(by_kind_);
  RecordProperty("requests", testing::PrintToString(by_kind_));
}

TEST_F(RepairCost, ALoneSessionIsListedOnlyOnce) {
  start({.racks = 22});
  leave_small_sessions(1);
  const std::vector<Node*> nodes = holders("0");
  count_requests();
  for (const int slot : {1, 9}) nodes[slot]->power_off();
  ASSERT_TRUE(within(20s, [&] { return count("repair.swaps") == 2 && is_at_rest(); }));
  run_for(2s);
  EXPECT_LE(by_kind_["list"], 15 + 2 * 3) << "each new holder may be listed after each step";
  EXPECT_LE(requests_, 140) << testing::PrintToString(by_kind_);
  RecordProperty("requests", testing::PrintToString(by_kind_));
}

// The steward hears nothing of the record, so only the closed mark shows that its listings are old.
TEST_F(RepairCost, WhatIsWrittenBetweenTheScanAndTheRollIsRepairedToo) {
  start({.racks = 22});
  ScriptedSession owner = fill("s", 1, 0);
  run_for(1min);
  Node& first = steward("s");
  std::vector<Node*> others = holders("s");
  std::erase(others, &first);
  GatePtr no_rolls = cluster().network().hold(requests(Request::kAgree));
  for (const int slot : {0, 1}) others[slot]->power_off();
  ASSERT_TRUE(within(30s, [&] { return !no_rolls->held().empty(); }));

  const GatePtr unheard =
      cluster().network().hold(from(owner.host()) & to({&first.host(), &others[2]->host()}));
  const GatePtr no_alerts = cluster().network().hold(requests(Request::kAlert));
  ASSERT_TRUE(owner.append(text_of("late"), {.critical = true}).ok());
  owner.client().crash();
  ASSERT_THAT(copies("s"), testing::ElementsAre(kCriticalCopies - 2, kCriticalCopies - 1));
  no_rolls.reset();
  ASSERT_TRUE(within(5s, [&] { return count("repair.rolls") > 0; }));
  run_for(300ms);
  EXPECT_EQ(copies("s"), Counts(2, kCriticalCopies));
}

}  // namespace
}  // namespace shardkeep::sim
