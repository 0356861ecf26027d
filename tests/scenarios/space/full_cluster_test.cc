// What a cluster must still do when it takes no more appends.
#include "tests/core/repair/rig.h"
#include "tests/scenarios/window.h"

namespace shardkeep::sim {
namespace {

class LongWindowInAFullCluster : public RepairTest {
 protected:
  static constexpr uint32_t kWindow = 400;

  void SetUp() override {
    start({.racks = 14, .arena_bytes = 512 * kKiB});
    session_.emplace(fill("s", 0, 2 * kWindow, {.critical_last = kWindow}));
    run_for(1min);
    ScriptedSession filler = fill("filler", 0, 0);
    for (const size_t bytes : {20'000, 1000}) {
      while (filler.append(std::string(bytes, 'x')).ok()) continue;
    }
  }

  std::optional<ScriptedSession> session_;
};

TEST_F(LongWindowInAFullCluster, IsTruncatedAndThenBecomesCritical) {
  ASSERT_EQ(session_->truncate(kWindow).outcome(), "ok");
  run_for(2min);
  EXPECT_THAT(classes_of(*session_), testing::Each(true));
  EXPECT_THAT(racks_of(cluster(), *session_), testing::Each(kCriticalCopies));
}

TEST_F(LongWindowInAFullCluster, IsTruncatedWhileEtcdIsDown) {
  for (int member = 0; member < cluster().etcd().size(); ++member) cluster().etcd().freeze(member);
  EXPECT_EQ(session_->truncate(kWindow).outcome(), "ok");
}

// Only the session's own nodes are full, and without etcd it cannot move to the empty ones.
TEST_F(LongWindowInAFullCluster, IsCriticalAtOnceIfOtherNodesHaveRoom) {
  for (int rack = 0; rack < 14; ++rack) cluster().add_node(fmt::format("empty-{}", rack));
  run_for(3s);
  for (int member = 0; member < cluster().etcd().size(); ++member) cluster().etcd().freeze(member);
  ASSERT_EQ(*truncation(*session_, kWindow), "protected");
  EXPECT_THAT(racks_of(cluster(), *session_), testing::Each(testing::Ge(kCriticalCopies - 1)));
}

// The owner cannot tell this from a cluster with room elsewhere, so it must not refuse either.
TEST_F(RepairTest, AFullClusterWithoutEtcdTakesATruncationThatFreesTooLittleForTheWindow) {
  start({.racks = 14, .arena_bytes = 128 * kKiB});
  ScriptedSession session = fill("s", 0, 0, {.critical_last = 2});
  for (int i = 0; i < 6; ++i)
    ASSERT_TRUE(session.append(std::string(i < 4 ? 20'000 : 5000, 'x')).ok());
  run_for(1min);
  ScriptedSession filler = fill("filler", 0, 0);
  for (const size_t bytes : {20'000, 1000}) {
    while (filler.append(std::string(bytes, 'x')).ok()) continue;
  }
  for (int member = 0; member < cluster().etcd().size(); ++member) cluster().etcd().freeze(member);
  EXPECT_EQ(session.truncate(4).outcome(), "ok");
}

// A short window, in a cluster with room elsewhere. The session's blocks are as large as those that
// fill its nodes.
class TruncationOnFullNodes : public testing::Test {
 protected:
  void fill(size_t bytes_to_cut) {
    for (int i = 0; i < 4; ++i) ASSERT_TRUE(a.append(block).ok());
    for (int i = 0; i < 2; ++i) ASSERT_TRUE(a.append(std::string(bytes_to_cut, 'y')).ok());
    s.wait(1min);
    nodes = s.holders();
    ScriptedSession filler = *ScriptedSession::create(s.client("f"), "filler");
    while (filler.append(block).ok()) continue;
    for (int rack = 0; rack < 14; ++rack) s.add_node(fmt::format("empty-{}", rack));
    s.wait(3s);
    s.stop_etcd();
  }
  bool is_critical(uint32_t index) { return a.handle().log().table().info(index).critical; }
  // Runs until the truncation is in the log, and keeps the steward from adding parity.
  GatePtr until_cut() {
    GatePtr no_parity = s.hold(requests(Request::kRebuild));
    EXPECT_TRUE(s.world().run_until([&] { return a.handle().log().table().size() < 6; }));
    return no_parity;
  }
  void expect_the_window_to_survive_three_racks() {
    a.client().crash();
    for (int slot = 0; slot < 3; ++slot) nodes[slot]->power_off();
    s.thaw_etcd();
    ScriptedSession b = *s.resume("b");
    EXPECT_EQ(b.read(2).outcome(), "ok");
    EXPECT_EQ(b.read(3).outcome(), "ok");
  }

  const std::string block = std::string(20'000, 'x');
  Scenario s{Shape{.racks = 14, .arena_bytes = 128 * kKiB}};
  ScriptedSession a = s.create("a", {.critical_last = 2});
  std::vector<Node*> nodes;
};

TEST_F(TruncationOnFullNodes, LeavesAWindowThatSurvivesThreeRacks) {
  fill(block.size());
  ASSERT_EQ(*truncation(a, 4), "protected");
  EXPECT_TRUE(is_critical(2) && is_critical(3));
  expect_the_window_to_survive_three_racks();
}

TEST_F(TruncationOnFullNodes, LeavesAWindowThatSurvivesThreeRacksEvenIfItFreesTooLittle) {
  fill(1);
  ASSERT_EQ(*truncation(a, 4), "protected");
  expect_the_window_to_survive_three_racks();
}

TEST_F(TruncationOnFullNodes, CallsTheWindowCriticalIfItFreesTooLittle) {
  fill(1);
  ASSERT_EQ(*truncation(a, 4), "protected");
  EXPECT_TRUE(is_critical(2) && is_critical(3));
}

TEST_F(TruncationOnFullNodes, TakesEffectBeforeTheWritesBehindIt) {
  fill(block.size());
  const auto cut = truncation(a, 4);
  const auto appended = a.append("next");
  EXPECT_EQ(*cut, "protected");
  EXPECT_EQ(*appended, 4);
  s.wait(1min);
  EXPECT_THAT(classes_of(a), ElementsAre(false, false, false, true, true));
  EXPECT_EQ(racks_of(s, a)[3], kCriticalCopies);
}

TEST_F(TruncationOnFullNodes, SucceedsAtItsDeadlineOnceItIsInTheLogAndSaysWhatIsLeft) {
  fill(block.size());
  const auto cut = truncation(a, 4);
  GatePtr no_parity = until_cut();
  EXPECT_EQ(*cut, "unprotected");
  no_parity.reset();
  EXPECT_EQ(*a.append("next"), 4);
  s.wait(1min);
  EXPECT_EQ(racks_of(s, a)[3], kCriticalCopies);
}

TEST_F(TruncationOnFullNodes, NeverFailsOnceItIsInTheLog) {
  fill(block.size());
  const auto cut = truncation(a, 4);
  const GatePtr no_parity = until_cut();
  a.handle().close();
  EXPECT_EQ(*cut, "unprotected");
}

// A reboot makes every session roll, and each roll needs one more slot on each of its nodes.
class RebootInAFullCluster : public RepairTest {
 protected:
  void fill_and_reboot(size_t block_bytes) {
    start({.racks = 9, .arena_bytes = 128 * kKiB});
    for (int i = 0;; ++i) {
      const std::string name = fmt::format("s{}", i);
      const auto created = ScriptedSession::create(cluster().client("writer"), name);
      if (!created.ok()) break;
      const bool is_stored = (*created).append(text_of(name, block_bytes)).ok();
      (*created).close();
      written_[name] = is_stored ? Texts{text_of(name, block_bytes)} : Texts{};
      if (!is_stored) break;
    }
    cluster().nodes()[0].power_off();
    cluster().nodes()[0].power_on();
    run_for(30s);
  }
  bool is_repaired() {
    const wire::RepairReport report = status();
    return report.troubles().empty() && report.busy_sessions() + report.degraded_blocks() == 0;
  }
};

TEST_F(RebootInAFullCluster, IsRepairedFromTheReserve) {
  fill_and_reboot(20'000);
  EXPECT_TRUE(is_repaired());
}

TEST_F(RebootInAFullCluster, OfTinySessionsIsRepairedToo) {
  fill_and_reboot(500);
  EXPECT_TRUE(is_repaired());
  for (const auto& [session, texts] : written_) expect_intact(session);
}

}  // namespace
}  // namespace shardkeep::sim
