// Sessions whose holders have all lost their memory, are down, or are gone for good.
#include "sim/etcd/exchange.h"
#include "tests/core/repair/rig.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

using testing::IsEmpty;

class Orphans : public RepairTest {
 protected:
  // An extent has 14 or 15 slots, so many members are left when all its holders have gone.
  void start_large() { start({.racks = 36}); }

  void leave_with_ttl(const std::string& session, std::chrono::seconds ttl) {
    fill(session, 1, 0, {.ttl = ttl}).client().crash();
  }
  static void wipe(const std::vector<Node*>& nodes) { power_cycle(nodes); }
  void cut_all_power() {
    std::vector<Node*> all;
    for (Node& node : cluster().nodes()) all.push_back(&node);
    wipe(all);
  }
  bool exists(const std::string& session) { return cluster().manifest(session).has_value(); }
  Texts reported() {
    Texts names;
    const wire::RepairReport report = status();
    for (const auto& trouble : report.troubles()) {
      if (trouble.lost_blocks() > 0) names.push_back(trouble.session());
    }
    return names;
  }
};

TEST_F(Orphans, AfterAPowerCutOfEverythingTheLossIsReportedAndSessionsExpireNoSoonerThanDue) {
  start();
  leave("for ever", 1, 0);
  leave_with_ttl("mortal", 100s);
  cut_all_power();
  run_for(20s);
  EXPECT_EQ(reported(), (Texts{"for ever", "mortal"}));
  EXPECT_FALSE(status().troubles(0).may_return());
  run_for(80s);
  EXPECT_TRUE(exists("mortal"));
  EXPECT_TRUE(within(1min, [&] { return !exists("mortal"); }));
  EXPECT_EQ(reported(), Texts{"for ever"});

  ASSERT_TRUE(ScriptedSession::remove(cluster().client("operator"), "for ever").ok());
  EXPECT_TRUE(within(10s, [&] { return status().lost_blocks() == 0; }));
}

TEST_F(Orphans, ASessionWhoseHoldersAloneLostTheirMemoryIsReportedAndExpires) {
  start_large();
  leave_with_ttl("s", 30s);
  wipe(holders("s"));
  EXPECT_TRUE(within(20s, [&] { return reported() == Texts{"s"}; }));
  EXPECT_TRUE(within(90s, [&] { return !exists("s"); }));
}

TEST_F(Orphans, ASessionWhoseHoldersAreAllDownIsReportedAndKept) {
  start_large();
  leave_with_ttl("s", 30s);
  const std::vector<Node*> nodes = holders("s");
  for (Node* node : nodes) node->process().pause();
  run_for(5min);
  ASSERT_TRUE(exists("s"));
  ASSERT_EQ(reported(), Texts{"s"});
  EXPECT_TRUE(status().troubles(0).may_return());
}

TEST_F(Orphans, ALossIsReportedAlthoughMostMembersAreDeadAndNotForgotten) {
  start();
  leave("s", 1, 0);
  const size_t old = cluster().nodes().size();
  for (int rack = 0; rack < 14; ++rack) cluster().add_node(fmt::format("rack-{}", rack));
  run_for(2s);
  for (size_t i = 0; i < old; ++i) cluster().nodes()[i].power_off();
  EXPECT_TRUE(within(3min, [&] { return reported() == Texts{"s"}; }));
}

TEST_F(Orphans, TheReportEndsWhenTheHoldersReturn) {
  start_large();
  leave("s", 1, 0);
  const std::vector<Node*> nodes = holders("s");
  for (Node* node : nodes) node->process().pause();
  ASSERT_TRUE(within(30s, [&] { return reported() == Texts{"s"}; }));
  for (Node* node : nodes) node->process().resume();
  EXPECT_TRUE(within(30s, [&] { return reported().empty(); }));
  expect_intact("s");
}

TEST_F(Orphans, ASessionExpiresOnceItsDeadHoldersAreForgottenOrReplaced) {
  start_large();
  leave_with_ttl("s", 30s);
  const std::vector<Node*> nodes = holders("s");
  for (Node* node : nodes) node->power_off();
  run_for(2min);
  ASSERT_TRUE(exists("s"));
  // A node that has only just started still counts the dead as up, and refuses to forget them.
  Node& survivor = *std::ranges::find_if(cluster().nodes(), &Node::is_answering);
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (i % 2 == 0) {
      wire::Request request;
      request.mutable_steer()->set_forget(nodes[i]->name());
      ASSERT_EQ(ask(survivor, request).status(), wire::Reply::OK);
      run_for(500ms);
    } else {
      nodes[i]->replace_identity();
      nodes[i]->power_on();
    }
  }
  EXPECT_TRUE(within(90s, [&] { return !exists("s"); }));
}

