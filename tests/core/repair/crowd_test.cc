// One event sends a whole cluster to etcd at once, so its members stagger their calls
// (core/catalog/fleet_pace.h).
#include <fmt/core.h>

#include "core/catalog/registrar.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

class Crowd : public RepairTest {
 protected:
  static constexpr int kSessions = 20;
  static constexpr int kMembers = 4000;

  virtual Shape shape() const { return {.racks = 20}; }

  // A few nodes are real. The others are only in the member list, which is what sets the pace.
  void SetUp() override {
    start(shape());
    const KeySpace& keys = cluster().etcd().keys();
    const std::string key =
        keys.range({.key = "shardkeep/", .end = "shardkeep0"}, keys.revision()).entries[0].key;
    const std::string prefix = key.substr(0, key.find("members/"));
    KvTxn txn;
    for (size_t number = cluster().nodes().size(); number < kMembers; ++number) {
      wire::Member member;
      member.set_node(number);
      member.set_name(fmt::format("absent-{}", number));
      member.set_address(member.name());
      member.set_rack("absent");
      member.set_forgotten(true);
      wire::Stored stored;
      stored.set_value(member.SerializeAsString());
      txn.writes.push_back({prefix + member_key(member.name()), stored.SerializeAsString()});
    }
    cluster().etcd().commit(txn);
    for (Node& node : cluster().nodes()) {
      node.crash();
      node.start();
    }
    run_for(5min);
  }

  // The sessions' starts are spread over a quarter of a minute.
  void expect_a_failure_to_be_met_in_turns(const std::function<void()>& each_second) {
    Node& victim = *holders("0")[0];
    const auto open_on_victim = [&] {
      int sessions = 0;
      for (int session = 0; session < kSessions; ++session) {
        sessions += static_cast<int>(std::ranges::count(holders(std::to_string(session)), &victim));
      }
      return sessions;
    };
    const auto pass = [&](int seconds) {
      for (; seconds > 0; --seconds, run_for(1s)) each_second();
    };
    const int hit = open_on_victim();
    victim.power_off();
    pass(10);
    EXPECT_GT(open_on_victim(), hit / 2);
    pass(30);
    EXPECT_EQ(open_on_victim(), 0);
  }

  void expect_owners_to_roll_first() {
    std::vector<ScriptedSession> owners;
    for (int session = 0; session < kSessions; ++session) {
      owners.push_back(fill(std::to_string(session), 1, 0));
    }
    expect_a_failure_to_be_met_in_turns([&] {
      for (ScriptedSession& owner : owners) owner.append("more");
    });
    EXPECT_EQ(count("repair.rolls"), 0);
  }
};

TEST_F(Crowd, StewardsSpreadTheRollsThatOneFailureCallsFor) {
  steer([](wire::Steer& s) { s.set_eager(true); });
  for (int session = 0; session < kSessions; ++session) leave(std::to_string(session), 1, 0);
  expect_a_failure_to_be_met_in_turns([] {});
}

TEST_F(Crowd, OwnersSpreadTheRollsThatOneFailureCallsFor) { expect_owners_to_roll_first(); }

TEST_F(Crowd, AStewardWithNoGraceToWaitForStillLetsAnOwnerThatWritesRollFirst) {
  steer([](wire::Steer& s) { s.set_eager(true); });
  expect_owners_to_roll_first();
}

TEST_F(Crowd, WorkThatAFewHoldersMakePossibleDoesNotWaitLongerInALargeFleet) {
  steer([](wire::Steer& s) { s.set_eager(true); });
  for (int session = 0; session < 4 * kSessions; ++session) leave(std::to_string(session), 0, 1);
  const std::vector<Node*> victims = holders("0");
  victims[0]->power_off();
  for (const int slot : {1, 2}) victims[slot]->process().pause();
  run_for(80s);
  ASSERT_FALSE(all_are_whole()) << "blocks that all three held cannot be rebuilt yet";
  for (const int slot : {1, 2}) victims[slot]->process().resume();
  run_for(8s);
  EXPECT_TRUE(all_are_whole());
}

class CrowdInLargerRacks : public Crowd {
  Shape shape() const override { return {.racks = 16, .nodes_per_rack = 3}; }
};

TEST_F(CrowdInLargerRacks, ASessionWaitsForOneTurnThoughItsRollGivesItAnotherSteward) {
  steer([](wire::Steer& s) { s.set_eager(true); });
  for (int session = 0; session < 2 * kSessions; ++session) leave(std::to_string(session), 1, 0);
  holders("0")[0]->power_off();
  run_for(40s);
  EXPECT_TRUE(all_are_whole());
}

}  // namespace
}  // namespace shardkeep::sim
