// When many sessions are damaged at once, their margin is restored first, on their spare slots, and
// all else follows at a pace (journal/decisions/repair/margin-first.md).
#include "core/repair/tuning.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using wire::Request;

class SparesFirst : public RepairTest {
 protected:
  static constexpr int kSessions = 150;

  // The machines count as busy, so the pace is slow, and these few sessions have to wait.
  void start_crowd(Shape shape) {
    shape.arena_bytes = 1 * kMiB;
    start(shape);
    for (int i = 0; i < kSessions; ++i) leave(std::to_string(i), 1, 0);
    run_for(1min);
    for (Node& node : cluster().nodes()) node.host().extra_delay = 1us;
  }

  std::vector<Node*> racks(const std::vector<int>& numbers) {
    std::vector<Node*> nodes;
    for (const int number : numbers) nodes.push_back(&cluster().nodes()[number]);
    return nodes;
  }

  // Returns the bytes of their fragments.
  uint64_t power_off(const std::vector<Node*>& nodes) {
    uint64_t bytes = 0;
    for (Node* node : nodes) {
      bytes += fragment_bytes(*node);
      node->power_off();
    }
    return bytes;
  }

  bool is_repaired() {
    const wire::RepairReport report = status();
    return count("repair.bytes_rebuilt") > 0 &&
           report.degraded_blocks() + report.busy_sessions() == 0 && all_are_whole();
  }

  int sessions_without_votes() {
    return static_cast<int>(std::ranges::count_if(written_, [&](const auto& entry) {
      return !std::ranges::all_of(holders(entry.first), &Node::is_up);
    }));
  }

  int sessions_naming(const Node& node) {
    return static_cast<int>(std::ranges::count_if(
        written_, [&](const auto& entry) { return names(entry.first, node); }));
  }

  uint64_t crowded_sessions() {
    uint64_t sessions = 0;
    for (Node& node : cluster().nodes())
      sessions += node.server().report().repair().crowded_sessions();
    return sessions;
  }

  void expect_all_intact() {
    for (const auto& [session, blocks] : written_) expect_intact(session);
  }
};

TEST_F(SparesFirst, RestoreTheMarginWhileNoSessionCanRoll) {
  start_crowd({.racks = 22});
  GatePtr no_rolls = cluster().network().hold(requests(Request::kAgree));
  const uint64_t lost = power_off(racks({3, 11, 19}));
  EXPECT_TRUE(within(8s, [&] { return count("repair.bytes_rebuilt") > lost * 9 / 10; }));
  EXPECT_GT(status().busy_sessions(), kSessions / 2) << "a repair has not ended until its roll";

  no_rolls.reset();
  EXPECT_TRUE(within(1min, [&] { return is_repaired() && sessions_without_votes() == 0; }));
  EXPECT_EQ(count("repair.bytes_rebuilt"), lost);
}

TEST_F(SparesFirst, LeaveNoneForTheNextFailureWhichGetsNewHoldersInstead) {
  start_crowd({.racks = 22});
  uint64_t lost = power_off(racks({3, 11, 19}));
  ASSERT_TRUE(within(20s, [&] { return is_repaired(); }));
  ASSERT_GT(sessions_naming(cluster().nodes()[3]), kSessions / 3);
  lost += power_off(racks({4, 12, 20}));
  EXPECT_TRUE(within(20s, [&] { return is_repaired() && sessions_without_votes() == 0; }));
  EXPECT_EQ(count("repair.bytes_rebuilt"), lost);
  power_off(racks({5, 13, 21}));
  expect_all_intact();
}

TEST_F(SparesFirst, AreFreeAgainOnceNodesThatStayAwayHaveBeenReplaced) {
  start_crowd({.racks = 22});
  power_off(racks({3, 11}));
  ASSERT_TRUE(within(20s, [&] { return is_repaired(); }));
  const uint64_t decoded = count("repair.bytes_decoded");
  ASSERT_GT(sessions_naming(cluster().nodes()[3]), kSessions / 3);
  run_for(2 * repair::kNeedlessSlotKeptFor);
  EXPECT_EQ(sessions_naming(cluster().nodes()[3]) + sessions_naming(cluster().nodes()[11]), 0);
  EXPECT_TRUE(all_are_whole());
  EXPECT_EQ(count("repair.bytes_decoded"), decoded);
}

