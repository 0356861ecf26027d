// A node that hears few others learns through etcd whether they are out, or it is cut off (R11).
#include "core/catalog/roll_call.h"

#include "sim/etcd/exchange.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

Shape shape_of(int racks) {
  Shape shape{.racks = racks};
  if (racks < 9) shape.server.founding.set_tolerance(racks < 5 ? 1 : 2);
  return shape;
}

Future<Ok> remove_from(Scenario& s, const std::string& host) {
  return ScriptedSession::remove(s.client(host), kName);
}

// The parameters are the racks, and how many of them survive.
class FewSurvivors : public testing::TestWithParam<std::pair<int, int>> {};

TEST_P(FewSurvivors, ReportALossWithinFifteenSecondsAndTakeItBack) {
  const auto [racks, left] = GetParam();
  for (const uint64_t seed : {1, 2, 3}) {
    Scenario s(shape_of(racks), seed);
    ScriptedSession a = s.create("a");
    ASSERT_TRUE(a.append("a0").ok());
    std::vector<Node*> survivors = s.holders();
    survivors.resize(left);
    std::vector<Node*> frozen;
    for (Node& node : s.nodes()) {
      if (std::ranges::count(survivors, &node) == 0) frozen.push_back(&node);
    }
    for (Node* node : frozen) node->process().pause();
    for (int again = 0; again < 10; ++again, s.wait(4s)) {
      const Duration began = s.world().now();
      const Result<std::string> read = a.read(0).wait();
      ASSERT_TRUE(read.is(ErrorCode::kLostForNow)) << seed << " " << again;
      EXPECT_LT((s.world().now() - began) / 1ms, 15'000) << seed << " " << again;
    }
    for (Node* node : frozen) node->process().resume();
    s.wait(5s);
    EXPECT_THAT(a.blocks(), ElementsAre("a0"));
  }
}

INSTANTIATE_TEST_SUITE_P(Racks, FewSurvivors,
                         testing::Values(std::pair(3, 1), std::pair(18, 1), std::pair(18, 2),
                                         std::pair(18, 3), std::pair(40, 1), std::pair(40, 2),
                                         std::pair(40, 4)));

// One node and a client reach only each other and etcd. The parameter is the number of racks.
class LoneRack : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(owner.append("old").ok());
    const std::vector<Host*> inside{&s.holders()[0]->host(), &s.client("inside").host()};
    for (int member = 0; member < s.etcd().size(); ++member) etcd.push_back(&s.etcd().host(member));
    for (Node& node : s.nodes()) {
      if (&node.host() != inside[0]) others.push_back(&node.host());
    }
    cut = s.hold((from(inside) & to(others)) | (from(others) & to(inside)));
  }

  Scenario s{shape_of(GetParam())};
  ScriptedSession owner = s.create("owner");
  std::vector<Host*> etcd;
  std::vector<Host*> others;
  GatePtr cut;
};

TEST_P(LoneRack, ThatIsOnlyCutOffReportsNoLossAndForcesNoDeletion) {
  const Future<ScriptedSession> opened = s.open("inside");
  EXPECT_EQ(opened.outcome(), "unavailable");
  EXPECT_EQ(remove_from(s, "inside").outcome(), "in_doubt");
  EXPECT_GT(s.world().count("roll_call.answered"), 0);
  EXPECT_EQ(s.world().count("roll_call.most_absent"), 0);
  EXPECT_TRUE(owner.append("new").ok());
}

TEST_P(LoneRack, DoesNotTakeAStallOfEtcdForTheOthersAbsence) {
  GatePtr stall = s.hold(from(others) & to(etcd));
  s.wait(4s);
  s.stop_etcd();
  s.wait(20s);
  s.thaw_etcd();
  s.wait(3s);
  stall.reset();
  s.wait(30s);
  EXPECT_EQ(s.world().count("roll_call.most_absent"), 0);
}

TEST_P(LoneRack, DoesNotTakeAFullEtcdForTheOthersAbsence) {
  GatePtr stall = s.hold(from(others) & to(etcd));
  s.wait(4s);
  s.etcd().fill();
  stall.reset();
  s.wait(30s);
  EXPECT_EQ(s.world().count("roll_call.most_absent"), 0);
}

TEST_P(LoneRack, DoesNotTakeAStallOfOnlyEtcdsWritesForTheOthersAbsence) {
  GatePtr stall = s.hold(from(others) & to(etcd));
  s.wait(4s);
  GatePtr no_writes = s.hold(etcd_writes());
  s.wait(7500ms);
  no_writes.reset();
  s.wait(1s);
  stall.reset();
  s.wait(30s);
  EXPECT_EQ(s.world().count("roll_call.most_absent"), 0);
}

