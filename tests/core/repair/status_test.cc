// The figures of `shardkeep status`, while they change.
#include "io/monitor/repair_totals.h"
#include "tests/core/repair/rig.h"
#include "tests/rig/arena.h"

namespace shardkeep::sim {
namespace {

class Totals : public RepairTest {
 protected:
  RepairTotals totals() {
    ClusterReport seen;
    for (Node& node : cluster().nodes()) {
      if (node.is_answering()) seen.nodes.push_back({{}, "up", node.server().report()});
    }
    return RepairTotals(seen);
  }

  // Every count of lost blocks that `status` shows during that time.
  std::set<uint64_t> lost_counts_during(Duration span) {
    std::set<uint64_t> counts;
    within(span, [&] { return counts.insert(totals().lost_blocks), false; });
    return counts;
  }

  // Returns the three holders whose crash has cost "s" its three bulk blocks.
  std::vector<Node*> lose_three_blocks() {
    start();
    leave("s", 2, 3);
    std::vector<Node*> crashed = holders("s");
    crashed.resize(3);
    for (Node* node : crashed) node->crash();
    run_for(1min);
    EXPECT_EQ(totals().lost_blocks, 3);
    return crashed;
  }
};

using Seen = std::set<uint64_t>;

TEST_F(Totals, LostBlocksStayCountedWhileOneStewardAfterAnotherFails) {
  lose_three_blocks();
  Node& first = steward("s");
  first.crash();
  EXPECT_EQ(lost_counts_during(20s), Seen{3});
  first.start();
  EXPECT_EQ(lost_counts_during(20s), Seen{3});
  for (int i = 0; i < 3; ++i) {
    steward("s").power_off();
    EXPECT_EQ(lost_counts_during(30s), Seen{3});
  }
}

TEST_F(Totals, LostBlocksStayCountedWhileTheEndOfTheLogIsUnreachable) {
  lose_three_blocks();
  std::vector<Node*> silent = holders("s");
  silent.resize(8);
  for (Node* node : silent) node->process().pause();
  EXPECT_EQ(*lost_counts_during(2min).begin(), 3);
}

TEST_F(Totals, TheCountEndsWhenTheBlocksReturn) {
  for (Node* node : lose_three_blocks()) node->start();
  run_for(10s);
  EXPECT_EQ(lost_counts_during(1min), Seen{0});
}

TEST_F(Totals, TheCountEndsWhenTheSessionIsDeleted) {
  lose_three_blocks();
  ASSERT_TRUE(ScriptedSession::remove(cluster().client("operator"), "s").ok());
  run_for(10s);
  EXPECT_EQ(lost_counts_during(1min), Seen{0});
}

TEST_F(Totals, OneEarlyFragmentGivesNoEstimate) {
  ClusterReport seen{.nodes = {{}}};
  wire::RepairReport& report = *seen.nodes[0].report.mutable_repair();
  report.set_busy_sessions(1);
  report.set_bytes_left(1000 * kMiB);
  report.set_recent_bytes(kMiB);
  report.set_recent_byte_seconds(2 * kMiB);
  EXPECT_EQ(RepairTotals(seen).seconds_left(), std::nullopt);
}

// One node does all the work, at its cap, so the true rate is even.
TEST_F(Totals, EveryEstimateOfARepairIsNearTheTimeThatItThenTakes) {
  start({.racks = 15});
  leave("s", 0, 120);
  steer([](wire::Steer& s) { s.set_cap_bytes_per_s(2 * kBlockBytes), s.set_eager(true); });
  // A tiny repair just before must not set the rate.
  leave("tiny", 0, 1);
  Node& corrupted = *holders("tiny")[0];
  const auto fragments = list_fragments(corrupted.memory());
  for (const auto& fragment : *fragments) {
    if (raw(fragment.extent) != manifest("tiny").extents(0).id()) continue;
    corrupted.memory()[fragment.offset] ^= std::byte{1};
  }
  ASSERT_TRUE(within(2min, [&] { return count("repair.bytes_rebuilt") > 0; }));
  run_for(3s);
  holders("s")[0]->power_off();
  ASSERT_TRUE(within(30s, [&] { return totals().bytes_left > 0; }));
  std::vector<std::optional<uint64_t>> estimates;  // One for each second.
  while (totals().bytes_left > 0 && estimates.size() < 300) {
    estimates.push_back(totals().seconds_left());
    run_for(1s);
  }
  ASSERT_GT(estimates.size(), 25);
  for (size_t second = 0; second < estimates.size(); ++second) {
    const auto left = static_cast<double>(estimates.size() - second);
    EXPECT_TRUE(estimates[second] || second < 5) << second;
    if (!estimates[second]) continue;
    EXPECT_NEAR(*estimates[second], left, 2 + left / 5) << second;
  }
}

// Each steward has over 100 sessions to look at, and takes two seconds over each 16 of them.
TEST_F(RepairTest, ALossThatHasEndedIsLookedAtBeforeOtherSessions) {
  start({.racks = 14, .arena_bytes = 8 * kMiB});
  for (int i = 0; i < 1500; ++i) {
    const auto created = ScriptedSession::create(cluster().client("owner"), std::to_string(i));
    ASSERT_TRUE((*created).append("bulk").ok());
    (*created).close();
  }
  steer([](wire::Steer& s) { s.set_paused(true); });
  run_for(5s);
  const GatePtr slow = cluster().network().hold(replies(wire::Request::kList));
  const auto seconds_until = [&](const std::function<bool()>& holds) {
    int seconds = 0;
    for (; seconds < 60 && !holds(); seconds += 2, run_for(200ms)) {
      run_for(1800ms);
      slow->release();
    }
    return seconds;
  };
  for (int i = 0; i < 3; ++i) cluster().nodes()[i].crash();
  ASSERT_LT(seconds_until([&] { return status().lost_blocks() > 0; }), 60);
  for (int i = 0; i < 3; ++i) cluster().nodes()[i].start();
  EXPECT_LE(seconds_until([&] { return status().lost_blocks() == 0; }), 8);
}

}  // namespace
}  // namespace shardkeep::sim
