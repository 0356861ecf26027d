// Idle sessions cost no work, and do not keep urgent ones waiting.
#include "core/repair/steward/pass_queue.h"
#include "core/repair/tuning.h"
#include "core/store/storage.h"
#include "tests/core/repair/rig.h"
#include "wire/inspection.h"

namespace shardkeep::sim {
namespace {

class ManySessions : public RepairTest {
 protected:
  void park(int sessions) {
    Client& client = cluster().client("parker");
    for (int i = 0; i < sessions; ++i) {
      auto session = *ScriptedSession::create(client, "parked/" + std::to_string(i));
      ASSERT_TRUE(session.append("text", {.critical = true}).ok());
    }
  }

  // Few nodes, so that each is the steward of many.
  void start_three_nodes() {
    Shape shape{.racks = 3};
    shape.server.founding.set_tolerance(1);
    shape.arena_bytes = 16 * kMiB;
    start(shape);
  }

  // Here a failure leaves a margin, and a rack to rebuild in.
  void start_six_nodes() {
    Shape shape{.racks = 6, .arena_bytes = 16 * kMiB};
    shape.server.founding.set_tolerance(2);
    shape.server.founding.set_max_k(1);
    start(shape);
  }
};

TEST_F(ManySessions, ThatAreIdleAreNeitherWalkedNorVisitedMoreOftenThanAFew) {
  start_three_nodes();
  park(3000);
  run_for(20min);
  std::map<std::string, uint64_t> before;
  for (const char* name : {"repair.full_visits", "repair.schedules_examined",
                           "manifest_cache.sessions_examined", "repair.doubts_examined"}) {
    before[name] = count(name);
  }
  const auto since = [&](const char* name) { return count(name) - before.at(name); };
  run_for(10min);
  wire::Request question;
  question.mutable_node_status()->set_stopping("node-0");
  ASSERT_NE(ask(cluster().nodes()[1], question).safety().view(), 0);

  const int64_t allowed = 3 * (10min / repair::kRoutinePassGap);
  EXPECT_NEAR(since("repair.full_visits"), allowed, 3 * repair::kRoutinePassBurst);
  EXPECT_LT(since("repair.schedules_examined"), 3 * allowed);
  EXPECT_EQ(since("manifest_cache.sessions_examined"), 0);
  EXPECT_EQ(since("repair.doubts_examined"), 0);
}

TEST_F(ManySessions, ThatAreIdleKeepOnlyTheBytesOfTheirManifests) {
  start({.racks = 15, .arena_bytes = 4 * kMiB});
  constexpr int kSessions = 1000;
  park(kSessions);
  run_for(20s);
  const Server& server = cluster().nodes()[0].server();
  const uint64_t cached =
      server.report().memory().index_bytes() - server.store().memory_use().index_bytes();
  EXPECT_LT(cached, kSessions * 300);

  // Nor does a survey leave them parsed.
  const uint64_t parsed = count("manifest_cache.unshelved");
  wire::Request question;
  question.mutable_node_status()->set_stopping("node-0");
  ASSERT_NE(ask(cluster().nodes()[0], question).safety().view(), 0);
  EXPECT_LT(count("manifest_cache.unshelved") - parsed, 10);
  EXPECT_EQ(server.cached_extents("parked/7")[0].id, manifest("parked/7").extents(0).id());
}

TEST_F(ManySessions, AreCreatedWithoutScansAndDeletedWithoutProofsAndTheirHintsGoTogether) {
  start({.racks = 20, .arena_bytes = 4 * kMiB});
  run_for(5s);
  const GatePtr refused = cluster().network().hold([](const Packet& packet) {
    if (!packet.request || !packet.request->has_manifest_changed()) return false;
    const std::string bytes = packet.request->SerializeAsString();
    return !inspect_request(std::as_bytes(std::span(bytes))).may_be_parsed;
  });
  constexpr int kSessions = 500;
  park(kSessions);
  run_for(1min);
  EXPECT_EQ(status().sessions(), kSessions);
  EXPECT_EQ(status().busy_sessions(), 0);
  EXPECT_LT(count("repair.full_visits"), kSessions / 10);
  EXPECT_LT(count("gateway.probes"), kSessions);
  for (int i = 0; i < kSessions; ++i)
    ASSERT_TRUE(
        ScriptedSession::remove(cluster().client("parker"), "parked/" + std::to_string(i)).ok());
  run_for(1s);
  for (Node& node : cluster().nodes()) EXPECT_TRUE(node.server().store().sessions().empty());
  EXPECT_GT(count("collector.deletions_witnessed"), count("collector.holdings_freed") * 3 / 4);
  EXPECT_LT(count("catalog.hints"), 4 * kSessions);
  EXPECT_TRUE(refused->held().empty());
}

TEST_F(ManySessions, AreNotFreedOnAFalseWordOfTheirDeletion) {
  start({.racks = 15});
  leave("s", 1, 1);
  wire::Request word;
  word.mutable_manifest_changed()->set_session("s");
  word.mutable_manifest_changed()->set_revision(1'000'000);
  word.mutable_manifest_changed()->set_removed_id(manifest("s").id());
  for (Node& node : cluster().nodes()) ask(node, word);
  run_for(1min);
  expect_intact("s");
}

TEST_F(ManySessions, AreCreatedAndLookedAfterThoughAGatewayDiesWithTheirHints) {
  start({.racks = 20, .arena_bytes = 4 * kMiB});
  const Host* gateway = nullptr;
  const GatePtr spy = cluster().network().hold([&](const Packet& packet) {
    if (requests(wire::Request::kCreate)(packet)) gateway = packet.to;
    return false;
  });
  park(100);
  std::set<Node*> victims{&steward("parked/99"), &steward("parked/98")};
  for (Node& node : cluster().nodes()) {
    if (&node.host() == gateway) victims.insert(&node);
  }
  ASSERT_LT(count("catalog.hints"), 15 * 50);
  for (Node* victim : victims) victim->power_off();
  run_for(3min);
  EXPECT_EQ(status().sessions(), 100);
  for (int i = 0; i < 100; ++i) {
    const std::string session = "parked/" + std::to_string(i);
    for (Node* victim : victims) EXPECT_EQ(std::ranges::count(holders(session), victim), 0);
    EXPECT_THAT(copies(session), testing::ElementsAre(kCriticalCopies));
  }
  run_for(2 * repair::kNeedlessSlotKeptFor);
  for (int i = 0; i < 100; ++i) {
    for (Node* victim : victims) EXPECT_FALSE(names("parked/" + std::to_string(i), *victim));
  }
}

TEST_F(ManySessions, AreAllCheckedAfterARestartWithoutWaitingForTurnsAtEtcd) {
  start_three_nodes();
  park(3000);
  run_for(1min);
  Node& node = cluster().nodes()[0];
  const uint64_t reads = count("manifest_cache.reads");
  node.stop_cleanly();
  run_for(5s);
  node.start();
  EXPECT_TRUE(within(3s, [&] { return node.is_caught_up(); }));
  EXPECT_LT(count("manifest_cache.reads") - reads, 200);
}

TEST_F(ManySessions, AreNotAllReadAgainWhenANodeRestarts) {
  start({.racks = 60, .arena_bytes = 4 * kMiB});
  park(600);
  run_for(1min);
  Node& node = cluster().nodes()[5];
  const size_t slots = node.server().store().sessions().size();
  const uint64_t read = count("repair.manifests_read_again");
  node.stop_cleanly();
  run_for(5s);
  node.start();
  ASSERT_TRUE(within(1min, [&] { return node.is_caught_up(); }));
  run_for(1min);
  // The node itself reads each of its own once more.
  EXPECT_LT(count("repair.manifests_read_again") - read, slots / 2);
}

TEST_F(ManySessions, WaitForThoseWhoseBlocksHaveLessMargin) {
  start({.racks = 17, .arena_bytes = 16 * kMiB});
  park(1500);
  Texts weak;
  for (int i = 0; i < 30; ++i) leave(weak.emplace_back("weak/" + std::to_string(i)), 0, 1);
  run_for(1min);
  cluster().etcd().behaviour().time_per_write = 500us;
  const std::vector victims{&cluster().nodes()[0], &cluster().nodes()[1]};
  // A new steward knows no margin until it has scanned.
  std::erase_if(weak, [&](const std::string& session) {
    return !names(session, *victims[0]) || !names(session, *victims[1]) ||
           std::ranges::count(victims, &steward(session)) > 0;
  });
  ASSERT_GE(weak.size(), 10);
  std::map<std::string, const Node*> steward_of;
  for (const std::string& session : weak) steward_of[session] = &steward(session);
  for (int i = 0; i < 1500; ++i) {
    const std::string session = "parked/" + std::to_string(i);
    steward_of[session] = &steward(session);
  }
  std::map<const Node*, size_t> begun;
  std::map<std::string, size_t> place_of;  // Among the 90 or so of its steward.
  cluster().etcd().tap([&](const KvTxn& txn) {
    constexpr std::string_view kFolder = "/sessions/";
    auto earlier = begun;  // The changes of one transaction take effect together.
    for (const KvWrite& write : txn.writes) {
      const size_t at = write.key.find(kFolder);
      if (at == std::string::npos) continue;
      const std::string session = write.key.substr(at + kFolder.size());
      const Node* its_steward = steward_of[session];
      if (place_of.emplace(session, earlier[its_steward]).second) ++begun[its_steward];
    }
  });
  for (Node* victim : victims) victim->power_off();
  ASSERT_TRUE(within(1min, [&] { return place_of.size() > 1400; }));
  for (const std::string& session : weak) {
    ASSERT_TRUE(place_of.contains(session));
    EXPECT_LT(place_of.at(session), repair::kPassesAtOnce) << session;
  }
}

TEST_F(ManySessions, AreRepairedWithOneTransactionForTen) {
  constexpr int kSessions = 1500;
  start_six_nodes();
  park(kSessions);
  leave("s", 1, 1);
  run_for(1min);
  uint64_t transactions = 0;
  cluster().etcd().tap([&](const KvTxn&) { ++transactions; });
  holders("s")[0]->power_off();
  ASSERT_TRUE(within(5min, [&] {
    return count("repair.rolls") > kSessions * 3 / 4 && status().busy_sessions() == 0 &&
           status().waiting_sessions() == 0;
  }));
  EXPECT_EQ(status().degraded_blocks(), 0);
  EXPECT_LE(transactions, count("repair.rolls") / 10);
  expect_intact("s");
}

TEST_F(ManySessions, AreRepairedTogetherThoughEtcdCommitsLateAndSomeAreDeletedMeanwhile) {
  constexpr int kSessions = 600;
  start_six_nodes();
  park(kSessions);
  run_for(1min);
  cluster().etcd().behaviour() = {.lag_chance = 0.05, .late_chance = 0.1, .error_chance = 0.1};
  cluster().nodes()[1].power_off();
  ASSERT_TRUE(cluster().world().run_until([&] { return count("catalog.groups") > 0; }, 5min));
  for (int i = 0; i < kSessions; i += 20)
    std::ignore =
        ScriptedSession::remove(cluster().client("parker"), "parked/" + std::to_string(i)).ok();
  run_for(1min);
  cluster().etcd().behaviour() = {};
  ASSERT_TRUE(within(5min, [&] { return status().busy_sessions() == 0; }));
  EXPECT_GT(count("catalog.changes_in_groups"), kSessions);
  EXPECT_GT(count("catalog.own_write_recognised"), 0);
  EXPECT_EQ(count("catalog.alarm"), 0);
  EXPECT_EQ(status().degraded_blocks(), 0);
  for (int i = 0; i < kSessions; ++i) {
    if (i % 20 == 0) continue;
    EXPECT_EQ(std::ranges::count(holders("parked/" + std::to_string(i)), &cluster().nodes()[1]), 0);
  }
  run_for(2 * repair::kNeedlessSlotKeptFor);
  for (int i = 0; i < kSessions; ++i) {
    if (i % 20 == 0) continue;
    const std::string session = "parked/" + std::to_string(i);
    EXPECT_FALSE(names(session, cluster().nodes()[1]));
    EXPECT_EQ((*ScriptedSession::resume(cluster().client("heir"), session)).blocks(),
              Texts{"text"});
  }
}

TEST(PassQueue, GoesByRankAndLetsNoneStarve) {
  repair::PassQueue queue;
  queue.wait_until("later", Time{} + 1h);
  queue.make_due("old", Time{}, 9);
  for (int i = 0; i < repair::kMaxPassesOvertaking; ++i) {
    queue.make_due("urgent", Time{} + 1s, 0);
    EXPECT_EQ(queue.take_due(), "urgent");
  }
  queue.make_due("urgent", Time{} + 1s, 0);
  EXPECT_EQ(queue.take_due(), "old");
  queue.remove("urgent");
  EXPECT_EQ(queue.take_due(), std::nullopt);
  EXPECT_EQ(queue.first_waiting(), "later");
}

}  // namespace
}  // namespace shardkeep::sim
