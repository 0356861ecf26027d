// Lateness must not make more work (docs/internals/lateness.md). A client makes calls at a steady
// rate whatever happens, and each test counts the requests that it and the nodes send.
#include <fmt/format.h>

#include <set>

#include "core/flow/rtt.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

constexpr int kSessions = 12;
constexpr Duration kCallPeriod = 25ms;
constexpr Duration kFault = 10s;

class Strain : public testing::Test {
 protected:
  struct Period {
    double client_requests = 0;  // For each call.
    double node_requests = 0;    // Each second, of all nodes together.
    double timely_share = 0;     // Of the calls that were made in the period.
  };

  void SetUp() override {
    for (int i = 0; i < kSessions; ++i) {
      sessions.push_back(*ScriptedSession::create(client, fmt::format("s{}", i)));
      ASSERT_TRUE(sessions.back().append(block, kCritical).ok());
    }
    usual = work_for(5s);
  }

  // Five reads to one write, as an open loop.
  Period work_for(Duration span) {
    const uint64_t from_client = client.host().requests_sent;
    const uint64_t from_nodes = requests_of_nodes();
    const int64_t calls = span / kCallPeriod;
    int timely = 0;
    for (int64_t i = 0; i < calls; ++i) {
      ScriptedSession& session = sessions[s.world().random().below(kSessions)];
      const bool is_write = i % 6 == 0;
      if (is_write) {
        writes.push_back(session.write(0, block, kCritical));
      } else {
        reads.push_back(session.read(0));
      }
      s.wait(kCallPeriod);
      timely += is_write ? writes.back().is_ready() : reads.back().is_ready();
    }
    const auto made = static_cast<double>(calls);
    return {static_cast<double>(client.host().requests_sent - from_client) / made,
            static_cast<double>(requests_of_nodes() - from_nodes) / static_cast<double>(span / 1s),
            timely / made};
  }

  uint64_t requests_of_nodes() {
    uint64_t sum = 0;
    for (Node& node : s.nodes()) sum += node.host().requests_sent;
    return sum;
  }

  // Leaves the host the time for this share of the packets that the client usually handles.
  void starve(Host& host, double share, size_t queue_packets = SIZE_MAX) const {
    const auto per_packet = kCallPeriod / (2 * usual.client_requests) / share;
    host.processor.set_cost(duration_cast<Duration>(per_packet), queue_packets);
  }

  void expect_little_more_work_during_the_fault() {
    const Period during = work_for(kFault);
    EXPECT_LE(during.client_requests, 1.5 * usual.client_requests);
    EXPECT_LE(during.node_requests, 3 * usual.node_requests);
  }

  void expect_all_as_usual_soon() {
    const Period catching_up = work_for(10s);
    EXPECT_LE(catching_up.client_requests, 2.5 * usual.client_requests);
    const Period after = work_for(5s);
    EXPECT_GE(after.timely_share, 0.95);
    EXPECT_LE(after.client_requests, 1.2 * usual.client_requests);
    EXPECT_LE(after.node_requests, 1.5 * usual.node_requests);
    for (const auto& read : reads) ASSERT_EQ(read.outcome(), "ok");
    for (const auto& write : writes) ASSERT_EQ(write.outcome(), "ok");
  }