TEST_P(LoneRack, DoesNotGiveUpNodesOfAnOlderRelease) {
  const GatePtr no_signatures = s.hold(from(others) & to(etcd));
  const KeySpace& keys = s.etcd().keys();
  for (const KvEntry& entry : keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries) {
    wire::Stored stored;
    wire::Member member;
    if (entry.key.find("/members/") == std::string::npos || !stored.ParseFromString(entry.value) ||
        !member.ParseFromString(stored.value()) || member.name() == s.holders()[0]->name()) {
      continue;
    }
    member.clear_signs_roll_calls();
    stored.set_value(member.SerializeAsString());
    s.etcd().commit({.writes = {{entry.key, stored.SerializeAsString()}}});
  }
  s.wait(20s);
  EXPECT_EQ(s.open("inside").outcome(), "unavailable");
  EXPECT_GT(s.world().count("roll_call.most_absent"), 0);
}

TEST_P(LoneRack, ForcesADeletionOnceTheOthersHaveReallyFailed) {
  s.wait(20s);
  for (Node& node : s.nodes()) {
    if (std::ranges::count(others, &node.host()) > 0) node.power_off();
  }
  EXPECT_EQ(remove_from(s, "inside").outcome(), "lost_for_now");
  ASSERT_TRUE(forget_all_that_are_down(s));
  EXPECT_EQ(remove_from(s, "inside").outcome(), "ok");
  EXPECT_FALSE(s.manifest(kName));
}

INSTANTIATE_TEST_SUITE_P(Racks, LoneRack, testing::Values(3, 5, 18, 40));

// One of three racks is dead. The link of another delivers only replies to one client, and no
// signature. The third hears nobody and so suspects nobody, which leaves it to the roll call.
class FloodedRack : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.append("a0").ok());
    other = *s.open("other");
    const std::vector<Node*> holders = s.holders();
    holders[1]->power_off();
    queue = s.hold(from(holders[2]->host()));
  }

  void serve_the_other_client_after(std::initializer_list<Duration> pauses) {
    for (const Duration pause : pauses) {
      const Future<std::string> read = other->read(0);
      s.wait(pause);
      queue->release(to(other->host()));
    }
  }

  Duration time_until_lost() {
    const Duration began = s.world().now();
    EXPECT_EQ(a.read(0).outcome(), "lost_for_now");
    return s.world().now() - began;
  }

  Scenario s{shape_of(3)};
  ScriptedSession a = s.create("a");
  std::optional<ScriptedSession> other;
  GatePtr queue;
};