// Reads make the rolls gentle, so even these few sessions wait, and turn to their spare slots.
TEST_F(SparesFirst, AreFreeAgainAtOnceIfFewSessionsWereDamaged) {
  start({.racks = 20});
  for (int i = 0; i < 8; ++i) leave(std::to_string(i), 2, 0);
  run_for(1min);
  const std::vector<Node*> victims = racks({0, 1, 2});
  power_off(victims);
  Request read;
  read.set_priority(wire::PACED);
  read.mutable_get();
  ASSERT_TRUE(within(20s, [&] {
    for (Node& node : cluster().nodes()) {
      if (node.is_up()) ask(node, read);
    }
    return is_repaired() && sessions_without_votes() == 0;
  }));
  ASSERT_GT(count("repair.spares_first"), 0);
  run_for(1s);
  for (Node* victim : victims) EXPECT_EQ(sessions_naming(*victim), 0);
  EXPECT_TRUE(all_are_whole());
}

TEST_F(SparesFirst, DoNotHoldUpTheDrainOfANodeThatIsDown) {
  start_crowd({.racks = 22});
  power_off(racks({3, 11}));
  ASSERT_TRUE(within(20s, [&] { return is_repaired(); }));
  Node& dead = cluster().nodes()[3];
  ASSERT_GT(sessions_naming(dead), kSessions / 3);
  steer([&](wire::Steer& s) { s.set_drain(dead.name()); });
  EXPECT_TRUE(within(20s, [&] { return sessions_naming(dead) == 0; }));
}

TEST_F(SparesFirst, AreRebuiltOnceThoughTwoRacksAreCutOffAgainAndAgain) {
  start_crowd({.racks = 22});
  const std::vector<Node*> victims = racks({3, 11});
  uint64_t decoded_at_first = 0;
  for (int flap = 0; flap < 6; ++flap) {
    GatePtr cut = cluster().network().isolate({&victims[0]->host(), &victims[1]->host()});
    run_for(15s);
    if (flap == 0) decoded_at_first = count("repair.bytes_decoded");
    cut.reset();
    run_for(15s);
  }
  EXPECT_GT(count("repair.spares_first"), kSessions / 2);
  EXPECT_EQ(count("repair.bytes_decoded"), decoded_at_first);
  EXPECT_LE(count("repair.bytes_rebuilt"), decoded_at_first / 8 * 2);
  expect_all_intact();
}

TEST_F(SparesFirst, AreRebuiltOnceThoughTwoRacksLosePowerAgainAndAgain) {
  start_crowd({.racks = 22});
  const std::vector<Node*> victims = racks({3, 11});
  const uint64_t held = fragment_bytes(*victims[0]) + fragment_bytes(*victims[1]);
  for (int flap = 0; flap < 6; ++flap) {
    power_off(victims);
    run_for(15s);
    for (Node* node : victims) node->power_on();
    run_for(15s);
  }
  EXPECT_EQ(count("repair.bytes_rebuilt"), held);
  EXPECT_TRUE(all_are_whole());
  expect_all_intact();
}

TEST_F(SparesFirst, LetEverySessionOutlastASecondZone) {
  start_crowd({.racks = 27, .zones = 9});
  const uint64_t lost = power_off(racks({0, 9, 18}));
  ASSERT_TRUE(within(20s, [&] { return is_repaired(); }));
  EXPECT_GT(count("repair.spares_first"), kSessions / 2);
  EXPECT_EQ(count("repair.bytes_rebuilt"), lost);
  power_off(racks({1, 10, 19}));
  expect_all_intact();
}

TEST_F(SparesFirst, LeaveNothingToMoveWhenAZoneReturns) {
  start_crowd({.racks = 24, .zones = 8});
  const std::vector<Node*> zone = racks({0, 8, 16});
  for (Node* node : zone) node->crash();
  ASSERT_TRUE(within(20s, [&] { return is_repaired(); }));
  const uint64_t moved = count("repair.bytes_moved");
  for (Node* node : zone) node->start();
  run_for(1min);
  EXPECT_LT(count("repair.bytes_moved") - moved, moved / 20);
  EXPECT_EQ(crowded_sessions(), 0);
}