TEST_F(Orphans, ASessionThatCanStillBeSalvagedIsReportedOnceAndKept) {
  start();
  leave_with_ttl("s", 30s);
  for (Node* node : holders("s")) {
    const Memory old = node->copy_memory();
    node->power_off();
    node->set_memory(old);
    node->power_on();
  }
  run_for(5min);
  EXPECT_EQ(reported(), Texts{"s"});
  EXPECT_EQ((*ScriptedSession::open(cluster().client("heir"), "s", {.salvage = true})).blocks(),
            written_["s"]);
}

TEST_F(Orphans, ASessionThatMayGoOnInASuccessorIsKept) {
  start_large();
  leave_with_ttl("s", 30s);
  const std::vector<Node*> nodes = holders("s");
  wire::Request request;
  request.mutable_prepare()->set_session("s");
  request.mutable_prepare()->set_session_id(manifest("s").id());
  request.mutable_prepare()->set_position(1);
  for (Node* node : nodes) request.mutable_prepare()->add_avoid(raw(node->id()));
  const wire::Extent successor = ask(*nodes[0], request).view().manifest().successors(0);
  wipe(nodes);
  run_for(5min);
  ASSERT_TRUE(exists("s"));
  wipe(holders_of(cluster(), successor));
  EXPECT_TRUE(within(90s, [&] { return !exists("s"); }));
}

TEST_F(Orphans, ANodeThatIsCutOffFromTheOthersReportsNothing) {
  start_large();
  for (int i = 0; i < 5; ++i) leave(std::to_string(i), 1, 0);
  const Node& alone =
      *std::ranges::find_if(cluster().nodes(), [&](const Node& node) { return !names("0", node); });
  std::vector<Host*> others;
  for (Node& node : cluster().nodes()) {
    if (&node != &alone) others.push_back(&node.host());
  }
  const GatePtr out = cluster().network().cut({&alone.host()}, others);
  const GatePtr in = cluster().network().cut(others, {&alone.host()});
  run_for(3min);
  EXPECT_THAT(reported(), IsEmpty());
}

TEST_F(Orphans, ThousandsOfSessionsAreAllFoundAndExpiredAtABoundedCostToEtcd) {
  constexpr uint64_t kSessions = 2500;  // Three pages of names.
  Shape shape{.racks = 3, .arena_bytes = 4 * kMiB};
  shape.server.founding.set_tolerance(1);
  start(shape);
  for (uint64_t i = 0; i < kSessions; ++i) {
    ScriptedSession scripted =
        *ScriptedSession::create(cluster().client("owner"), std::to_string(i), {.ttl = 2min});
    scripted.client().crash();
    scripted.client().restart();
  }
  cut_all_power();
  run_for(5s);
  const auto calls = std::make_shared<int>(0);
  cluster().network().tap(
      [calls](const Packet& packet) { *calls += packet.to->name.starts_with("etcd-") ? 1 : 0; });
  int most_calls_per_s = 0;
  uint64_t most_lost = 0;
  for (int second = 0; second < 400; ++second) {
    run_for(1s);
    most_calls_per_s = std::max(most_calls_per_s, std::exchange(*calls, 0));
    most_lost = std::max(most_lost, status().lost_blocks());
  }
  EXPECT_EQ(most_lost, kSessions);
  EXPECT_EQ(count("repair.orphans_expired"), kSessions);
  EXPECT_LE(most_calls_per_s, 200);
}

TEST_F(Orphans, TheSweepReadsThousandsOfManifestsASecondAndThenRests) {
  Shape shape{.racks = 3, .arena_bytes = 16 * kMiB};
  shape.server.founding.set_tolerance(1);
  start(shape);
  for (int i = 0; i < 3000; ++i)
    ASSERT_TRUE(ScriptedSession::create(cluster().client("owner"), std::to_string(i)).ok());
  std::vector<Duration> read_at;
  cluster().network().tap([&](const Packet& packet) {
    const auto* exchange = dynamic_cast<const EtcdExchange*>(&packet);
    if (exchange && !exchange->is_answered() && exchange->txn().serializable &&
        exchange->txn().reads.size() > 100) {
      read_at.push_back(cluster().world().now());
    }
  });
  const auto end_a_sweep = [this] {
    const uint64_t sweeps = count("repair.orphan_sweeps");
    return within(1min, [&] { return count("repair.orphan_sweeps") > sweeps; });
  };
  run_for(10s);
  ASSERT_TRUE(end_a_sweep());
  const Duration ended_at = cluster().world().now();
  read_at.clear();
  ASSERT_TRUE(end_a_sweep());
  ASSERT_EQ(read_at.size(), 30);
  EXPECT_GT(read_at.front() - ended_at, 15s);
  EXPECT_LT(read_at.back() - read_at.front(), 1s);
}

}  // namespace
}  // namespace shardkeep::sim
