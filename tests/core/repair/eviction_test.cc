#include <fmt/core.h>

#include "core/repair/tuning.h"
#include "core/store/storage.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using wire::Request;

constexpr size_t kLargeBlockBytes = 32 * kKiB;
constexpr int kBlocks = 4;
constexpr Duration kMinIdle = 10s;
constexpr CreateOptions kEvictable{.evictable = true};

class Eviction : public RepairTest {
 protected:
  void start(Shape shape = {.racks = 14}) {
    shape.server.founding.mutable_repair()->set_min_idle_ms(kMinIdle / 1ms);
    RepairTest::start(std::move(shape));
  }

  ScriptedSession create(const std::string& session, CreateOptions options = kEvictable) {
    created_.push_back(session);
    return *ScriptedSession::create(cluster().client("writer"), session, options);
  }
  std::string append(ScriptedSession& scripted, size_t bytes = kLargeBlockBytes) {
    const std::string session = scripted.handle().log().manifest().name();
    const std::string text = text_of(session + std::to_string(written_[session].size()), bytes);
    const auto index = scripted.append(text);
    if (index.ok()) written_[session].push_back(text);
    return index.outcome();
  }
  ScriptedSession store(const std::string& session, CreateOptions options = kEvictable) {
    ScriptedSession scripted = create(session, options);
    for (int i = 0; i < kBlocks; ++i) EXPECT_EQ(append(scripted), "ok") << session;
    return scripted;
  }
  // Stores evictable sessions, each a little after the last.
  void offer(int sessions, Duration gap) {
    for (int i = 0; i < sessions; ++i) {
      store(fmt::format("e{}", created_.size())).close();
      run_for(gap);
    }
  }
  // Appends until a write fails, and returns how.
  std::string fill_up(ScriptedSession& scripted) {
    std::string outcome;
    do outcome = append(scripted);
    while (outcome == "ok");
    return outcome;
  }
  int sessions_that_fit() {
    const size_t memory = cluster().nodes().size() * cluster().shape().arena_bytes;
    return static_cast<int>(memory / (kBlocks * kLargeBlockBytes * kBulkCopies / 8));
  }
  Future<ScriptedSession> touch(const std::string& session) {
    return ScriptedSession::open(cluster().client("reader"), session, {.touch = true});
  }
  bool exists(const std::string& session) { return cluster().manifest(session).has_value(); }

  // Leaves "old" idle for long enough, in a cluster that is full and in which the requests to evict
  // it are held back.
  ScriptedSession make_pressure_on_old(GatePtr& requests_held) {
    ScriptedSession old = store("old");
    requests_held = cluster().network().hold(requests(Request::kEvict));
    ScriptedSession kept = create("kept", {});
    EXPECT_EQ(fill_up(kept), "full");
    EXPECT_TRUE(within(2 * kMinIdle, [&] { return !requests_held->held().empty(); }));
    return old;
  }

  std::vector<std::string> created_;
};

TEST_F(Eviction, AClusterThatIsOfferedThreeTimesItsMemoryKeepsTheNewestAndAllThatAreNotEvictable) {
  start({.racks = 18, .arena_bytes = 512 * kKiB});
  store("kept", {}).close();
  offer(2 * sessions_that_fit(), 1s);
  // Sessions are evicted several at a time, so no one moment shows how full the cluster is kept.
  // Nor does it show their order: a node knows only the sessions that it holds, which are most but
  // not all.
  double mean_left = 0;
  int moments_out_of_order = 0;
  ptrdiff_t left = 0;
  for (int i = 0; i < sessions_that_fit(); ++i) {
    offer(1, 1s);
    const auto first_left =
        std::find_if(created_.begin() + 1, created_.end(), [&](auto& s) { return exists(s); });
    left = std::count_if(first_left, created_.end(), [&](auto& s) { return exists(s); });
    mean_left += static_cast<double>(left) / sessions_that_fit();
    moments_out_of_order += created_.end() - first_left > left + 3;
  }

  expect_intact("kept");
  EXPECT_GE(mean_left, sessions_that_fit() * 2 / 3 + 1);
  EXPECT_LE(moments_out_of_order, sessions_that_fit() / 10);
  EXPECT_EQ(count("eviction.sessions"), created_.size() - 1 - left);
  for (const std::string& session : created_) {
    if (exists(session)) {
      expect_intact(session);
    } else {
      EXPECT_EQ(resume_and_read(session), Texts{"<not_found>"});
    }
  }
}

TEST_F(Eviction, ASessionWhoseNodesMayReturnIsNotTakenForRemains) {
  start();
  store("old").close();
  ScriptedSession kept = create("kept", {});
  ASSERT_EQ(fill_up(kept), "full");
  std::vector<Node*> paused = holders("old");
  paused.resize(7);
  for (Node* node : paused) node->process().pause();
  run_for(6 * kMinIdle);
  EXPECT_TRUE(exists("old"));
  for (Node* node : paused) node->process().resume();
  EXPECT_TRUE(within(30 * kMinIdle, [&] { return !exists("old"); }));
}