  Scenario s{{.racks = 20, .nodes_per_rack = 3, .arena_bytes = 2 * kMiB}};
  Client& client = s.client("a");
  const std::string block = std::string(100'000, 'x');
  std::vector<ScriptedSession> sessions;
  std::vector<Future<std::string>> reads;
  std::vector<Future<uint32_t>> writes;
  Period usual;
};

TEST_F(Strain, AClientThatIsShortOfProcessorTimeMakesNoWorkOfItsOwn) {
  starve(client.host(), 0.25);
  expect_little_more_work_during_the_fault();
  starve(client.host(), 4);
  expect_all_as_usual_soon();
  EXPECT_EQ(s.world().count("owner.rolls"), 0);
}

TEST_F(Strain, AClientWhoseQueueOverflowsMakesNoWorkOfItsOwn) {
  starve(client.host(), 0.25, 100);
  expect_little_more_work_during_the_fault();
  starve(client.host(), 4, 1000);
  expect_all_as_usual_soon();
}

// A jam drops packets, and TCP then backs off on some connections while others get through.
TEST_F(Strain, AClientOnAJammedMachineGivesUpNoHolder) {
  GatePtr unlucky = s.hold(from(hosts_of(holders_of(s, "s0"), 0, 6)) & to(client.host()));
  starve(client.host(), 0.02);
  reads.push_back(sessions[0].read(0));
  work_for(kFault);
  starve(client.host(), 20);
  work_for(2s);
  unlucky = nullptr;
  work_for(10s);
  s.wait(10s);
  for (const auto& read : reads) ASSERT_EQ(read.outcome(), "ok");
  for (const auto& write : writes) ASSERT_EQ(write.outcome(), "ok");
}

// It doubles its pause each time, so that may last as long again as the jam has.
TEST_F(Strain, NorAHolderWhoseConnectionComesBackLongAfterTheJam) {
  ScriptedSession idle = *ScriptedSession::create(client, "idle");
  ASSERT_TRUE(idle.append(block).ok());
  GatePtr unlucky = s.hold(from(hosts_of(holders_of(s, "idle"), 0, 6)) & to(client.host()));
  starve(client.host(), 0.02);
  reads.push_back(idle.read(0));
  work_for(13s);
  starve(client.host(), 20);
  work_for(13s);
  unlucky = nullptr;
  s.wait(10s);
  for (const auto& read : reads) ASSERT_EQ(read.outcome(), "ok");
  for (const auto& write : writes) ASSERT_EQ(write.outcome(), "ok");
}

TEST_F(Strain, NodesThatAreShortOfProcessorTimeAreSeldomLeftAndNeverRepaired) {
  for (Node& node : s.nodes()) starve(node.host(), 0.02);
  expect_little_more_work_during_the_fault();
  for (Node& node : s.nodes()) starve(node.host(), 4);
  expect_all_as_usual_soon();
  // A node that is silent for seconds while the others answer is rightly left.
  EXPECT_LE(s.world().count("owner.rolls"), kSessions / 4);
  EXPECT_EQ(s.world().count("repair.rolls") + s.world().count("repair.bytes_rebuilt"), 0);
}

TEST_F(Strain, ReactionsEndWithTheBudgetUntilAnswersRefillIt) {
  Peers& peers = client.context().peers;
  int reactions = 0;
  for (int i = 0; i < 2 * flow::kBudgetMessages; ++i) reactions += peers.may_react(1, {});
  EXPECT_GE(reactions, flow::kBudgetMessages / 2);
  EXPECT_LE(reactions, flow::kBudgetMessages);
  EXPECT_TRUE(peers.may_react(1, flow::kPatience));
  work_for(1s);
  EXPECT_TRUE(peers.may_react(1, {}));
}

TEST_F(Strain, ANetworkThatDropsPacketsCausesFewMore) {
  s.network().conditions().loss_chance = 0.05;
  const Period during = work_for(kFault);
  EXPECT_LE(during.client_requests, 2.5 * usual.client_requests);
  s.network().conditions().loss_chance = 0;
  work_for(10s);
  EXPECT_LE(work_for(5s).client_requests, 1.2 * usual.client_requests);
}

TEST_F(Strain, AClientThatIsCutOffBlamesItselfAndGoesOnWhenThePartitionHeals) {
  GatePtr partition = s.network().isolate({&client.host()});
  expect_little_more_work_during_the_fault();
  EXPECT_TRUE(client.context().peers.blames_itself());
  partition.reset();
  expect_all_as_usual_soon();
  EXPECT_FALSE(client.context().peers.blames_itself());
  EXPECT_EQ(s.world().count("owner.rolls"), 0);
}

TEST(Blame, ThreeDeadRacksAndAFrozenNodeAreNoReasonEvenOnFourteenRacksOrForANewClient) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Scenario s({.racks = 14}, seed);
    ScriptedSession a = s.create("a");
    ASSERT_TRUE(a.append("block", kCritical).ok());
    const std::vector<Node*> holders = s.holders();
    for (int slot = 0; slot < 3; ++slot) holders[slot]->power_off();
    const GatePtr frozen = s.network().isolate({&holders[3]->host()});
    holders[3]->process().pause();  // Or it may blame itself, and rightly.
    EXPECT_EQ(*a.read(0), "block");
    ScriptedSession b = *s.resume("b");
    for (int i = 0; i < 100; ++i) {
      EXPECT_EQ(*b.read(0), "block");
      s.wait(50ms);
    }
    EXPECT_EQ(s.world().count("peer.blamed_itself"), 0) << "seed " << seed;
  }
}

