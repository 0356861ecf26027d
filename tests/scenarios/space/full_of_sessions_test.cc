// A cluster that is full of small sessions. A reboot makes all of them roll, and their new slots
// take more memory than the nodes have.
#include "core/store/storage.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

class FullOfSessions : public testing::Test {
 protected:
  FullOfSessions() {
    Random sizes(1);
    for (int i = 0;; ++i) {
      const std::string name = std::to_string(i) + std::string(sizes.below(240), 'x');
      const auto created = ScriptedSession::create(client, name);
      if (!created.ok()) break;
      const bool is_stored = (*created).append(std::string(4000, 'x'), kCritical).ok();
      (*created).close();
      if (!is_stored) break;
      names.push_back(name);
    }
  }

  // Empties each session, and then deletes it.
  void expect_all_to_be_served() {
    for (const std::string& name : names) {
      const auto resumed = ScriptedSession::resume(client, name);
      ASSERT_EQ(resumed.outcome(), "ok") << name;
      ASSERT_EQ((*resumed).read(0).outcome(), "ok") << name;
      ASSERT_EQ((*resumed).truncate(0).outcome(), "ok") << name;
      (*resumed).close();
    }
    for (const std::string& name : names)
      ASSERT_EQ(ScriptedSession::remove(client, name).outcome(), "ok") << name;
  }

  Scenario s{{.racks = 14, .arena_bytes = 256 * kKiB}};
  Client& client = s.client("user");
  std::vector<std::string> names;
};

TEST_F(FullOfSessions, CanBeResumedTruncatedAndDeletedAfterAReboot) {
  power_cycle({&s.nodes()[0]});
  s.wait(8s);
  expect_all_to_be_served();
}

TEST_F(FullOfSessions, ControlCanBeResumedTruncatedAndDeletedWithoutAReboot) {
  expect_all_to_be_served();
}

// Only the empty node can agree to the slots of further extents, and stewards go on trying.
TEST_F(FullOfSessions, RollsThatFindNoRoomLeaveNothingOnTheRebootedNode) {
  power_cycle({&s.nodes()[0]});
  s.wait(2min);
  const auto slots_on = [&](int node) {
    return s.nodes()[node].server().store().memory_use().holdings();
  };
  EXPECT_LE(slots_on(0), slots_on(1) + names.size() / 4);
}

// The nodes have room only for the ids of the successors, and must find the rest in etcd.
TEST_F(FullOfSessions, RollsGoOnAfterAllNodesHaveRestartedBeforeTheSeal) {
  GatePtr closings = s.hold(closed_marks());
  power_cycle({&s.nodes()[0]});
  s.wait(3s);
  s.stop_etcd();
  closings = nullptr;
  s.wait(100ms);
  for (Node& node : s.nodes()) node.crash();
  s.thaw_etcd();
  for (Node& node : s.nodes()) node.start();
  s.wait(8s);
  expect_all_to_be_served();
  EXPECT_GT(s.world().count("collector.votes_completed"), 0);
}

}  // namespace
}  // namespace shardkeep::sim
