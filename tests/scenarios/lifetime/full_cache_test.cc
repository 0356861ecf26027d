// Eviction while racks are down, or after they have lost their memory.
#include "sim/etcd/exchange.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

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

// Too few racks are up for a new extent, but the session's own nodes can take the block if they
// evict.
TEST_F(FullCache, EvictsWhileThreeOfElevenRacksAreDown) {
  EXPECT_EQ(append_with_three_racks_down(11), "ok");
}

TEST_F(FullCache, ControlEvictsWhileThreeOfTwelveRacksAreDown) {
  EXPECT_EQ(append_with_three_racks_down(12), "ok");
}

// All nodes are up again. The unreadable remains of sessions without a majority must not fill them
// for good.
TEST_F(FullCache, EvictsWhatAPowerCutHasDestroyed) { expect_room_after_a_power_cut_in(7); }

TEST_F(FullCache, ControlEvictsAfterAPowerCutInTwoRacks) { expect_room_after_a_power_cut_in(2); }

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

TEST_F(FullCache, ControlHasRoomOnceTheLostSessionsAreRemoved) {
  EXPECT_TRUE(has_room_after_replacing(7, /*removes_them=*/true));
}

}  // namespace
}  // namespace shardkeep::sim
