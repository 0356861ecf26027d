// Whether a node may stop, a drain has ended, or a session counts as lost.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

// A rebooted node reaches etcd but no other node, as with a firewall or the wrong certificates. It
// has all others as down and holds nothing itself, and must not get ready on that evidence.
class CutOffAfterAReboot : public Operated {
 protected:
  void reboot_in_turn(Shape shape) {
    start(std::move(shape));
    leave("s", 1, 1);
    std::vector<GatePtr> firewalls;
    std::vector<Node*> left = holders("s");
    while (left.size() > 1) {
      Node& node = *left.front();
      left.erase(left.begin());
      firewalls.push_back(sever({&node.host()}, hosts_of(left)));
      power_cycle({&node});
      if (!within(15min, [&] { return node.is_caught_up(); })) break;
    }
    firewalls.clear();
    run_for(1min);
  }
};

TEST_F(CutOffAfterAReboot, ANodeOfThreeDoesNotSayThatTheNextMayStop) {
  reboot_in_turn(three_racks());
  expect_intact("s");
}

TEST_F(CutOffAfterAReboot, ANodeOfFourteenDoesNotSayThatTheNextMayStop) {
  reboot_in_turn({.racks = 14});
  expect_intact("s");
}

class Signals : public Operated {};

// Fragments are known to be missing and no margin is left, though repair is neither stuck nor
// paused.
TEST_F(Signals, NoNodeMayStopWhileStatusSaysThatNoMoreRacksMayFail) {
  start();
  leave("s", 0, 40);
  steer([](wire::Steer& s) { s.set_cap_bytes_per_s(kBlockBytes); });
  const std::vector<Node*> old = holders("s");
  corrupt(*old[0]);
  corrupt(*old[1]);
  ASSERT_TRUE(
      within(2min, [&] { return headline_of(report()).ends_with("no more racks may fail."); }));
  const bool is_allowed = may_stop(*old[2]);
  EXPECT_FALSE(is_allowed);
  if (is_allowed) power_cycle({old[2]});
  expect_intact("s");
}

// A steward misses a roll. The next one misses it too, and no node has started since, which would
// make it doubt its copy of the manifest.
TEST_F(Signals, NoNodeMayStopOnTheWordOfAFormerSteward) {
  start({.racks = 14, .nodes_per_rack = 2, .limits = {.extent_records = 2}});
  ScriptedSession owner = fill("s", 0, 1);
  run_for(1min);
  Node& former = steward("s");
  const std::vector<Node*> old = holders_but(former);
  const GatePtr no_hints = cluster().network().hold(requests(Request::kManifestChanged));
  const GatePtr cut = sever({&owner.host()}, {&former.host()});
  // The next extent differs in three nodes, as after any roll in racks of several nodes.
  Request request;
  request.mutable_prepare()->set_session("s");
  request.mutable_prepare()->set_session_id(manifest("s").id());
  request.mutable_prepare()->set_position(1);
  for (Node* node : {old[0], old[1], &former})
    request.mutable_prepare()->add_avoid(raw(node->id()));
  ASSERT_EQ(ask(*old.back(), request).status(), wire::Reply::OK);
  while (open_extent(manifest("s")).position() == 0) {
    ASSERT_TRUE(owner.append(written_["s"].emplace_back(text_of("more"))).ok());
  }
  // This keeps the copies stale. Among 4,000 nodes, the pace of the cache's sweep does that.
  for (const int member : {0, 1}) cluster().etcd().stop(member);

  const std::vector<Node*> now = holders("s");
  now[0]->power_off();
  now[1]->power_off();
  run_for(1min);
  const bool is_allowed = may_stop(*now[2]);
  EXPECT_FALSE(is_allowed) << headline_of(report());
  if (is_allowed) power_cycle({now[2]});
  for (const int member : {0, 1}) cluster().etcd().start(member);
  expect_intact("s");
}

// Only the steward counts blocks, and the mark of this one has not reached it.
TEST_F(Signals, TheMarginCoversABlockWhoseWriterCouldNotReachTheSteward) {
  start();
  ScriptedSession owner = fill("s", 1, 0);
  run_for(1min);
  GatePtr cut = sever({&owner.host()}, {&steward("s").host()});
  ASSERT_TRUE(owner.append(text_of("bulk")).ok());
  owner.client().crash();
  cut->drop();
  cut.reset();
  run_for(1min);
  EXPECT_EQ(headline_of(report()), "Everything is readable, and any 2 more racks may fail.");
}

// While an extent has a lost block, its slots name a dead holder and its replacement. Such a slot
// must still move.
TEST_F(Signals, ADrainEndsAlthoughASessionHasLostABlock) {
  start({.racks = 24});
  leave("s", 1, 1);
  const std::vector<Node*> old = holders("s");
  for (int slot = 0; slot < 3; ++slot) old[slot]->power_off();
  run_for(10min);
  for (int slot = 0; slot < 3; ++slot) {
    steer([&](wire::Steer& s) { s.set_forget(old[slot]->name()); });
  }
  const Node& replacement = *holders_of(cluster(), manifest("s").extents(0))[0];
  drain(replacement);
  run_for(30min);
  EXPECT_TRUE(is_called_empty(replacement));
}

// A session that cannot be resumed counts as at least one lost block, which is what pages the
// operator.
TEST_F(Signals, ASessionWhoseNodesAreGoneForGoodCountsAsLost) {
  start(three_racks(4));
  leave("s", 1, 1);
  const std::vector<Node*> old = holders("s");
  for (int slot = 0; slot < 2; ++slot) old[slot]->power_off();
  run_for(1min);
  for (int slot = 0; slot < 2; ++slot) {
    steer([&](wire::Steer& s) { s.set_forget(old[slot]->name()); });
  }
  run_for(30min);
  ASSERT_EQ(resume_and_read("s"), Texts{"<lost>"});
  const ClusterReport seen = report();
  EXPECT_GT(RepairTotals(seen).lost_blocks, 0) << headline_of(seen);
}

}  // namespace
}  // namespace shardkeep::sim