TEST(Blame, OneDeadRackOfThreeIsNoReason) {
  Shape shape{.racks = 3};
  shape.server.founding.set_tolerance(1);
  Scenario s(shape);
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("before", kCritical).ok());
  s.holders()[0]->power_off();
  ASSERT_TRUE(a.append("after", kCritical).ok());
  s.wait(5s);
  EXPECT_EQ(s.world().count("peer.blamed_itself"), 0);
  EXPECT_EQ(s.world().count("membership.down"), 2);
}

TEST(Blame, ItOnlyPutsOffTheVerdictWhenMostRacksAreReallyLost) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("block", kCritical).ok());
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 12; ++slot) holders[slot]->power_off();
  EXPECT_EQ(a.read(0).outcome(), "lost_for_now");
  EXPECT_GT(s.world().count("peer.blamed_itself"), 0);
}

TEST(Blame, ANodeWhoseNeighboursHaveAllDiedStillFindsThemDown) {
  Scenario s;
  Host* survivor = &s.nodes().front().host();
  std::set<const Host*> neighbours;
  s.network().tap([&, until = s.world().now() + 3s](const Packet& packet) {
    if (s.world().now() > until || !packet.request || !packet.request->has_gossip()) return;
    if (packet.from == survivor) neighbours.insert(packet.to);
  });
  s.wait(4s);
  for (Node& node : s.nodes()) {
    if (neighbours.contains(&node.host())) node.power_off();
  }
  s.wait(30s);
  EXPECT_EQ(s.world().count("membership.down"),
            neighbours.size() * (s.nodes().size() - neighbours.size()));
}

// The client's link carries ten blocks a second.
class Flood : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.append(block).ok() && a.append(block, kCritical).ok());
    a.host().in.set_rate(10 * block.size());
  }

  std::vector<Future<std::string>> read_at_once(int count) {
    std::vector<Future<std::string>> reads;
    for (int i = 0; i < count; ++i) reads.push_back(a.read(0));
    return reads;
  }

  Scenario s{{.arena_bytes = 2 * kMiB}};
  ScriptedSession a = s.create("a");
  const std::string block = std::string(100'000, 'x');
};

TEST_F(Flood, ALargeBatchIsServedAndANewCallDoesNotWaitForIt) {
  const auto batch = read_at_once(150);
  s.wait(2s);
  const Future<std::string> fresh = a.read(0);
  s.wait(1s);
  EXPECT_TRUE(fresh.is_ready());
  for (const auto& read : batch) EXPECT_EQ(read.outcome(), "ok");
}

TEST_F(Flood, ABacklogThatDrainsLateInItsTimeIsNotRefused) {
  const auto batch = read_at_once(20);
  std::vector<Future<std::string>> newer;
  for (const Duration until = s.world().now() + 25s; s.world().now() < until; s.wait(100ms)) {
    newer.push_back(a.read(0));
  }
  for (const auto& read : batch) EXPECT_EQ(read.outcome(), "ok");
}

TEST_F(Flood, WhatCannotBeServedIsRefusedAsOverloadedAndCriticalReadsLast) {
  const Future<std::string> first = a.read(0);
  const Future<std::string> critical = a.read(1);
  const uint64_t requests = a.host().requests_sent;
  const auto flood = read_at_once(2000);
  int refused = 0;
  for (const auto& read : flood) refused += !read.ok() && read.wait().error().overloaded;
  EXPECT_GT(refused, 1700);
  EXPECT_LT(refused, 1850);
  EXPECT_TRUE(first.ok() && critical.ok());
  EXPECT_LT(a.host().requests_sent - requests, 25 * (flood.size() - refused));
}

TEST_F(Flood, APoolOfCriticalReadersDoesNotStarveABulkRead) {
  bool goes_on = true;
  std::function<void()> work = [&] {
    a.handle().read(1, std::nullopt, kScriptTimeout, [&](const Result<Block>& read) {
      EXPECT_TRUE(read.ok());
      if (goes_on) work();
    });
  };
  for (int i = 0; i < 20; ++i) work();
  EXPECT_EQ(a.read(0).outcome(), "ok");
  goes_on = false;
  s.wait(kScriptTimeout);
}

