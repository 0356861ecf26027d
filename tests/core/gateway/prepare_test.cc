#include <gmock/gmock.h>

#include "core/gateway/node_search.h"
#include "core/gateway/tuning.h"
#include "tests/core/gateway/rig.h"

namespace shardkeep {
namespace {

using testing::HasSubstr;
using wire::Reply;

struct Prepare : GatewayTest {
  void freeze_rack(const std::string& rack) {
    for (auto& node : nodes) {
      if (node->self.rack() == rack) node->process.pause();
    }
  }
  bool all_running(const wire::Extent& extent) {
    return std::ranges::all_of(extent.slots(), [&](const wire::Slot& slot) {
      return node(slot.holder().node()).process.is_running();
    });
  }
  static int racks_changed(const wire::Extent& a, const wire::Extent& b) {
    int changed = 0;
    for (int i = 0; i < a.slots_size(); ++i) {
      changed += a.slots(i).holder().rack() != b.slots(i).holder().rack();
    }
    return changed;
  }
  static int nodes_changed(const wire::Extent& a, const wire::Extent& b) {
    int changed = 0;
    for (int i = 0; i < a.slots_size(); ++i) {
      changed += a.slots(i).holder().node() != b.slots(i).holder().node();
    }
    return changed;
  }
};

TEST_F(Prepare, AtTheInstantOfAStormItReplacesTheSilentRacksAndOnlyThose) {
  start(24, 2);
  std::vector<wire::Extent> extents;
  for (session_id = 1; session_id <= 30; ++session_id) {
    name = std::to_string(session_id);
    extents.push_back(create());
  }
  for (const char* rack : {"rack-5", "rack-6", "rack-7"}) freeze_rack(rack);
  nodes[20]->process.pause();
  for (const int member : {0, 1, 2}) etcd.freeze(member);

  for (session_id = 1; session_id <= 30; ++session_id) {
    name = std::to_string(session_id);
    const wire::Extent& old = extents[session_id - 1];
    std::vector<uint64_t> silent;
    for (const auto& slot : old.slots()) {
      if (!node(slot.holder().node()).process.is_running()) silent.push_back(slot.holder().node());
    }
    if (silent.empty()) continue;
    const wire::Extent next = successor(1, silent);
    EXPECT_LT(took, 60ms);
    ASSERT_EQ(next.slots_size(), 15);
    EXPECT_TRUE(all_running(next));
    EXPECT_EQ(racks_changed(old, next),
              silent.size() - std::ranges::count(silent, nodes[20]->self.node()));
  }
  EXPECT_EQ(world.count("membership.down"), 0);
}

TEST_F(Prepare, AfterAFailureTheSurvivingHoldersStayAndOtherwiseNewNodesAreDrawn) {
  start(20, 4);
  const wire::Extent first = create();
  EXPECT_GT(nodes_changed(first, successor(1)), 5);
  const auto probes = world.count("gateway.probes");
  EXPECT_EQ(nodes_changed(first, successor(1, {first.slots(3).holder().node()})), 1);
  EXPECT_EQ(world.count("gateway.probes") - probes, 14 + (1 + kSpareRacks) * kPlacementChoices);
}

TEST_F(Prepare, ASurvivorThatIsFullOrSilentGivesWayToANeighbour) {
  start(20, 4);
  const wire::Extent first = create();
  node(first.slots(4).holder().node()).free_bytes = 0;
  node(first.slots(5).holder().node()).process.pause();
  const wire::Extent next = successor(1, {first.slots(3).holder().node()});
  EXPECT_LT(took, 60ms);
  EXPECT_TRUE(all_running(next));
  EXPECT_EQ(nodes_changed(first, next), 3);
  EXPECT_EQ(racks_changed(first, next), 0);
}

TEST_F(Prepare, ASurvivorThatIsReplacedDuringTheSearchIsPassedOver) {
  start(20, 4);
  const wire::Extent first = create();
  const wire::Manifest manifest = lookup().view().manifest();
  const NodeId replaced{first.slots(4).holder().node()};
  TestNode& gateway = node(first.slots(5).holder().node());
  std::vector<const wire::Member*> members;
  members.reserve(nodes.size());
  for (const auto& each : nodes) members.push_back(&each->self);
  const PlacementContext ctx{gateway.process.runtime(), gateway.peers, gateway.membership, nullptr,
                             std::make_shared<Topology>(members)};
  std::vector<NodeId> chosen;
  const NodeSearch search(
      ctx, manifest, {.probe_timeout = 20ms, .avoid = {NodeId{first.slots(3).holder().node()}}},
      [&](const NodeSearch::Outcome& outcome) { chosen = outcome.nodes; });

  wire::Gossip gossip;
  gossip.set_cluster(raw(gateway.membership.cluster()));
  gossip.set_to(gateway.self.node());
  wire::Rumour& rumour = *gossip.mutable_sender() = gateway.membership.find(replaced)->rumour;
  rumour.mutable_member()->set_node(raw(replaced) + 1);
  rumour.set_registered_at(1'000'000);
  gateway.membership.handle(gossip, [](auto&&...) {});
  ASSERT_EQ(gateway.membership.find(replaced), nullptr);

  world.run_for(1s);
  EXPECT_EQ(std::ssize(chosen), first.slots_size());
  EXPECT_THAT(chosen, testing::Not(testing::Contains(replaced)));
}

TEST_F(Prepare, ASessionLeavesAFullerRackOnlyIfItCouldFillIt) {
  start(20);
  const wire::Extent first = create();
  node(first.slots(4).holder().node()).free_bytes = 100 * kMiB;
  EXPECT_EQ(racks_changed(first, successor(1)), 0);
  node(first.slots(4).holder().node()).free_bytes = 50 * kMiB;
  EXPECT_NE(successor(1).slots(4).holder().rack(), first.slots(4).holder().rack());
}

TEST_F(Prepare, ACrowdIsPlacedAFewAtATimeAndEverybodyIsAnswered) {
  start(20);
  for (size_t i = 1; i < nodes.size(); ++i) nodes[i]->process.pause();
  std::vector<Pending> calls;
  int prepared = 0;
  for (int session = 1; session <= 20; ++session) {
    wire::Request request;
    request.mutable_prepare()->set_session(std::to_string(session));
    request.mutable_prepare()->set_session_id(session);
    calls.push_back(client.call(nodes[0]->self.address(), request, {},
                                [&](const Reply& reply) { prepared += reply.has_prepared(); }));
  }
  world.run_for(80ms);
  EXPECT_EQ(world.count("gateway.placements"), kMaxPlacementsAtOnce);
  for (size_t i = 1; i < nodes.size(); ++i) nodes[i]->process.resume();
  world.run_for(1s);
  EXPECT_EQ(prepared, 20);
}

TEST_F(Prepare, ASilentNodeDelaysOnlyTheFirstPlacement) {
  start(20);
  const wire::Extent first = create();
  node(first.slots(3).holder().node()).process.pause();
  EXPECT_TRUE(all_running(successor(1)));
  EXPECT_GT(took, 50ms);
  EXPECT_EQ(successor(1).slots_size(), 15);
  EXPECT_LT(took, 20ms);
}

TEST_F(Prepare, AMomentOfSlownessDoesNotNarrowTheCodeButLastingSilenceDoes) {
  start(14);
  nodes[5]->process.pause();
  const Pending thaw = client.after(300ms, [&] { nodes[5]->process.resume(); });
  EXPECT_EQ(prepare(0).prepared().extent().code().k(), 8);
  nodes[5]->process.pause();
  EXPECT_EQ(prepare(0).prepared().extent().code().k(), 7);
}

TEST_F(Prepare, WhenEveryNodeIsSlowNoneIsLateAndNoWorkIsRepeated) {
  start(60, 2);
  const wire::Extent first = create();
  const auto probes = world.count("gateway.probes");
  nodes[0]->process.host().extra_delay = 150ms;
  const wire::Extent next = successor(1);
  ASSERT_EQ(next.slots_size(), 15);
  EXPECT_EQ(racks_changed(first, next), 0);
  EXPECT_EQ(world.count("gateway.probes"), 2 * probes);
  EXPECT_EQ(world.count("gateway.agreement_failed"), 0);
}

TEST_F(Prepare, ANodeThatFallsSilentBetweenPingAndAgreeIsReplaced) {
  start(20);
  const wire::Extent first = create();
  const TestNode& victim = node(first.slots(3).holder().node());
  bool paused = false;
  world.network().tap([&](const sim::Packet& packet) {
    if (sim::replies(wire::Request::kPing)(packet) && packet.from == &victim.process.host() &&
        !std::exchange(paused, true)) {
      victim.process.pause();
    }
  });
  const wire::Extent next = successor(1);
  EXPECT_EQ(world.count("gateway.agreement_failed"), 1);
  ASSERT_EQ(next.slots_size(), 15);
  EXPECT_TRUE(all_running(next));
}

TEST_F(Prepare, AnAvoidedNodeIsTakenOnlyIfThereIsNoOtherWay) {
  start(10);
  const wire::Extent extent = prepare(0, {nodes[4]->self.node()}).prepared().extent();
  ASSERT_EQ(extent.slots_size(), 9);
  EXPECT_TRUE(nodes[4]->agreements.empty());
  EXPECT_EQ(prepare(0, {nodes[4]->self.node(), nodes[5]->self.node()}).status(), Reply::OK);
}

TEST_F(Prepare, OfTwoNodesInARackTheEmptierIsTaken) {
  start(14, 2);
  for (size_t i = 0; i < nodes.size(); i += 2) nodes[i]->free_bytes /= 2;
  create();
  for (size_t i = 0; i < nodes.size(); ++i) EXPECT_EQ(nodes[i]->agreements.size(), i % 2);
}

TEST_F(Prepare, AFullClusterSaysWhatToDo) {
  start(10);
  nodes[1]->free_bytes = nodes[2]->free_bytes = 0;
  const Reply reply = prepare(0);
  EXPECT_EQ(reply.status(), Reply::FULL);
  EXPECT_THAT(reply.detail(), HasSubstr("add nodes"));
}

TEST_F(Prepare, TooFewRacksSaysWhatToDo) {
  start(5);
  const Reply reply = prepare(0);
  EXPECT_EQ(reply.status(), Reply::TOO_FEW_RACKS);
  EXPECT_THAT(reply.detail(), HasSubstr("needs 9 racks"));
  EXPECT_THAT(reply.detail(), HasSubstr("lower tolerance"));
}

TEST_F(Prepare, ThreeMachinesAreEnoughForAToleranceOfOne) {
  founding.set_tolerance(1);
  start(3);
  EXPECT_EQ(create().code().k(), 1);
}

}  // namespace
}  // namespace shardkeep
