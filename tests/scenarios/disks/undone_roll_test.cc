// etcd's folder is put back under its old token, from just before a cold extent was rolled.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

std::string resume_after_an_undone_roll(int blocks, Duration pause) {
  Shape shape{.racks = 3, .nodes_per_rack = 2, .disk_bytes = kMiB};
  shape.server.founding.set_tolerance(1);
  Scenario s(shape);
  ScriptedSession a = s.create("a");
  for (int i = 0; i < blocks; ++i) EXPECT_TRUE(a.append("before").ok());
  std::vector<KvWrite> undo;
  const KeySpace& keys = s.etcd().keys();
  for (const KvEntry& entry : keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries) {
    if (entry.key.ends_with("/sessions/" + kName)) undo.push_back({entry.key, entry.value});
  }
  const std::vector<Node*> old = s.holders();
  power_cycle(old);
  GatePtr elsewhere = s.hold(requests(Request::kPing) & to(hosts_of(old)));
  EXPECT_TRUE(s.until_rolled_to(1));
  elsewhere.reset();
  EXPECT_TRUE((*s.resume("b")).append("after the roll").ok());
  s.wait(pause);
  for (Node& node : s.nodes()) node.power_off();
  s.etcd().commit({.writes = undo});
  for (Node& node : s.nodes()) node.power_on();
  const Future<ScriptedSession> resumed = s.resume("c");
  const bool lacks_a_write = resumed.ok() && std::ssize((*resumed).blocks()) == blocks;
  return lacks_a_write ? "silently shorter" : resumed.outcome();
}

TEST(UndoneColdRoll, IsFollowedByItsClosedMarkOrLeavesTheSessionLost) {
  for (const int blocks : {0, 1}) {
    for (const Duration pause : {0s, 30s}) {
      EXPECT_THAT(resume_after_an_undone_roll(blocks, pause), testing::AnyOf("ok", "lost"))
          << blocks << " blocks";
    }
  }
}

}  // namespace
}  // namespace shardkeep::sim
