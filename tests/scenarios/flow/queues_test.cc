// Calls that could starve in a queue.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using Outcomes = std::map<std::string, int>;
using testing::Key;

// Pools of workers, each of which asks for its next blocks as soon as it has the last ones. The
// link carries 16 blocks a second, and the timeout is 30 s.
class PoolOfReaders : public testing::Test {
 protected:
  static constexpr uint32_t kBulkBlock = 0;
  static constexpr uint32_t kCriticalBlock = 1;

  void SetUp() override {
    const std::string block(128 * kKiB, 'x');
    ASSERT_TRUE(session.append(block).ok() && session.append(block, kCritical).ok());
    set_blocks_per_s(16);
  }

  void set_blocks_per_s(size_t blocks) { session.host().in.set_rate(blocks * 128 * kKiB); }

  void start(int workers, uint32_t index = kBulkBlock, int at_once = 1) {
    for (int i = 0; i < workers; ++i) work(index, at_once);
  }

  void work(uint32_t index, int at_once) {
    const auto left = std::make_shared<int>(at_once);
    const auto on_block = [=, this](const Result<Block>& block) {
      ++outcomes[block ? "ok" : block.error().message];
      if (--*left > 0 || !goes_on) return;
      if (longest_thought_ms == 0) return work(index, at_once);
      thoughts.push_back(session.client().context().runtime.clock.after(
          1ms * s.world().random().below(longest_thought_ms), [=, this] { work(index, at_once); }));
    };
    for (int i = 0; i < at_once; ++i) {
      session.handle().read(index, std::nullopt, kScriptTimeout, on_block);
    }
  }

  void expect_that_none_starves() {
    s.wait(60s);
    goes_on = false;
    s.wait(kScriptTimeout + 10s);
    EXPECT_THAT(outcomes, ElementsAre(Key("ok")));
  }

  Outcomes outcomes;
  bool goes_on = true;
  Scenario s{{.racks = 14, .arena_bytes = kMiB}};
  ScriptedSession session = s.create("reader");
  uint64_t longest_thought_ms = 0;  // Between a worker's reads.
  std::vector<Pending> thoughts;
};

// A queue that preferred the newest read would always serve the worker that it has just served.
TEST_F(PoolOfReaders, HasNoneThatStarves) {
  set_blocks_per_s(64);
  start(32);
  expect_that_none_starves();
}

TEST_F(PoolOfReaders, ControlHasNoneThatStarvesIfItIsSmall) {
  set_blocks_per_s(64);
  start(4);
  expect_that_none_starves();
}

TEST_F(PoolOfReaders, ControlHasNoneThatStarvesIfARoundTakesFourSeconds) {
  start(64);
  expect_that_none_starves();
}

TEST_F(PoolOfReaders, HasNoneThatStarvesIfARoundTakesHalfOfTheTimeout) {
  start(256);
  expect_that_none_starves();
}

TEST_F(PoolOfReaders, HasNoneThatStarvesIfARoundTakesFourFifthsOfTheTimeout) {
  start(384);
  expect_that_none_starves();
}

TEST_F(PoolOfReaders, HasNoneThatStarvesIfEachAsksForSeveralBlocks) {
  start(32, kBulkBlock, /*at_once=*/8);
  expect_that_none_starves();
}

TEST_F(PoolOfReaders, HasNoneThatStarvesIfEachThinksBetweenItsReads) {
  longest_thought_ms = 2000;
  start(256);
  expect_that_none_starves();
}

TEST_F(PoolOfReaders, HasNoneThatStarvesBesideAPoolOfCriticalReaders) {
  start(16, kCriticalBlock);
  start(240);
  expect_that_none_starves();
}

TEST_F(PoolOfReaders, DoesNotMakeACriticalReadWaitForARound) {
  start(256);
  s.wait(20s);
  const Future<std::string> critical = session.read(kCriticalBlock);
  s.wait(1s);
  EXPECT_TRUE(critical.is_ready());
  expect_that_none_starves();
}

TEST_F(PoolOfReaders, IsRefusedOnlyForAsLongAsItsLinkIsTooSlow) {
  start(256);
  s.wait(20s);
  set_blocks_per_s(6);
  s.wait(90s);
  EXPECT_THAT(outcomes, testing::Contains(Key(testing::HasSubstr("overloaded"))));
  set_blocks_per_s(16);
  s.wait(kScriptTimeout);
  outcomes.clear();
  expect_that_none_starves();
}

