// Handles follow their session to other nodes.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

void take_etcds_majority(Scenario& s) {
  for (int member = 1; member < s.etcd().size(); ++member) s.etcd().stop(member);
}

TEST(MovingSession, IdleHandlesFollowAStewardsRollWithoutEtcdsMajority) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  ScriptedSession reader = *s.open("r");
  restart_without_witness(*s.holders()[13]);
  ASSERT_TRUE(s.until_rolled_to(1));
  s.wait(10s);
  take_etcds_majority(s);

  EXPECT_TRUE(a.append("a1").ok());
  EXPECT_THAT(a.blocks(), ElementsAre("a0", "a1"));
  EXPECT_EQ(*reader.read(1), "a1");
}

TEST(MovingSession, AnIdleHandleFindsNewHoldersWithoutEtcdsMajority) {
  Scenario s({.racks = 18, .limits = {.extent_records = 1}});
  ScriptedSession a = s.create("a");
  const std::vector<Node*> first_holders = s.holders();
  ASSERT_TRUE(a.append("a0").ok() && s.until_rolled_to(1));
  s.wait(1s);
  ScriptedSession reader = *s.open("r");
  a.client().crash();
  for (size_t slot = 0; slot < 3; ++slot) {
    first_holders[slot]->power_off();
    s.wait(1min);
  }
  ScriptedSession later = *s.open("l");
  ASSERT_EQ(*later.read(0), "a0");
  take_etcds_majority(s);
  EXPECT_EQ(*reader.read(0), "a0");
}

TEST(MovingSession, AClientThatKeepsWorkingOutlivesManyGenerationsOfMachines) {
  Scenario s({.racks = 14});
  Client& client = s.client("a");
  int sessions = 0;
  const auto create = [&] { return ScriptedSession::create(client, std::to_string(sessions++)); };
  for (int generation = 0; generation < 5; ++generation) {
    const size_t old = s.nodes().size();
    for (int rack = 0; rack < 14; ++rack) s.add_node(fmt::format("rack-{}", rack));
    s.wait(2s);
    for (int i = 0; i < 8; ++i) {
      ASSERT_TRUE(create().ok()) << "in generation " << generation;
      ASSERT_TRUE(ScriptedSession::remove(client, std::to_string(sessions - 1)).ok());
    }
    for (size_t i = 0; i < old; ++i) s.nodes()[i].crash();
    s.wait(20s);
  }
  EXPECT_TRUE(create().ok());
}

TEST(MovingSession, VotesThatAreLostAgainAndAgainDoNotMakeTheNextOnesWaitLonger) {
  Scenario s;
  Client& client = s.client("a");
  const GatePtr lost = s.hold(from(client.host()) & requests(Request::kPeek));
  Peer& peer = client.context().peers.at(s.nodes().front().host().address);
  Request vote;
  vote.mutable_peek();
  for (int loss = 0; loss < 4; ++loss) {
    bool has_ended = false;
    const Pending call = peer.call(vote, [&](const wire::Reply&) { has_ended = true; });
    ASSERT_TRUE(s.world().run_until([&] { return has_ended; }, 5s)) << "after " << loss;
  }
}

}  // namespace
}  // namespace shardkeep::sim
