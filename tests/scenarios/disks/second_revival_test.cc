// etcd's folder is put back under its old token, from just before a revival.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// The revival places its extent on other nodes, so the old ones must be told of it.
std::string resume_after_an_undone_revival(int blocks, bool is_cut_short = false) {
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
  GatePtr elsewhere = s.hold(requests(Request::kPing) & to(hosts_of(old)));
  GatePtr untold;
  if (is_cut_short) {
    const auto tells = [](const Packet& packet) {
      return packet.request && packet.request->end().recoveries() > 0;
    };
    untold = s.hold(requests(Request::kEnd) & from(hosts_of(old)) & tells);
  }
  power_cycle(old);
  EXPECT_TRUE(s.until_rolled_to(1));
  elsewhere.reset();
  EXPECT_TRUE((*s.resume("b")).append("after the revival").ok());
  for (Node& node : s.nodes()) node.power_off();
  s.etcd().commit({.writes = undo});
  for (Node& node : s.nodes()) node.power_on();
  const Future<ScriptedSession> resumed = s.resume("c");
  const bool lacks_a_write = resumed.ok() && std::ssize((*resumed).blocks()) == blocks;
  return lacks_a_write ? "silently shorter" : resumed.outcome();
}

TEST(UndoneRevival, IsNotRepeatedFromAnEmptyExtent) {
  EXPECT_EQ(resume_after_an_undone_revival(0), "lost");
}

TEST(UndoneRevival, IsNotRepeatedIfTheReviverToldNobody) {
  EXPECT_EQ(resume_after_an_undone_revival(0, /*is_cut_short=*/true), "lost");
}

TEST(UndoneRevival, ControlIsNotRepeatedFromAnExtentWithABlock) {
  EXPECT_EQ(resume_after_an_undone_revival(1), "lost");
}

}  // namespace
}  // namespace shardkeep::sim
