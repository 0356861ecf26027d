// etcd is lost without a snapshot, and the operator founds the cluster again under its id.
#include "sim/etcd/exchange.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

void lose_etcd(Scenario& s) {
  for (Node& node : s.nodes()) node.crash();
  s.etcd().replace_with_empty_cluster();
  s.found();
  start_all_that_are_down(s);
  ASSERT_TRUE((*accept_rollback(s)).has_begun_it);
}

std::string create_after_etcd_was_lost(const std::string& client) {
  Scenario s;
  s.create("old").close();
  lose_etcd(s);
  s.wait(1min);
  return ScriptedSession::create(s.client(client), "next").outcome();
}

TEST(EtcdWithoutASnapshot, LetsAnOldClientWorkAgain) {
  EXPECT_EQ(create_after_etcd_was_lost("old"), "ok");
}

TEST(EtcdWithoutASnapshot, LetsAClientWorkThatWasIdleWhileEtcdWasLostTwice) {
  Scenario s;
  s.create("old").close();
  for (int i = 0; i < 2; ++i) {
    s.wait(5s);
    lose_etcd(s);
  }
  s.wait(5s);
  EXPECT_EQ(s.resume("old").outcome(), "not_found");
  EXPECT_TRUE(s.create("old").append("new").ok());
}

TEST(EtcdWithoutASnapshot, AcknowledgesNoWriteOfAnOldHandle) {
  Scenario s;
  ScriptedSession old = s.create("old");
  s.wait(5s);
  // The slots are not freed meanwhile.
  const GatePtr proofs = s.hold(etcd_writes() & [](const Packet& packet) {
    return dynamic_cast<const EtcdExchange&>(packet).txn().writes.back().key.ends_with("/proof") &&
           dynamic_cast<const EtcdExchange&>(packet).txn().conditions.empty();
  });
  lose_etcd(s);
  s.wait(3s);
  ASSERT_EQ(s.resume("old").outcome(), "not_found");
  EXPECT_FALSE(old.append("in no session").ok());
}

// Nodes start in another etcd. For all that they can tell, the old cluster
// is still running, until the operator says otherwise by founding it there. The client knows only
// the first node.
class MoveToAnotherEtcd : public testing::Test {
 protected:
  void meet_and_change_etcd(const std::function<void()>& meanwhile = [] {}) {
    ASSERT_EQ(outcome(), "not_found");
    s.wait(5s);
    meanwhile();
    for (Node& node : s.nodes()) {
      if (node.is_up()) node.crash();
    }
    s.etcd().replace_with_empty_cluster();
  }

  void move(int from, int to) {
    for (int i = from; i < to; ++i) s.nodes()[i].start();
    s.wait(5s);
    std::ignore = accept_rollback(s).ok();
    s.wait(1min);
  }

  void add_racks(int count) {
    for (int i = 0; i < count; ++i) s.add_node("added-" + std::to_string(i));
    s.wait(10s);
  }

  std::string outcome() { return ScriptedSession::resume(client, kName).outcome(); }

  Scenario s;
  Client client{s.world(), "old", {s.nodes()[0].host().address}, Limits()};
};

TEST_F(MoveToAnotherEtcd, DrawsNoClientUntilTheClusterIsFoundedThere) {
  meet_and_change_etcd();
  move(0, 18);
  EXPECT_EQ(outcome(), "unavailable");
  s.found();
  ASSERT_TRUE(accept_rollback(s).ok());
  EXPECT_EQ(outcome(), "not_found");
}

TEST_F(MoveToAnotherEtcd, DrawsNoClientIntoAClusterThatWasThereBefore) {
  meet_and_change_etcd();
  const ClusterId namesake = s.found_another("shardkeep", {});
  for (int i = 0; i < 9; ++i) {
    Node& node = s.add_node("added-" + std::to_string(i));
    node.crash();
    node.flags().cluster_id = namesake;
    node.start();
  }
  s.wait(10s);
  ASSERT_TRUE(s.create("stranger").append("of another cluster").ok());
  s.found();
  move(0, 18);
  EXPECT_EQ(outcome(), "unavailable");
}

TEST_F(MoveToAnotherEtcd, DrawsNoClientIfNewMachinesHaveTakenOverTheOldCluster) {
  meet_and_change_etcd([&] {
    s.nodes()[0].crash();
    add_racks(9);
  });
  move(0, 18);
  EXPECT_EQ(outcome(), "unavailable");
}

TEST_F(MoveToAnotherEtcd, ControlDrawsAClientDespiteAFewNewMachinesAndRestarts) {
  meet_and_change_etcd();
  s.found();
  add_racks(2);
  move(0, 9);
  for (int i = 0; i < 9; ++i) s.nodes()[i].crash();
  move(0, 16);
  EXPECT_EQ(outcome(), "not_found");
}

TEST(EtcdWithoutASnapshot, ControlLetsANewClientWork) {
  EXPECT_EQ(create_after_etcd_was_lost("new"), "ok");
}

}  // namespace
}  // namespace shardkeep::sim
