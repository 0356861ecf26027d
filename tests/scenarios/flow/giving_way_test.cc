// What resumes, repair and rolls cost the sessions that work beside them.
#include <algorithm>
#include "tests/scenarios/flow/power_failure.h"

namespace shardkeep::sim {
namespace {

// What each resume keeps waiting in the nodes' queues is ahead of the others' reads.
TEST_F(PowerFailure, ReadsKeepTheirLatencyWhileTheDisplacedSessionsResume) {
  EXPECT_LE(slowdown(kDisplaced), 1.2);
}

TEST_F(PowerFailure, ReadsKeepTheirLatencyWhileLargerSessionsResume) {
  EXPECT_LE(slowdown(kDisplaced / 2, 96), 1.2);
}

TEST_F(PowerFailure, ControlReadsKeepTheirLatencyBesideRepairAlone) { EXPECT_LE(slowdown(0), 1.2); }

// One session of 16 MiB, beside others that are read all the time or not at all.
class GivingWay : public testing::Test {
 protected:
  static constexpr uint64_t kBytes = 16 * kMiB;

  void SetUp() override {
    for (uint64_t bytes = 0; bytes < kBytes; bytes += kMiB) {
      ASSERT_TRUE(large_.append(std::string(kMiB, 'b'), {.critical = bytes == 0}).ok());
    }
    for (Node& node : s_.nodes()) node.host().in.set_rate(kTenGbit);
  }

  void start_working() {
    for (int i = 0; i < 8; ++i) {
      working_.push_back(*ScriptedSession::create(s_.client("worker"), std::to_string(i)));
      ASSERT_TRUE(working_.back().append(std::string(100'000, 'w'), kCritical).ok());
    }
    work();
    s_.wait(1s);
  }

  void work() {
    for (ScriptedSession& session : working_) std::ignore = session.read(0);
    work_ = s_.client("worker").context().runtime.clock.after(100ms, [this] { work(); });
  }

  void stop_working() {
    work_ = nullptr;
    s_.wait(2s);
  }

  double rate_until(const std::function<bool()>& is_done) {
    const Duration began = s_.world().now();
    EXPECT_TRUE(s_.world().run_until(is_done, 1min));
    return kBytes / 1e6 / ((s_.world().now() - began) / 1.0s);
  }

  double stream_mb_per_s(const ScriptedSession& session) {
    session.host().in.set_rate(kTenGbit);
    Handle& handle = session.handle();
    const StreamId stream = handle.open_stream(Blocks::kAll, {});
    bool has_ended = false;
    std::function<void()> next = [&] {
      handle.next(stream, 30s, [&](const Result<std::optional<Block>>& block) {
        ASSERT_TRUE(block.ok());
        *block ? next() : void(has_ended = true);
      });
    };
    next();
    return rate_until([&] { return has_ended; });
  }

  double repair_mb_per_s(int lost_slots) {
    std::vector<Node*> nodes = s_.holders();
    nodes.resize(lost_slots);
    power_cycle(nodes);
    const auto decoded = [&] { return s_.world().count("repair.bytes_decoded"); };
    EXPECT_TRUE(s_.world().run_until([&] { return decoded() >= 2 * kMiB; }, 1min));
    return rate_until([&] { return decoded() >= kBytes; });
  }

  Scenario s_{{.racks = 14, .arena_bytes = 8 * kMiB}};
  ScriptedSession large_ = s_.create("owner");
  std::vector<ScriptedSession> working_;
  Pending work_;
};

TEST_F(GivingWay, ASmallResumeIsNotPacedWhetherOrNotOtherSessionsWork) {
  start_working();
  EXPECT_GT(stream_mb_per_s(*s_.resume("heir")), 500);
  stop_working();
  EXPECT_GT(stream_mb_per_s(*s_.resume("heir")), 500);
}

TEST_F(GivingWay, AReadOnlyStreamIsNotPaced) {
  start_working();
  EXPECT_GT(stream_mb_per_s(*s_.open("reader")), 500);
}

TEST_F(GivingWay, RepairGetsWhatWorkingSessionsLeave) {
  start_working();
  EXPECT_GT(repair_mb_per_s(1), 300);
}

TEST_F(GivingWay, RepairIsNotPacedOnceOtherSessionsHaveStopped) {
  start_working();
  stop_working();
  EXPECT_GT(repair_mb_per_s(1), 300);
}

TEST_F(GivingWay, RepairIsNotPacedForBlocksWithoutMargin) {
  start_working();
  EXPECT_GT(repair_mb_per_s(2), 300);
}

// Forty sessions of one block each, and three of 24 racks that lose power.
class RollsAfterAFailure : public testing::Test {
 protected:
  static constexpr int kSessions = 40;

  void fill(const WriteOptions& options) {
    for (int i = 0; i < kSessions; ++i) {
      sessions_.push_back(*ScriptedSession::create(s_.client("owner"), std::to_string(i)));
      ASSERT_TRUE(sessions_.back().append(std::string(100'000, 'b'), options).ok());
    }
  }

  void work() {
    for (ScriptedSession& session : sessions_) std::ignore = session.read(0);
    work_ = s_.client("owner").context().runtime.clock.after(100ms, [this] { work(); });
  }

  // Returns the sessions that have lost exactly that many of their ten lowest slots.
  std::vector<std::string> fail_racks(int lost_slots) {
    const std::vector<Node*> failed{&s_.nodes()[3], &s_.nodes()[11], &s_.nodes()[19]};
    std::vector<std::string> hit;
    for (int i = 0; i < kSessions; ++i) {
      const std::vector<Node*> holders = holders_of(s_, std::to_string(i));
      const auto has_failed = [&](Node* node) { return std::ranges::count(failed, node) > 0; };
      if (std::count_if(holders.begin(), holders.begin() + 10, has_failed) == lost_slots)
        hit.push_back(std::to_string(i));
    }
    for (Node* node : failed) node->power_off();
    return hit;
  }

  // From the first of their rolls to the last.
  Duration span_of_rolls(const std::vector<std::string>& names) {
    EXPECT_GE(names.size(), 5U);
    const auto has_rolled = [&](const std::string& name) {
      return open_extent(s_.manifest(name).value()).position() > 0;
    };
    Duration span{};
    for (Duration waited{}; waited < 20s; waited += 50ms) {
      if (std::ranges::all_of(names, has_rolled)) return span;
      if (std::ranges::any_of(names, has_rolled)) span += 50ms;
      s_.wait(50ms);
    }
    return Duration::max();
  }

  Scenario s_{{.racks = 24, .arena_bytes = 8 * kMiB}};
  std::vector<ScriptedSession> sessions_;
  Pending work_;
};

TEST_F(RollsAfterAFailure, AreSpreadBesideWorkingSessions) {
  fill(kCritical);
  work();
  const Duration span = span_of_rolls(fail_racks(2));
  EXPECT_GT(span, 1s);
  EXPECT_LT(span, 3s);
}

TEST_F(RollsAfterAFailure, AreNotSpreadIfNobodyReads) {
  fill(kCritical);
  EXPECT_LT(span_of_rolls(fail_racks(2)), 700ms);
}

TEST_F(RollsAfterAFailure, AreNotSpreadForBlocksWithoutMargin) {
  fill({});
  work();
  EXPECT_LT(span_of_rolls(fail_racks(2)), 700ms);
}

}  // namespace
}  // namespace shardkeep::sim