// Its attempts to roll once used up the budget for lateness, and then paused for seconds.
TEST_F(Eviction, AWriteKeepsAskingForRoomThoughOneOfItsNodesIsSilent) {
  start();
  store("old").close();
  ScriptedSession kept = create("kept", {});
  ASSERT_EQ(fill_up(kept), "full");
  const GatePtr deletion = cluster().network().hold(requests(Request::kPromise) &
                                                    ~from(cluster().client("writer").host()));
  run_for(kMinIdle + 1s);
  holders("kept")[0]->process().pause();
  const auto waiting = kept.append(text_of("more", kLargeBlockBytes));
  run_for(4s);
  const uint64_t attempts = count("owner.stuck");
  run_for(2s);
  EXPECT_GT(count("owner.stuck") - attempts, 10);
}

TEST_F(Eviction, NothingGoesWhileThereIsRoom) {
  start();
  offer(sessions_that_fit() / 2, 0s);
  run_for(10 * kMinIdle);
  for (const std::string& session : created_) expect_intact(session);
}

TEST_F(Eviction, AWriteOrAResumeSendsASessionToTheBackOfTheLineAndAReadDoesNot) {
  start();
  ScriptedSession written = store("written");
  store("resumed").close();
  ScriptedSession read = store("read");
  run_for(2s);
  store("unused").close();
  run_for(2s);
  ASSERT_EQ(append(written, 10), "ok");
  run_for(2s);
  ASSERT_TRUE(ScriptedSession::resume(cluster().client("heir"), "resumed").ok());
  ASSERT_TRUE(read.read(0).ok());
  run_for(2 * kMinIdle);

  // One round may evict several sessions, so some may last equally long.
  std::map<std::string, int> lasted_s;
  ScriptedSession kept = create("kept", {});
  while (exists("read") || exists("unused") || exists("written") || exists("resumed")) {
    ASSERT_EQ(append(kept, kLargeBlockBytes / 4), "ok");
    run_for(1s);
    for (const std::string& session : created_) lasted_s[session] += exists(session) ? 1 : 0;
  }
  EXPECT_LE(lasted_s["read"], lasted_s["unused"]);
  EXPECT_LE(lasted_s["unused"], lasted_s["written"]);
  EXPECT_LE(lasted_s["written"], lasted_s["resumed"]);
  EXPECT_LT(lasted_s["read"], lasted_s["resumed"]);
}

TEST_F(Eviction, ASessionThatReadersTouchOutlastsNewerOnesAndItsOwnerIsNotDisturbed) {
  start({.racks = 14, .arena_bytes = 512 * kKiB});
  ScriptedSession touched = store("touched");
  store("opened").close();
  for (int i = 0; i < 2 * sessions_that_fit(); ++i) {
    offer(1, 1s);
    if (i % 15 != 0) continue;  // So it is often old enough, and only its place in the line helps.
    ASSERT_TRUE(touch("touched").ok());
    ScriptedSession::open(cluster().client("reader"), "opened").outcome();
  }
  EXPECT_FALSE(exists("opened"));
  EXPECT_EQ(append(touched), "ok");
  EXPECT_EQ(count("eviction.called_off") + count("owner.retakes"), 0);
}

TEST_F(Eviction, ATouchThatTheStewardMissedSavesTheSessionOverARestartOfTheOthers) {
  start();
  GatePtr asked;
  make_pressure_on_old(asked);
  Node& unaware = steward("old");
  const GatePtr missed =
      cluster().network().hold(from(cluster().client("reader").host()) & to(unaware.host()));
  ASSERT_TRUE(touch("old").ok());
  for (Node& node : cluster().nodes()) {
    if (&node == &unaware) continue;
    node.crash();
    node.start();
    run_for(100ms);
  }
  asked = nullptr;
  EXPECT_TRUE(within(kMinIdle / 2, [&] { return count("eviction.called_off") == 1; }));
  expect_intact("old");
  EXPECT_TRUE(within(3 * kMinIdle, [&] { return !exists("old"); }));
}

TEST_F(Eviction, ATouchBetweenTheStewardsTwoRoundsEitherFailsOrSavesTheSession) {
  start();
  GatePtr asked;
  make_pressure_on_old(asked);
  GatePtr closing = cluster().network().hold(requests(Request::kAccept) &
                                             ~from(cluster().client("reader").host()));
  asked = nullptr;
  ASSERT_TRUE(within(1s, [&] { return !closing->held().empty(); }));
  const std::string outcome = touch("old").outcome();
  closing = nullptr;
  run_for(kMinIdle - 1s);
  EXPECT_EQ(outcome, exists("old") ? "ok" : "not_found");
}

