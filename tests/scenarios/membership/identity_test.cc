// Addresses that pass to other nodes and clusters (R13, R15).
#include <deque>

#include "core/store/storage.h"
#include "tests/scenarios/rollback.h"
#include "tests/scenarios/stranger.h"

namespace shardkeep::sim {
namespace {

TEST(Identity, ANodeDoesNothingForARequestThatNamesAnotherNodeOrCluster) {
  Scenario s;
  Node& node = s.nodes().front();
  Request request;
  request.mutable_list_members();
  const ClusterId cluster{ask(s.client("a"), node, request).members().cluster()};
  wire::Agree& agree = *request.mutable_agree();
  agree.set_extent(1);
  agree.set_session("s");
  agree.set_session_id(1);
  const auto status = [&](NodeId to, ClusterId in) {
    return ask(s.client("a"), node, addressed(request, to, in)).status();
  };
  EXPECT_EQ(status(s.nodes().back().id(), cluster), wire::Reply::UNREACHABLE);
  EXPECT_EQ(status(node.id(), ClusterId{raw(cluster) + 1}), wire::Reply::UNREACHABLE);
  EXPECT_TRUE(node.server().store().sessions().empty());
  EXPECT_EQ(status(node.id(), cluster), wire::Reply::OK);
}

TEST(Identity, ANodeWaitsUntilItsClusterIsFounded) {
  Scenario s;
  const Founding founding{"later", ClusterId{7}};
  Node& node = s.add_node("a");
  node.crash();
  node.replace_identity();
  node.flags().cluster = founding.name;
  node.flags().cluster_id = founding.id;
  node.start();
  s.wait(1min);
  EXPECT_FALSE(node.server().serving());
  EXPECT_THAT(node.server().report().alarms(), ElementsAre(testing::HasSubstr("shardkeep found")));
  s.etcd().commit(founding.txn());
  s.wait(10s);
  EXPECT_TRUE(node.is_caught_up());
  EXPECT_THAT(node.server().report().alarms(), testing::IsEmpty());
}

TEST(Identity, AMistypedNodeThatCannotReachEtcdCountsForNoClientAsASeed) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  Node& stray = s.add_node("a");
  stray.crash();
  stray.replace_identity();
  stray.flags().cluster = "typo";
  stray.start();
  s.wait(10s);
  stray.crash();
  const GatePtr cut =
      s.network().cut({&stray.host()}, {&s.etcd().host(0), &s.etcd().host(1), &s.etcd().host(2)});
  stray.start();
  s.wait(10s);
  Client client(s.world(), "b", {stray.host().address, s.nodes()[0].host().address}, Limits());
  EXPECT_EQ(ScriptedSession::resume(client, kName).outcome(), "ok");
}

Shape three_racks() {
  Shape shape{.racks = 3};
  shape.server.founding.set_tolerance(1);
  return shape;
}

TEST(Identity, AClusterWithASessionIsNotNewAfterAMachineIsReinstalledInAnotherRack) {
  Scenario s(three_racks());
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  Node& moved = s.nodes()[2];
  moved.crash();
  moved.replace_identity();
  moved.change_host(moved.host().name, s.nodes()[1].rack());
  moved.start();
  s.wait(1min);
  const Future<ScriptedSession> resumed = s.resume("b");
  ASSERT_EQ(resumed.outcome(), "ok");
  EXPECT_THAT((*resumed).blocks(), ElementsAre("a0"));
}

TEST(Identity, AnIdleClientFindsTheClusterAtAddressesWhoseMachinesWereReinstalled) {
  Shape shape = three_racks();
  shape.racks = 5;
  Scenario s(shape);
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  s.client("a").crash();
  Client idle(s.world(), "idle", {s.nodes()[4].host().address}, Limits());
  (*ScriptedSession::open(idle, kName)).close();
  for (int i = 0; i < 4; ++i) {
    s.nodes()[i].crash();
    s.nodes()[i].replace_identity();
    s.nodes()[i].start();
    s.wait(1min);
  }
  s.nodes()[4].crash();
  EXPECT_EQ(ScriptedSession::resume(idle, kName).outcome(), "ok");
}

// Both clusters work, and only the first has the session.
class TwoClusters : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(s.create("a").append("a0").ok());
    for (const char* rack : {"a", "b", "c"}) strangers.push_back(&add_stranger(s, rack));
    s.wait(10s);
  }

  Client& client_with(size_t own_seeds, size_t other_seeds) {
    std::vector<Address> seeds;
    for (size_t i = 0; i < own_seeds; ++i) seeds.push_back(s.nodes()[i].host().address);
    for (size_t i = 0; i < other_seeds; ++i) seeds.push_back(strangers[i]->host().address);
    return client_with(seeds);
  }
  Client& client_with(const std::vector<Address>& seeds) {
    return clients.emplace_back(s.world(), fmt::format("client-{}", clients.size()), seeds,
                                Limits());
  }

  static std::string resume(Client& client) {
    return ScriptedSession::resume(client, kName).outcome();
  }

  Scenario s;
  std::vector<Node*> strangers;
  std::deque<Client> clients;
};

