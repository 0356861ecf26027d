// What a cluster must still do when it takes no more appends.
#include "tests/bugs/known_bug.h"
#include "tests/core/repair/rig.h"
#include "tests/scenarios/scenario.h"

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

// Each block that returns to the window would wait in vain for room.
TEST_F(LongWindowInAFullCluster, IsTruncatedAndThenBecomesCritical) {
  ASSERT_EQ(session_->truncate(kWindow).outcome(), "ok");
  run_for(2min);
  for (uint32_t i = 0; i < kWindow; ++i)
    ASSERT_TRUE(session_->handle().log().table().info(i).critical) << i;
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
  ASSERT_EQ(session_->truncate(kWindow).outcome(), "ok");
  EXPECT_TRUE(session_->handle().log().table().info(kWindow - 1).critical);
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
  // Runs until the truncation is in the log, and keeps the promotions after it from being read.
  GatePtr until_cut() {
    EXPECT_TRUE(s.world().run_until([&] { return a.handle().log().table().size() == 4; }));
    return s.hold(requests(Request::kGet) & from(a.host()));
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
  ASSERT_EQ(a.truncate(4).outcome(), "ok");
  EXPECT_TRUE(is_critical(2) && is_critical(3));
  expect_the_window_to_survive_three_racks();
}

TEST_F(TruncationOnFullNodes, DoesSoTooIfItFreesTooLittle) {
  fill(1);
  ASSERT_EQ(a.truncate(4).outcome(), "ok");
  expect_the_window_to_survive_three_racks();
}

TEST_F(TruncationOnFullNodes, CallsTheWindowCriticalIfItFreesTooLittle) {
  KNOWN_BUG("L132", "is_critical.*Actual: false");
  fill(1);
  ASSERT_EQ(a.truncate(4).outcome(), "ok");
  EXPECT_TRUE(is_critical(2) && is_critical(3));
}

TEST_F(TruncationOnFullNodes, IsNotPassedByTheWritesBehindIt) {
  fill(block.size());
  const auto cut = a.truncate(4);
  const auto demoted = a.demote(2);
  const auto appended = a.append("next");
  GatePtr unread = until_cut();
  s.wait(1s);
  EXPECT_FALSE(cut.is_ready() || demoted.is_ready() || appended.is_ready());
  unread.reset();
  ASSERT_TRUE(cut.ok() && demoted.ok());
  EXPECT_EQ(*appended, 4);
  s.wait(1min);
  EXPECT_TRUE(!is_critical(2) && is_critical(3) && is_critical(4));
}

TEST_F(TruncationOnFullNodes, SucceedsAtItsDeadlineOnceItIsInTheLog) {
  fill(block.size());
  const auto cut = a.truncate(4);
  GatePtr unread = until_cut();
  EXPECT_EQ(cut.outcome(), "ok");
  unread.reset();
  EXPECT_EQ(*a.append("next"), 4);
  s.wait(1min);
  EXPECT_TRUE(is_critical(3));
}

TEST_F(TruncationOnFullNodes, NeverFailsForSureOnceItIsInTheLog) {
  fill(block.size());
  const auto cut = a.truncate(4);
  const auto appended = a.append("next");
  const GatePtr unread = until_cut();
  a.close();
  EXPECT_TRUE(cut.wait().is(ErrorCode::kInDoubt));
  EXPECT_EQ(appended.outcome(), "unavailable");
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

TEST_F(RebootInAFullCluster, OfTinySessionsWaitsForMemoryAndSaysSo) {
  fill_and_reboot(500);
  const wire::RepairReport report = status();
  ASSERT_GT(report.troubles_size(), 0);
  for (const auto& trouble : report.troubles())
    EXPECT_THAT(trouble.why(), testing::ContainsRegex("full|add racks or memory"));
  for (const auto& [session, texts] : written_) expect_intact(session);
  for (size_t left = written_.size() / 2; left > 0; --left) {
    ASSERT_TRUE(ScriptedSession::remove(cluster().client("writer"), written_.begin()->first).ok());
    written_.erase(written_.begin());
  }
  EXPECT_TRUE(within(2min, [&] { return is_repaired(); }));
}

}  // namespace
}  // namespace shardkeep::sim