TEST_F(Eviction, AClusterOfYoungSessionsIsFullUntilTheyAreOldEnough) {
  start();
  const Duration began = cluster().world().now();
  offer(sessions_that_fit() / 2, 0s);
  ScriptedSession kept = create("kept", {});
  EXPECT_EQ(fill_up(kept), "full");
  run_for(began + kMinIdle - cluster().world().now());
  EXPECT_EQ(count("eviction.sessions"), 0);
  run_for(2s);
  EXPECT_EQ(append(kept), "ok");
}

TEST_F(Eviction, TheOperatorSetsTheTimeWhichIsAMinuteAtFirst) {
  RepairTest::start({.racks = 14});
  store("old").close();
  ScriptedSession kept = create("kept", {});
  EXPECT_EQ(fill_up(kept), "full");
  run_for(58s);
  EXPECT_TRUE(exists("old"));
  steer([](wire::Steer& steer) { steer.set_min_idle_ms(100'000); });
  run_for(40s);
  EXPECT_TRUE(exists("old"));
  run_for(5s);
  EXPECT_FALSE(exists("old"));
}

TEST_F(Eviction, ABurstWaitsForRoomAndIsRefusedOnlyWhenNothingIsLeftToEvict) {
  start();
  offer(sessions_that_fit() / 2, 0s);
  run_for(2 * kMinIdle);
  ScriptedSession kept = create("kept", {});
  EXPECT_EQ(fill_up(kept), "full");
  EXPECT_EQ(count("eviction.sessions"), created_.size() - 1);
  expect_intact("kept");
}

TEST_F(Eviction, AWriteJustBeforeTheStewardClosesSavesTheSession) {
  start();
  GatePtr asked;
  ScriptedSession old = make_pressure_on_old(asked);
  GatePtr promises = cluster().network().hold(requests(Request::kPromise) & ~from(old.host()));
  asked = nullptr;
  ASSERT_TRUE(within(1s, [&] { return !promises->held().empty(); }));
  ASSERT_EQ(append(old, 0), "ok");
  promises = nullptr;
  run_for(kMinIdle - 1s);
  EXPECT_EQ(count("eviction.called_off"), 1);
  expect_intact("old");
}

TEST_F(Eviction, AWriteJustAfterItIsRefusedAndNoHandleSeesAPartOfTheSession) {
  start();
  GatePtr asked;
  ScriptedSession old = make_pressure_on_old(asked);
  ScriptedSession reader = *ScriptedSession::open(cluster().client("reader"), "old");
  ScriptedSession late = *ScriptedSession::open(cluster().client("late reader"), "old");
  GatePtr erasure = cluster().network().hold(requests(Request::kRemove));
  asked = nullptr;
  ASSERT_TRUE(within(1s, [&] { return !erasure->held().empty(); }));
  const auto write = old.append("");
  const auto read = reader.read(0);
  run_for(1s);
  erasure = nullptr;
  EXPECT_EQ(write.outcome(), "fenced");
  EXPECT_EQ(read.outcome(), "not_found");
  run_for(5s);
  EXPECT_EQ(late.read(0).outcome(), "not_found");
  EXPECT_TRUE(ScriptedSession::create(cluster().client("writer"), "old").ok());
}

TEST_F(Eviction, AStewardThatDiesHalfwayLeavesNothingBehind) {
  start();
  GatePtr asked;
  make_pressure_on_old(asked);
  Node& doomed = steward("old");
  GatePtr erasure = cluster().network().hold(requests(Request::kRemove));
  asked = nullptr;
  ASSERT_TRUE(within(1s, [&] { return !erasure->held().empty(); }));
  doomed.power_off();
  erasure->drop();
  erasure = nullptr;
  EXPECT_TRUE(within(30s, [&] {
    return std::ranges::none_of(cluster().nodes(), [](Node& node) {
      return node.is_up() && node.server().store().sessions().contains("old");
    });
  }));
}

TEST_F(Eviction, WhileEtcdIsFullOrAwayNothingIsClosedAndSessionsStayReadable) {
  for (const bool is_full : {true, false}) {
    written_.clear();
    start({.racks = 14, .etcd_members = 1});
    GatePtr asked;
    ScriptedSession old = make_pressure_on_old(asked);
    is_full ? cluster().etcd().fill() : cluster().etcd().stop(0);
    asked = nullptr;
    run_for(1min);
    EXPECT_GT(count("eviction.failures"), 0);
    EXPECT_EQ(old.blocks(), written_["old"]);
    is_full ? cluster().etcd().make_room() : cluster().etcd().start(0);
    EXPECT_TRUE(within(30s, [&] { return !exists("old"); }));
  }
}

TEST_F(Eviction, FullNodesAmongEmptyOnesEvictNothing) {
  start({.racks = 14, .arena_bytes = kMiB, .small_nodes = 5});
  offer(sessions_that_fit() / 4, 1s);
  ASSERT_TRUE(std::ranges::any_of(cluster().nodes(), [](Node& node) {
    const wire::MemoryUse memory = node.server().report().memory();
    return memory.free_bytes() < memory.capacity_bytes() / 10;
  }));
  run_for(10 * kMinIdle);
  EXPECT_EQ(count("eviction.sessions"), 0);
}

TEST_F(Eviction, OneFullNodeThatEveryExtentNeedsIsEnough) {
  Shape shape{.racks = 3, .arena_bytes = kMiB, .small_nodes = 1};
  shape.server.founding.set_tolerance(1);
  start(shape);
  for (int i = 0; i < 60; ++i) {
    ScriptedSession scripted = create(std::to_string(i));
    ASSERT_TRUE(scripted.append(text_of("x", 4 * kKiB), {.critical = true}).ok()) << i;
    run_for(kMinIdle / 4);
  }
  EXPECT_GT(count("eviction.sessions"), 0);
}

TEST_F(Eviction, ANodeThatHoldsOnlySealedExtentsLearnsFromTheStewardWhichSessionsAreBusy) {
  start({.racks = 14, .nodes_per_rack = 2, .limits = {.extent_bytes = 2 * kLargeBlockBytes}});
  ScriptedSession busy = store("busy");
  for (int i = 0; i < 2 * sessions_that_fit(); ++i) {
    offer(1, 1s);
    // Less often than the minimum, so that only the order protects it.
    if (i % 15 == 0) {
      ASSERT_EQ(append(busy, 10), "ok");
    }
  }
  EXPECT_GT(count("eviction.too_recent"), 0);
  expect_intact("busy");
}

TEST_F(Eviction, ASessionThatCannotBeEvictedDoesNotShieldTheOthers) {
  start();
  store("unreachable").close();
  const GatePtr gate = cluster().network().hold([](const Packet& packet) {
    return packet.request && packet.request->evict().session() == "unreachable";
  });
  offer(2 * sessions_that_fit(), 2s);
  expect_intact("unreachable");
}

TEST_F(Eviction, DeletedSessionsWhoseUnusedSlotsAreStillHeldDoNotShieldTheOthers) {
  start();
  for (size_t i = 0; i < repair::kEvictionsPerRound; ++i) {
    const std::string name = fmt::format("empty{}", i);
    create(name).close();
    ASSERT_TRUE(ScriptedSession::remove(cluster().client("writer"), name).ok());
  }
  store("old").close();
  run_for(2 * kMinIdle);
  ScriptedSession kept = create("kept", {});
  EXPECT_EQ(fill_up(kept), "full");
  EXPECT_FALSE(exists("old"));
}

// The repair after one power event may fit into the memory that is kept free, so more follow.
TEST_F(Eviction, MakesRoomForTheRepairOfOtherSessionsWithNoWriterPresent) {
  start({.racks = 21});
  leave("kept", 20, 0);
  offer(2 * sessions_that_fit(), 2s);
  const uint64_t evicted = count("eviction.sessions");
  for (const int racks : {3, 2, 2}) {
    const std::vector<Node*> doomed = holders("kept");
    for (int i = 0; i < racks; ++i) doomed[i]->power_off();
    run_for(20s);
    EXPECT_TRUE(within(5min, [&] { return status().degraded_blocks() == 0 && is_whole("kept"); }));
  }
  EXPECT_GT(count("eviction.sessions"), evicted);
  expect_intact("kept");
}

TEST_F(Eviction, ARepairThatIsStuckForLackOfMemoryEndsOnceSessionsAreOldEnough) {
  start({.racks = 18});
  steer([](wire::Steer& steer) { steer.set_min_idle_ms(1h / 1ms); });
  leave("kept", 20, 0);
  offer(sessions_that_fit() / 2, 0s);
  ScriptedSession last = create("last");
  ASSERT_EQ(fill_up(last), "full");
  last.close();
  const std::vector<Node*> doomed = holders("kept");
  for (int i = 0; i < 3; ++i) doomed[i]->power_off();
  run_for(2min);
  ASSERT_GT(status().degraded_blocks(), 0);
  ASSERT_EQ(count("eviction.sessions"), 0);

  steer([](wire::Steer& steer) { steer.set_min_idle_ms(kMinIdle / 1ms); });
  EXPECT_TRUE(within(5min, [&] { return status().degraded_blocks() == 0 && is_whole("kept"); }));
  EXPECT_GT(count("eviction.sessions"), 0);
  expect_intact("kept");
}

}  // namespace
}  // namespace shardkeep::sim
