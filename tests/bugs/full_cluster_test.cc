// What a cluster must still do when it takes no more appends.
#include "tests/bugs/known_bug.h"
#include "tests/core/repair/rig.h"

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
  KNOWN_BUG("L132", "info.*critical");
  for (int rack = 0; rack < 14; ++rack) cluster().add_node(fmt::format("empty-{}", rack));
  run_for(3s);
  for (int member = 0; member < cluster().etcd().size(); ++member) cluster().etcd().freeze(member);
  ASSERT_EQ(session_->truncate(kWindow).outcome(), "ok");
  EXPECT_TRUE(session_->handle().log().table().info(kWindow - 1).critical);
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
