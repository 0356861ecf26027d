// Calls that starve in a queue, or find no room.
#include "sim/etcd/exchange.h"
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

// A long backlog prefers the newest, and the worker that has just been served is the newest.
TEST_F(PoolOfReaders, HasNoneThatStarves) {
  set_blocks_per_s(64);
  start(32);
  expect_that_none_starves();
}

TEST_F(PoolOfReaders, ControlWithFew) {
  set_blocks_per_s(64);
  start(4);
  expect_that_none_starves();
}

TEST_F(PoolOfReaders, ControlWithARoundOfFourSeconds) {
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

// Most peers that were asked lately are silent, so the process blames itself. Flow::takes_a_call
// then starts no read while 16 are in progress. With that rule removed, the slowest still takes 2
// s.
TEST(ReadsOfALostSession, DoNotHoldUpThoseOfAHealthyOne) {
  EXPECT_LT(slowest_healthy_read_ms(16), 1000);
}
TEST(ReadsOfALostSession, ControlWithoutThem) { EXPECT_LT(slowest_healthy_read_ms(0), 1000); }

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

// Pieces for the dead nodes fill the window that all writes share. Each leaves it only once its
// hedge is paid for (Flow::deserves_hedge), and with a full window no answer refills the budget.
TEST(WritesToALostSession, DoNotHoldUpThoseToAHealthyOne) {
  EXPECT_LT(slowest_healthy_append_ms(8), 1000);
}
TEST(WritesToALostSession, ControlWithoutThem) { EXPECT_LT(slowest_healthy_append_ms(0), 1000); }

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

// A node once made room for each piece by dropping another writer's unfinished fragment.
TEST(CrowdOfWriters, IsServedWithLargeBlocks) { EXPECT_EQ(failures_of_a_crowd(16 * kMiB), 0); }

// A cluster that is full of idle evictable sessions, as a cache always is.
class FullCache : public testing::Test {
 protected:
  void start(int racks, size_t arena_bytes = kMiB) {
    Shape shape{.racks = racks, .arena_bytes = arena_bytes};
    shape.server.founding.mutable_repair()->set_min_idle_ms(5000);
    s.emplace(shape);
    open = s->create("writer");
    capacity = store_sessions("old", INT_MAX);
    s->wait(30s);
  }

  // Returns how many could be stored.
  int store_sessions(const std::string& prefix, int most) {
    for (int i = 0; i < most; ++i) {
      const std::string name = prefix + std::to_string(i);
      const auto created = ScriptedSession::create(open->client(), name, {.evictable = true});
      if (!created.ok() || !(*created).append(block).ok()) return i;
      (*created).close();
    }
    return most;
  }

  std::string append_with_three_racks_down(int racks) {
    start(racks);
    for (int i = 0; i < 3; ++i) s->nodes()[i].crash();
    s->wait(2min);
    for (int i = 0; i < capacity / 3; ++i) {
      if (const auto appended = open->append(block).wait(); !appended) {
        return appended.error().message;
      }
    }
    return "ok";
  }

  void expect_room_after_a_power_cut_in(int racks_of_14) {
    start(14);
    std::vector<Node*> nodes = s->holders();
    nodes.resize(racks_of_14);
    power_cycle(nodes);
    s->wait(5min);
    EXPECT_EQ(store_sessions("new", capacity / 2), capacity / 2);
  }

  // The machines never return. The operator forgets them, and adds as many new ones.
  bool has_room_after_replacing(int racks_of_14, bool removes_them = false) {
    start(14, 256 * kKiB);
    for (int i = 0; i < racks_of_14; ++i) s->nodes()[i].power_off();
    for (int i = 0; i < racks_of_14; ++i) s->add_node("new-rack-" + std::to_string(i));
    s->wait(2min);
    for (int i = 0; i < racks_of_14; ++i) {
      Request request;
      request.mutable_steer()->set_forget(s->nodes()[i].name());
      EXPECT_EQ(ask(s->client("operator"), s->nodes()[13], request).status(), wire::Reply::OK);
    }
    for (int i = 0; removes_them && i < capacity; ++i) {
      const std::string name = "old" + std::to_string(i);
      const Status removed = ScriptedSession::remove(open->client(), name).wait();
      EXPECT_TRUE(removed || removed.is(ErrorCode::kNotFound)) << removed.error().message;
    }
    s->wait(5min);
    const auto has_fragments = [](Node& node) {
      return node.is_up() && node.server().report().memory().fragment_bytes() > 0;
    };
    if (removes_them && std::ranges::any_of(s->nodes(), has_fragments)) return false;
    const int stored = store_sessions("new", capacity);
    if (stored == capacity) return true;
    if (stored < capacity * 3 / 4) return false;
    // Sessions that outrun the eviction get narrower codes, so fewer of them fill the cluster. It
    // may then refuse, but only once all old ones are gone, and only until a new one is idle.
    for (int i = 0; i < capacity; ++i) {
      if (s->manifest("old" + std::to_string(i))) return false;
    }
    s->wait(5s);
    return store_sessions("later", capacity - stored) == capacity - stored;
  }

  const std::string block = std::string(32 * kKiB, 'x');
  std::optional<Scenario> s;
  std::optional<ScriptedSession> open;
  int capacity = 0;  // In sessions of one block.
};

// With fewer than 9 racks up, free_share_of reports no shortage, and a gateway that refuses as
// TOO_FEW_RACKS makes no room. The session's own nodes could take the block if they evicted.
TEST_F(FullCache, EvictsWhileThreeOfElevenRacksAreDown) {
  EXPECT_EQ(append_with_three_racks_down(11), "ok");
}
TEST_F(FullCache, ControlWithTwelve) { EXPECT_EQ(append_with_three_racks_down(12), "ok"); }

// All nodes are up again. Evictor::evict passes over sessions without a majority, and the sweeper
// deletes only those with a time to live, so their unreadable remains fill the other nodes for
// good.
TEST_F(FullCache, EvictsWhatAPowerCutHasDestroyed) { expect_room_after_a_power_cut_in(7); }
TEST_F(FullCache, ControlWithTwoRacks) { expect_room_after_a_power_cut_in(2); }

// Those machines cannot say themselves that they have lost their votes.
TEST_F(FullCache, EvictsWhatWasLostWithMachinesThatNeverReturn) {
  EXPECT_TRUE(has_room_after_replacing(7));
}
TEST_F(FullCache, EvictsWhatWasLostWithMachinesWhoseSuccessorsHaveTheirNames) {
  start(14, 256 * kKiB);
  for (int i = 0; i < 7; ++i) s->nodes()[i].power_off();
  for (int i = 0; i < 7; ++i) {
    s->nodes()[i].replace_identity();
    s->nodes()[i].power_on();
  }
  s->wait(5min);
  EXPECT_GE(store_sessions("new", capacity), capacity * 3 / 4);
  EXPECT_FALSE(s->manifest("old0"));
}
TEST_F(FullCache, DropsALateEvictionOfWhatForgottenMachinesHaveBroughtBack) {
  start(14, 256 * kKiB);
  for (int i = 0; i < 7; ++i) {
    s->nodes()[i].crash();
    s->add_node("new-rack-" + std::to_string(i));
  }
  s->wait(2min);
  std::string name;  // The first session to be evicted.
  const GatePtr late = s->hold(etcd_writes() & [&](const Packet& packet) {
    const KvWrite& write = dynamic_cast<const EtcdExchange&>(packet).txn().writes.back();
    if (write.value || write.key.find("/sessions/old") == std::string::npos) return false;
    if (name.empty()) name = write.key.substr(write.key.rfind('/') + 1);
    return true;
  });
  for (int i = 0; i < 7; ++i) {
    Request request;
    request.mutable_steer()->set_forget(s->nodes()[i].name());
    ASSERT_EQ(ask(s->client("operator"), s->nodes()[13], request).status(), wire::Reply::OK);
  }
  s->wait(30s);
  std::ignore = store_sessions("new", 2 * capacity);
  ASSERT_TRUE(s->until_held(late));
  const PacketPtr deletion = late->held().front();
  for (int i = 0; i < 7; ++i) s->nodes()[i].start();
  s->wait(1s);
  // Nobody can use the session now, so the deletion takes it from nobody, however late it is.
  EXPECT_EQ(ScriptedSession::resume(s->client("late"), name).outcome(), "lost");
  late->release([&](const Packet& packet) { return &packet == deletion.get(); });
}
TEST_F(FullCache, ControlWithARemoval) {
  EXPECT_TRUE(has_room_after_replacing(7, /*removes_them=*/true));
}

}  // namespace
}  // namespace shardkeep::sim