// Without a grace the zone's slots are replaced at once, which crowds the other zones.
TEST_F(SparesFirst, SessionsThatAZoneHasLeftCrowdedAreSpreadSlowlyAfterItsReturn) {
  constexpr int kStewards = 24;
  start({.racks = kStewards, .zones = 8, .arena_bytes = 2 * kMiB});
  steer([](wire::Steer& s) { s.set_eager(true); });
  for (int i = 0; i < 4 * kSessions; ++i) leave(std::to_string(i), 1, 0);
  const std::vector<Node*> zone = racks({0, 8, 16});
  for (Node* node : zone) node->crash();
  run_for(30s);
  ASSERT_EQ(count("repair.spreadings"), 0);
  for (Node* node : zone) node->start();
  ASSERT_TRUE(within(20s, [&] { return count("repair.spreadings") > 0; }));
  run_for(1s);
  const auto most = (repair::kTidyingBurst + 1s / repair::kTidyingGap + 2) * kStewards;
  EXPECT_LE(count("repair.spreadings"), most);
  run_for(1min);
  EXPECT_GT(count("repair.spreadings"), 2 * most);
  EXPECT_EQ(crowded_sessions(), 0);
}

TEST_F(SparesFirst, AreUsedAtOnceIfRacksWithDisksFailTogetherAndTrimmedAfterTheirReturn) {
  start_crowd({.racks = 22, .disk_bytes = 8 * kMiB});
  const std::vector<Node*> victims = racks({3, 11});
  for (Node* node : victims) node->power_off();
  ASSERT_TRUE(within(10s, [&] { return count("repair.bytes_decoded") > 0; }));
  ASSERT_TRUE(
      within(10s, [&] { return status().degraded_blocks() + status().busy_sessions() == 0; }));
  const uint64_t decoded = count("repair.bytes_decoded");
  EXPECT_GT(decoded, kSessions / 2 * kBlockBytes);
  for (Node* node : victims) node->power_on();
  run_for(2 * repair::kPenaltyHalfLife + 1min);
  EXPECT_GE(count("repair.trims"), decoded / kBlockBytes * 9 / 10);
  EXPECT_EQ(count("repair.bytes_decoded"), decoded);
  expect_all_intact();
}

TEST_F(SparesFirst, AreNotUsedForRacksWithDisksThatAreLateAfterTheSitesPowerCut) {
  start_crowd({.racks = 22, .disk_bytes = 8 * kMiB});
  for (Node& node : cluster().nodes()) node.power_off();
  for (int node = 2; node < 22; ++node) cluster().nodes()[node].power_on();
  run_for(2min);
  EXPECT_EQ(count("repair.bytes_rebuilt"), 0);
}

using PausedRepair = SparesFirst;

TEST_F(PausedRepair, OnlyLooksAtEachSessionOnce) {
  start_crowd({.racks = 22});
  steer([](wire::Steer& s) { s.set_paused(true); });
  int writes = 0;
  cluster().tap_manifests([&](const wire::Manifest&) { ++writes; });
  const uint64_t passes = count("repair.full_visits");
  power_off(racks({3, 11, 19}));
  run_for(1min);
  EXPECT_EQ(writes, 0);
  EXPECT_EQ(count("repair.bytes_moved"), 0);
  EXPECT_LE(count("repair.full_visits") - passes, kSessions * 5 / 4);
  EXPECT_GT(status().degraded_blocks(), kSessions * 3 / 4);

  steer([](wire::Steer& s) { s.set_paused(false); });
  EXPECT_TRUE(within(20s, [&] { return is_repaired() && sessions_without_votes() == 0; }));
}

// Only a roll gives lost votes back.
TEST_F(PausedRepair, StillKeepsASessionFromLosingItsMajority) {
  start({.racks = 24});
  leave("s", 1, 0);
  steer([](wire::Steer& s) { s.set_paused(true); });
  const std::vector<Node*> nodes = holders("s");
  for (int slot = 9; slot < std::ssize(nodes); ++slot) nodes[slot]->power_off();
  EXPECT_TRUE(within(5min, [&] { return count("repair.rolls") > 0; }));
}

}  // namespace
}  // namespace shardkeep::sim