TEST_F(FloodedRack, IsNotGivenUpInItsFirstLongPause) {
  const Future<std::string> read = a.read(0);
  serve_the_other_client_after({2s, 2s, 2s, 2s, 2s, 2s, 11s});
  ASSERT_GT(s.world().count("roll_call.most_absent"), 0);
  queue.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

TEST_F(FloodedRack, IsNotGivenUpWhenItsPausesGrow) {
  const Future<std::string> read = a.read(0);
  serve_the_other_client_after({5s, 5s, 16s});
  ASSERT_GT(s.world().count("roll_call.most_absent"), 0);
  queue.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

TEST_F(FloodedRack, ThatDiesIsGivenUpWithinFifteenSeconds) {
  serve_the_other_client_after({2s, 2s, 2s});
  EXPECT_LT(time_until_lost(), 15s);
}

TEST_F(FloodedRack, ThatDiesAfterLongPausesIsGivenUpInTime) {
  serve_the_other_client_after({5s, 10s});
  EXPECT_LT(time_until_lost(), 24s);
}

TEST_F(FloodedRack, ThatHasLongRecoveredIsGivenUpWithinFifteenSeconds) {
  serve_the_other_client_after({5s, 10s});
  queue.reset();
  s.wait(30s);
  s.holders()[2]->power_off();
  EXPECT_LT(time_until_lost(), 15s);
}

// The holders that gateway tells clients not to wait for.
std::set<Node*> given_up_by(Scenario& s, Node& gateway) {
  Request lookup;
  lookup.mutable_lookup()->set_session(kName);
  const wire::Reply reply = ask(s.client("asker"), gateway, lookup);
  EXPECT_TRUE(reply.has_view());
  std::set<Node*> nodes;
  for (const wire::Contact& contact : reply.view().contacts()) {
    if (contact.presumed_dead()) nodes.insert(s.find_node(NodeId{contact.node()}));
  }
  return nodes;
}

// So many racks are dead that the roll is called, and only three of the living can sign.
TEST(RollCall, GivesUpNoRackThatOnlyLacksEtcd) {
  Scenario s({.racks = 18, .nodes_per_rack = 3});
  ASSERT_TRUE(s.create("a").append("a0").ok());
  std::vector<Node*> signers;
  std::vector<Host*> without_etcd;
  for (Node& node : s.nodes()) {
    const int rack = std::stoi(node.rack().substr(std::string("rack-").size()));
    if (rack < 3) {
      signers.push_back(&node);
    } else if (rack < 12) {
      without_etcd.push_back(&node.host());
    } else {
      node.process().pause();
    }
  }
  std::vector<Host*> etcd;
  for (int member = 0; member < s.etcd().size(); ++member) etcd.push_back(&s.etcd().host(member));
  const GatePtr cut = s.network().cut(without_etcd, etcd);
  for (int second = 0; second < 30; ++second, s.wait(1s)) {
    for (Node* node : signers) {
      for (Node* other : given_up_by(s, *node)) ASSERT_FALSE(other->is_answering()) << second;
    }
  }
  EXPECT_GT(s.world().count("roll_call.most_absent"), 0);
}

// Two of 40 racks are left, so most others are not even suspected. Half of the holders are only
// flooded, and the news of them goes to one survivor, which the other polls.
TEST(RollCall, SparesMembersThatAnotherSurvivorHasNewsOf) {
  Scenario s({.racks = 40});
  ASSERT_TRUE(s.create("a").append("a0").ok());
  Node& told = s.nodes()[0];
  GatePtr polls = s.hold(requests(Request::kGossip) & to(told.host()));
  ASSERT_TRUE(s.until_held(polls));
  Node& other = *std::ranges::find(s.nodes(), polls->held()[0]->from,
                                   [](Node& node) { return &node.host(); });
  polls.reset();
  s.wait(10s);
  std::set<Node*> flooded;
  std::set<Node*> dead;
  for (Node* node : s.holders()) {
    if (node != &told && node != &other) (flooded.size() < 7 ? flooded : dead).insert(node);
  }
  for (Node& node : s.nodes()) {
    if (&node != &told && &node != &other) node.process().pause();
  }
  for (int second = 0; second < 14; ++second, s.wait(1s)) {
    for (Node* node : flooded) {
      Request ping;
      ping.mutable_ping()->set_vouches_for(node->host().address);
      ask(s.client("reader"), told, ping);
    }
  }
  EXPECT_EQ(given_up_by(s, other), dead);
}

// Each node of this fleet may let 15 s pass between two probes of etcd.
TEST(RollCall, WaitsLongerForRacksThatHaveFewOfTheNodes) {
  Shape shape = shape_of(3);
  shape.nodes_per_rack = 70;
  Scenario s(shape);
  std::vector<Host*> small;
  for (int i = 0; i < 4; ++i) small.push_back(&s.add_node("small-" + std::to_string(i)).host());
  s.wait(1min);
  std::vector<Host*> all;
  for (Node& node : s.nodes()) all.push_back(&node.host());
  const GatePtr cut = s.network().cut({all[0]}, {all.begin() + 1, all.end()});
  GatePtr no_probes = s.hold(from(small) & etcd_writes());
  s.wait(13s);
  no_probes.reset();
  s.wait(20s);
  EXPECT_GT(s.world().count("roll_call.answered"), 0);
  EXPECT_EQ(s.world().count("roll_call.most_absent"), 0);
}

TEST(RollCall, CostsEtcdNoSwapsInACalmFleetAndFewIfAllItsNodesDoubtAtOnce) {
  Scenario s({.racks = 100, .nodes_per_rack = 2});
  size_t swaps = 0;
  const GatePtr counter = s.hold(etcd_writes() & [&](const Packet& packet) {
    const KvTxn& txn = dynamic_cast<const EtcdExchange&>(packet).txn();
    swaps += txn.writes.back().key.ends_with(kRollCallKey) ? 1 : 0;
    return false;
  });
  s.wait(30s);
  EXPECT_EQ(swaps, 0);
  const GatePtr silence = s.hold(requests(Request::kGossip));
  s.wait(8s);
  EXPECT_GT(s.world().count("roll_call.answered"), 0);
  EXPECT_EQ(s.world().count("roll_call.most_absent"), 0);
  EXPECT_LE(swaps, 2 * s.nodes().size());
}

}  // namespace
}  // namespace shardkeep::sim