// One process reads a session whose nodes have stopped answering, and another that is healthy.
int64_t slowest_healthy_read_ms(int reads_of_the_lost_session) {
  Scenario s({.racks = 60});
  ScriptedSession lost = s.create("worker");
  EXPECT_TRUE(lost.append("lost").ok());
  std::vector<Node*> frozen = s.holders();
  frozen.resize(9);
  const auto is_frozen = [&](Node* node) { return std::ranges::count(frozen, node) > 0; };
  std::optional<ScriptedSession> healthy;
  for (std::string name = "a"; !healthy; name += "a") {
    healthy = *ScriptedSession::create(lost.client(), name);
    if (std::ranges::any_of(holders_of(s, name), is_frozen)) healthy.reset();
  }
  EXPECT_TRUE(healthy->append("healthy", kCritical).ok());
  s.wait(20s);

  for (Node* node : frozen) node->process().pause();
  for (int i = 0; i < reads_of_the_lost_session; ++i) std::ignore = lost.read(0);
  Duration slowest{};
  for (int i = 0; i < 20; ++i) {
    s.wait(500ms);
    const Duration began = s.world().now();
    EXPECT_EQ(healthy->read(0).outcome(), "ok");
    slowest = std::max(slowest, s.world().now() - began);
  }
  return slowest / 1ms;
}

// Most peers that were asked lately are silent, so the process blames itself.
TEST(ReadsOfALostSession, DoNotHoldUpThoseOfAHealthyOne) {
  EXPECT_LT(slowest_healthy_read_ms(16), 1000);
}
TEST(ReadsOfALostSession, ControlAHealthyOneIsReadPromptlyWithoutThem) {
  EXPECT_LT(slowest_healthy_read_ms(0), 1000);
}

// One process writes 16 MiB to a session that has just lost most of its nodes, and goes on writing
// to another, none of whose nodes has failed.
int64_t slowest_healthy_append_ms(int appends_to_the_lost_session) {
  const std::string block(2 * kMiB, 'x');
  Scenario s({.racks = 60, .arena_bytes = 16 * kMiB}, /*seed=*/2);
  ScriptedSession lost = s.create("worker");
  EXPECT_TRUE(lost.append(block).ok());
  std::vector<Node*> dead = s.holders();
  dead.resize(9);
  const auto is_dead = [&](Node* node) { return std::ranges::count(dead, node) > 0; };
  std::optional<ScriptedSession> healthy;
  for (int i = 0; !healthy; ++i) {
    healthy = *ScriptedSession::create(lost.client(), "h" + std::to_string(i));
    if (std::ranges::any_of(holders_of(s, "h" + std::to_string(i)), is_dead)) healthy.reset();
  }
  EXPECT_TRUE(healthy->append("healthy", kCritical).ok());
  s.wait(20s);

  for (Node* node : dead) node->power_off();
  for (int i = 0; i < appends_to_the_lost_session; ++i) std::ignore = lost.append(block);
  Duration slowest{};
  for (int i = 0; i < 20; ++i) {
    s.wait(300ms);
    const Duration began = s.world().now();
    EXPECT_EQ(healthy->append(block).outcome(), "ok");
    slowest = std::max(slowest, s.world().now() - began);
  }
  return slowest / 1ms;
}

// Pieces for the dead nodes must not fill the window that all writes share.
TEST(WritesToALostSession, DoNotHoldUpThoseToAHealthyOne) {
  EXPECT_LT(slowest_healthy_append_ms(8), 1000);
}
TEST(WritesToALostSession, ControlAHealthyOneIsWrittenPromptlyWithoutThem) {
  EXPECT_LT(slowest_healthy_append_ms(0), 1000);
}

// Each of 32 machines writes 16 MiB at the same moment, to three healthy nodes whose links carry
// all of it in 9 s. Returns how many blocks were not acknowledged within the default timeout of 30
// s.
int failures_of_a_crowd(size_t block_bytes) {
  Shape shape{.racks = 3, .arena_bytes = 640 * kMiB};
  shape.server.founding.set_tolerance(1);
  Scenario s(shape);
  for (Node& node : s.nodes()) node.host().in.set_rate(62'500'000);
  std::vector<ScriptedSession> sessions;
  for (int i = 0; i < 32; ++i) {
    const std::string name = "writer-" + std::to_string(i);
    sessions.push_back(*ScriptedSession::create(s.client(name), name));
  }
  std::vector<Future<uint32_t>> appends;
  for (ScriptedSession& session : sessions) {
    for (size_t bytes = 0; bytes < 16 * kMiB; bytes += block_bytes) {
      appends.push_back(session.append(std::string(block_bytes, 'x')));
    }
  }
  return std::ranges::count_if(appends, [](const auto& append) { return !append.ok(); });
}

TEST(CrowdOfWriters, IsServedWithSmallBlocks) { EXPECT_EQ(failures_of_a_crowd(kMiB), 0); }

// A node must not make room for a piece by dropping another writer's unfinished fragment.
TEST(CrowdOfWriters, IsServedWithLargeBlocks) { EXPECT_EQ(failures_of_a_crowd(16 * kMiB), 0); }

}  // namespace
}  // namespace shardkeep::sim