TEST_F(TwoClusters, AClientFollowsMostOfItsSeeds) {
  for (int i = 0; i < 50; ++i) {
    EXPECT_EQ(resume(client_with(2, 1)), "ok");
    EXPECT_EQ(resume(client_with(14, 2)), "ok");
    EXPECT_EQ(resume(client_with(1, 2)), "not_found");
  }
}

TEST_F(TwoClusters, AForeignSeedIsOutvotedAmongFarMoreDeadOnes) {
  std::vector<Address> seeds{strangers[0]->host().address};
  for (size_t i = 0; i < 3; ++i) seeds.push_back(s.nodes()[i].host().address);
  std::vector<Node*> dead;
  for (int i = 0; i < 100; ++i) {
    dead.push_back(&add_stranger(s, "dead"));
    dead.back()->crash();
    seeds.push_back(dead.back()->host().address);
  }
  for (const bool are_silent : {false, true}) {
    for (Node* node : are_silent ? dead : std::vector<Node*>()) node->power_off();
    for (int i = 0; i < 30; ++i) EXPECT_EQ(resume(client_with(seeds)), "ok") << are_silent;
  }
}

TEST_F(TwoClusters, AClientWhoseSeedsAreTiedBelievesNeitherUnlessItKnowsTheName) {
  const auto tied = ScriptedSession::resume(client_with(1, 1), kName);
  ASSERT_EQ(tied.outcome(), "unavailable");
  EXPECT_THAT(tied.wait().error().message, testing::HasSubstr("SHARDKEEP_CLUSTER"));
  for (int i = 0; i < 20; ++i) {
    Client& client = client_with(1, 3);
    client.context().catalog_client.insist_on_cluster({.name = "shardkeep"});
    EXPECT_EQ(resume(client), "ok");
  }
}

TEST_F(TwoClusters, AClientThatHasTheIdBelievesNoOtherClusterHoweverManySeedsThatHas) {
  for (const char* name : {"", "shardkeep"}) {
    for (int i = 0; i < 20; ++i) {
      Client& client = client_with(1, 3);
      client.context().catalog_client.insist_on_cluster({s.id(), name});
      EXPECT_EQ(resume(client), "ok");
    }
    Client& client = client_with(0, 3);
    client.context().catalog_client.insist_on_cluster({s.id(), name});
    EXPECT_EQ(ScriptedSession::create(client, "new").outcome(), "unavailable");
  }
}

TEST_F(TwoClusters, AClientWithOneClustersIdAndTheOthersNameBelievesNeither) {
  Client& client = client_with(3, 3);
  client.context().catalog_client.insist_on_cluster({s.id(), "other"});
  EXPECT_EQ(resume(client), "unavailable");
}

TEST_F(TwoClusters, AClientFindsTheOneLiveSeedOfALongList) {
  std::vector<Address> seeds{s.nodes()[0].host().address};
  for (const bool are_silent : {false, true}) {
    for (const size_t dead : {30, 400}) {
      std::vector<Host*> hosts;
      for (seeds.resize(1); seeds.size() <= dead; seeds.push_back(hosts.back()->address))
        hosts.push_back(&s.network().host(fmt::format("dead-{}", seeds.size()), "dead"));
      const GatePtr silence = are_silent ? s.network().isolate(hosts) : nullptr;
      for (int i = 0; i < 10; ++i) {
        Client& client = client_with(seeds);
        if (i % 2 == 1) client.context().catalog_client.insist_on_cluster({s.id()});
        const Duration began = s.world().now();
        EXPECT_EQ(resume(client), "ok");
        EXPECT_LT(s.world().now() - began, 8s) << dead << " " << are_silent << " " << i;
      }
    }
  }
}

TEST_F(TwoClusters, ATieEndsWhenTheOtherClustersSeedStops) {
  const auto resumed = ScriptedSession::resume(client_with(1, 1), kName);
  s.wait(5s);
  strangers[0]->crash();
  EXPECT_EQ(resumed.outcome(), "ok");
}

TEST_F(TwoClusters, OneSeedIsEnoughWhileTheOthersAreSilent) {
  s.nodes()[0].power_off();
  s.nodes()[1].power_off();
  for (int i = 0; i < 10; ++i) EXPECT_EQ(resume(client_with(3, 0)), "ok");
}

TEST_F(TwoClusters, AClientStaysWithItsClusterWhenItsSeedsAddressPassesToAnother) {
  Client& client = client_with(1, 0);
  ASSERT_EQ(resume(client), "ok");
  s.nodes()[0].crash();
  strangers[0]->crash();
  strangers[0]->change_host(s.nodes()[0].host().name, strangers[0]->rack());
  strangers[0]->start();
  s.wait(10s);
  EXPECT_EQ(resume(client), "ok");
}

}  // namespace
}  // namespace shardkeep::sim