// Reads arrive at random, whatever becomes of the earlier ones.
class OpenLoop : public Flood {
 protected:
  struct Counts {
    int offered = 0;
    int served = 0;
    int timely = 0;  // Served within a second.
  };

  void SetUp() override {
    Flood::SetUp();
    a.host().in.set_rate(kCapacityPerS * block.size());
  }
  void TearDown() override { s.wait(kScriptTimeout); }

  Counts offer(double load, Duration span, Duration timeout = kScriptTimeout) {
    counts = {};
    const auto per_million = static_cast<uint64_t>(load * kCapacityPerS * 1000);
    for (const Duration end = s.world().now() + span; s.world().now() < end; s.wait(1ms)) {
      if (s.world().random().below(1'000'000) >= per_million) continue;
      const auto index = static_cast<uint32_t>(++counts.offered % 3 == 0);
      a.handle().read(index, std::nullopt, timeout, [this, began = s.world().now()](auto read) {
        counts.served += read.ok();
        counts.timely += read.ok() && s.world().now() - began < 1s;
      });
    }
    return counts;
  }

  void expect_goodput(double load, Duration span, Duration timeout = kScriptTimeout) {
    for (Duration at{}; at < span; at += 5s) {
      EXPECT_GE(offer(load, 5s, timeout).served, 0.9 * 5 * kCapacityPerS)
          << "at " << at / 1s << " s of load " << load;
    }
  }

  static constexpr int kCapacityPerS = 20;
  Counts counts;
};

TEST_F(OpenLoop, GoodputHoldsAsTheLoadRisesAndReadsAreSoonTimelyAfterIt) {
  offer(0.5, 5s);
  for (const double load : {1.5, 2.0, 4.0}) expect_goodput(load, 10s);
  offer(0.3, 5s);
  const Counts after = offer(0.3, 20s);
  EXPECT_GE(after.timely, 0.95 * after.offered);
}

TEST_F(OpenLoop, GoodputHoldsWhenTheOverloadOutlastsTheTimeout) {
  offer(2, 5s);
  expect_goodput(1.5, 60s);
  offer(0.3, 5s);
  const Counts after = offer(0.3, 20s);
  EXPECT_GE(after.timely, 0.95 * after.offered);
}

// The oldest read is then always about to time out.
TEST_F(OpenLoop, NoTurnIsWastedOnAReadThatCannotEndInTime) {
  offer(2, 5s, 1s);
  for (const double load : {1.5, 4.0}) expect_goodput(load, 15s, 1s);
}

TEST_F(Flood, LateCriticalReadsKeepAShareOfTheTurnsBesideAPoolOfBulkReaders) {
  int served = 0;
  for (int i = 0; i < 40; ++i) {
    a.handle().read(1, std::nullopt, kScriptTimeout, [&](auto read) { served += read.ok(); });
  }
  std::function<void()> work = [&] {
    a.handle().read(0, std::nullopt, kScriptTimeout, [&](const auto&) {
      if (served < 40) work();
    });
  };
  for (int i = 0; i < 8; ++i) work();
  s.wait(9s);
  EXPECT_EQ(served, 40);
  s.wait(kScriptTimeout);
}

TEST_F(Flood, AStreamDoesNotTimeOutBehindAnother) {
  const auto ignore = [](const auto&) {};
  for (int i = 0; i < 8; ++i) ASSERT_TRUE(a.append(block, kCritical).ok());
  Handle& handle = a.handle();
  for (int i = 0; i < 50; ++i) handle.next(handle.open_stream(Blocks::kCritical, {}), 1h, ignore);
  const Future<std::optional<Block>> bulk(s.world());
  handle.next(handle.open_stream(Blocks::kBulk, {}), kScriptTimeout, bulk.callback());
  EXPECT_EQ(bulk.outcome(), "ok");
}

TEST(LateAnswers, ABatchOfLateAnswersDoesNotTeachAClientToWaitForMinutes) {
  RttEstimator rtt;
  for (int i = 0; i < 50; ++i) rtt.add(60s);
  EXPECT_LE(rtt.timeout(), 1s);
}

}  // namespace
}  // namespace shardkeep::sim
