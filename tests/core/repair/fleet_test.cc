// Nodes that come and go: grace periods, flaps, restarts, drains and new nodes.
#include "core/manifests/announcer.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using wire::Request;

class Fleet : public RepairTest {
 protected:
  void leave_many(int sessions) {
    for (int i = 0; i < sessions; ++i) leave("s" + std::to_string(i), 2, 4);
  }
  bool any_names(const Node& node) {
    return std::ranges::any_of(written_, [&](const auto& s) { return names(s.first, node); });
  }
  void cut_off(Node& node, Duration span) {
    const GatePtr cut = cluster().network().isolate({&node.host()});
    run_for(span);
  }
  void expect_all_intact() {
    for (const auto& [session, texts] : written_) expect_intact(session);
  }
};

TEST_F(Fleet, TheGraceIsShorterTheLessMarginIsLeft) {
  start({.racks = 16, .nodes_per_rack = 2});
  const auto repaired_after = [&](const std::string& session, int critical, int bulk, int nodes) {
    leave(session, critical, bulk);
    const auto old = holders(session);
    const Duration failed = cluster().world().now();
    for (int slot = 0; slot < nodes; ++slot) old[slot]->power_off();
    EXPECT_TRUE(within(2min, [&] { return is_whole(session); }));
    const Duration took = cluster().world().now() - failed;
    for (int slot = 0; slot < nodes; ++slot) old[slot]->power_on();
    return took / 1s;
  };
  EXPECT_NEAR(repaired_after("margin 3", 1, 0, 1), 94, 3);
  EXPECT_NEAR(repaired_after("margin 1", 1, 1, 1), 49, 3);
  EXPECT_NEAR(repaired_after("margin 0", 1, 1, 2), 4, 3);
}

TEST_F(Fleet, ANodeThatReturnsWithinItsGraceCountsAgainAndLosesWhatHasGoneStale) {
  start();
  ScriptedSession owner = fill("s", 2, 2);
  Node& node = *holders("s")[0];
  GatePtr cut = cluster().network().isolate({&node.host()});
  run_for(10s);
  ASSERT_TRUE(owner.write(3, written_["s"][3] = text_of("newer")).ok());
  EXPECT_EQ(status().waiting_sessions(), 1);
  run_for(20s);
  cut->drop();
  cut = nullptr;
  run_for(3min);
  EXPECT_TRUE(is_whole("s"));
  EXPECT_EQ(fragment_bytes(node), 3 * kFragmentBytes);
  EXPECT_EQ(count("repair.bytes_moved"), 0);
  expect_intact("s");
}

TEST_F(Fleet, AHolderThatReturnsBeforeItIsRetiredKeepsItsSlot) {
  start();
  leave("s", 2, 2);
  const auto old = holders("s");
  GatePtr gate = cluster().network().hold(requests(Request::kRebuild));
  for (int i = 0; i < 2; ++i) old[i]->crash();
  ASSERT_TRUE(within(10s, [&] { return !gate->held().empty(); }));
  for (int i = 0; i < 2; ++i) old[i]->start();
  ASSERT_TRUE(within(10s, [&] { return is_whole("s"); }));
  EXPECT_EQ(holders_of(cluster(), manifest("s").extents(0)), old);
  EXPECT_EQ(count("repair.bytes_moved"), 0);
}

TEST_F(Fleet, ARackWhoseNetworkKeepsFlappingIsDrainedOnceByCopying) {
  start({.racks = 20, .arena_bytes = 4 * kMiB});  // So empty that there is nothing to even out.

  leave_many(10);
  Node& node = *holders("s0")[0];
  const uint64_t bytes = fragment_bytes(node);
  for (int flap = 1; flap <= 8; ++flap) {
    cut_off(node, 30s);
    run_for(30s);
    EXPECT_EQ(count("repair.bytes_moved"), flap < 3 ? 0 : bytes) << "after flap " << flap;
    leave("new" + std::to_string(flap), 1, 0);
    EXPECT_FALSE(names("new" + std::to_string(flap), node));
  }
  EXPECT_EQ(count("repair.bytes_decoded"), 0);
  EXPECT_FALSE(any_names(node));
  expect_all_intact();
}

TEST_F(Fleet, StewardsThatDisagreeAboutWhoIsFlappingDoNotUndoEachOthersRollsForEver) {
  start({.racks = 20});
  leave_many(10);
  std::deque<Node>& nodes = cluster().nodes();
  // A steward passes its penalties on, which could end the disagreement.
  std::vector<Host*> hosts;
  for (Node& node : nodes) hosts.push_back(&node.host());
  const GatePtr news = cluster().network().hold(requests(Request::kPenalty) & from(hosts));
  for (size_t i = 0; i < nodes.size(); ++i) {
    for (size_t other = 0; other < 4; ++other) {
      Request request;
      request.mutable_penalty()->set_node(raw(nodes[(i + 5 * other) % nodes.size()].id()));
      request.mutable_penalty()->set_points(8);
      request.mutable_penalty()->set_flapping(true);
      ask(nodes[i], request);
    }
  }
  cluster().world().run_until([&] { return count("repair.rolls") > 10; }, 1min);
  EXPECT_GT(count("repair.rolls"), 0);
  EXPECT_LE(count("repair.rolls"), 10);
}

// Nodes that were down together know their own penalties, but not each other's. Each would move a
// session to the other, which may then be its steward.
TEST_F(Fleet, NodesThatFlappedTogetherDoNotPassBusySessionsToAndFro) {
  Shape shape{.racks = 5, .arena_bytes = 4 * kMiB};
  shape.server.founding.set_tolerance(1);
  shape.server.founding.set_max_k(2);
  start(shape);
  std::vector<ScriptedSession> owners;
  for (int i = 0; i < 60; ++i) owners.push_back(fill("s" + std::to_string(i), 1, 0));
  ASSERT_EQ(holders("s0").size(), 4);
  for (const int flapping : {0, 1}) {
    Node& node = cluster().nodes()[flapping];
    Request request;
    request.mutable_penalty()->set_node(raw(node.id()));
    request.mutable_penalty()->set_points(8);
    request.mutable_penalty()->set_flapping(true);
    ask(node, request);
  }
  const auto write_to_all = [&](int times) {
    for (; times > 0; --times, run_for(3s)) {
      for (ScriptedSession& owner : owners) ASSERT_TRUE(owner.append("more", {true}).ok());
    }
  };
  write_to_all(4);
  const uint64_t rolls = count("repair.rolls");
  EXPECT_GT(rolls, 0);
  write_to_all(8);
  EXPECT_EQ(count("repair.rolls"), rolls);
}

TEST_F(Fleet, ARackThatKeepsLosingPowerIsRebuiltOnce) {
  start();
  leave_many(10);
  Node& node = *holders("s0")[0];
  const uint64_t bytes = fragment_bytes(node);
  for (int flap = 1; flap <= 8; ++flap) {
    node.power_off();
    run_for(15s);
    node.power_on();
    run_for(15s);
    EXPECT_TRUE(all_are_whole());
    EXPECT_EQ(count("repair.bytes_rebuilt"), bytes) << "after flap " << flap;
  }
}

TEST_F(Fleet, ANodeThatComesBackEmptyIsRefilledIfThereIsNoOtherRack) {
  start({.racks = 14});
  leave("s", 2, 2);
  const auto old = holders("s");
  for (int slot = 0; slot < 4; ++slot) {  // More than the spare slots can make up for.
    old[slot]->power_off();
    run_for(10s);
    old[slot]->power_on();
    ASSERT_TRUE(within(5s, [&] { return is_whole("s"); }));
  }
  EXPECT_EQ(holders_of(cluster(), manifest("s").extents(0)), old);
  expect_intact("s");
}

TEST_F(Fleet, NodesThatAreWronglyHeldToBeDownAreLeftAlone) {
  start();
  leave_many(10);
  std::vector<Host*> accused;
  for (int i = 0; i < 4; ++i) accused.push_back(&cluster().nodes()[i].host());
  const Match gossip = requests(Request::kGossip) | replies(Request::kGossip);
  const GatePtr gate = cluster().network().hold(gossip & (from(accused) | to(accused)));
  run_for(4min);
  ASSERT_GE(count("membership.down"), 4 * 16);
  EXPECT_EQ(count("repair.bytes_moved") + count("repair.rolls") + count("repair.swaps"), 0);
}

TEST_F(Fleet, ASplitInWhichAFewNodesSeeAllOthersAsDownStartsNothingOnTheirSide) {
  start({.racks = 30});
  leave_many(10);
  std::vector<Host*> few, many;
  for (Node& node : cluster().nodes()) (few.size() < 3 ? few : many).push_back(&node.host());
  size_t orders = 0;
  cluster().network().tap([&](const Packet& packet) {
    const Match ordering =
        requests(Request::kRebuild) | requests(Request::kPromise) | requests(Request::kPrepare);
    if ((ordering & from(few) & ~to(many))(packet)) ++orders;
  });
  {
    const GatePtr out = cluster().network().cut(few, many);
    const GatePtr in = cluster().network().cut(many, few);
    run_for(60s);
    EXPECT_EQ(orders, 0);
  }
  EXPECT_TRUE(within(60s, [&] { return all_are_whole(); }));
  expect_all_intact();
}

TEST_F(Fleet, IdleSessionsOutliveTheLossOfEveryNodesVotesInTurnAndNoDataMoves) {
  start();
  leave_many(5);
  for (Node& node : cluster().nodes()) {
    node.crash();
    node.lose_witness();
    run_for(1s);
    node.start();
    run_for(2s);
  }
  run_for(2min);
  EXPECT_TRUE(all_are_whole());
  EXPECT_EQ(count("repair.bytes_moved"), 0);
  expect_all_intact();
}

TEST_F(Fleet, AllNodesStopCleanlyAndStartInAnyOrderAndNothingMovesOrRolls) {
  start();
  leave_many(5);
  std::vector<Node*> nodes;
  for (Node& node : cluster().nodes()) nodes.push_back(&node);
  for (const bool stopping : {true, false}) {
    std::ranges::shuffle(nodes, cluster().world().random().engine());
    for (Node* node : nodes) {
      stopping ? node->stop_cleanly() : node->start();
      run_for(3s);
    }
  }
  run_for(4min);
  EXPECT_EQ(count("repair.bytes_moved") + count("repair.rolls"), 0);
  EXPECT_EQ(status().degraded_blocks() + status().lost_blocks() + status().troubles_size(), 0);
  expect_all_intact();
}

TEST_F(Fleet, ADrainCopiesEverythingOffARackAndKeepsNewDataAwayUntilItIsUndrained) {
  start({.racks = 15, .nodes_per_rack = 2});
  leave_many(10);
  Node& one = cluster().nodes()[0];
  Node& other = *std::ranges::find_if(
      cluster().nodes(), [&](Node& n) { return &n != &one && n.rack() == one.rack(); });
  const uint64_t bytes = fragment_bytes(one) + fragment_bytes(other);
  ASSERT_EQ(steer([&](wire::Steer& s) { s.set_drain(one.rack()); }).status(), wire::Reply::OK);
  ASSERT_TRUE(within(10s, [&] { return fragment_bytes(one) + fragment_bytes(other) == 0; }));
  EXPECT_TRUE(all_are_whole());
  EXPECT_EQ(count("repair.bytes_moved"), bytes);
  EXPECT_EQ(count("repair.bytes_decoded"), 0);
  for (int i = 0; i < 5; ++i) leave("during" + std::to_string(i), 1, 0);
  EXPECT_FALSE(any_names(one) || any_names(other));

  steer([&](wire::Steer& s) { s.set_undrain(one.rack()); });
  for (int i = 0; i < 5; ++i) leave("after" + std::to_string(i), 1, 0);
  EXPECT_TRUE(any_names(one) || any_names(other));
  expect_all_intact();
}

TEST_F(Fleet, ADrainEndsAlthoughTheNodeHasAgreedToAnExtentThatWasNeverPublished) {
  start();
  leave("s", 1, 0);
  const auto is_outside = [&](const Node& node) { return !names("s", node); };
  Node& drained = *std::ranges::find_if(cluster().nodes(), is_outside);
  Node& kept = *holders("s")[0];
  // This is what a gateway leaves if it dies while it prepares the session's next extent.
  wire::Request request;
  request.mutable_agree()->set_extent(4711);
  request.mutable_agree()->set_session("s");
  request.mutable_agree()->set_session_id(manifest("s").id());
  request.mutable_agree()->set_position(1);
  for (Node* node : {&drained, &kept}) ASSERT_EQ(ask(*node, request).status(), wire::Reply::OK);
  const auto slots_of = [](Node& node) { return node.server().report().memory().holdings(); };

  steer([&](wire::Steer& s) { s.set_drain(drained.name()); });
  run_for(1min);
  EXPECT_EQ(slots_of(drained), 1) << "the extent may still be on its way to etcd";
  EXPECT_TRUE(within(15min, [&] { return slots_of(drained) == 0; }));
  run_for(1min);
  EXPECT_EQ(slots_of(kept), 2);
}

TEST_F(Fleet, EveryRackOfASmallClusterIsDrainedAfterItsSuccessorHasStarted) {
  start({.racks = 10});
  for (int rack = 0; rack < 10; ++rack) {
    Node& old = cluster().nodes()[rack];
    cluster().add_node("new-" + old.rack());
    run_for(5s);
    const std::string session = "s" + std::to_string(rack);
    leave(session, 1, 1);
    ASSERT_EQ(holders(session).size(), 11);
    steer([&](wire::Steer& s) { s.set_drain(old.rack()); });
    ASSERT_TRUE(within(10min, [&] {
      EXPECT_THAT(copies(session), testing::Pointwise(testing::Ge(), {5 + 4, 5 + 2}));
      return old.server().report().memory().holdings() == 0;
    })) << rack;
    old.power_off();
    EXPECT_TRUE(within(1min, [&] { return status().troubles().empty(); }));
  }
  for (int rack = 10; rack < 12; ++rack) cluster().nodes()[rack].power_off();
  for (const auto& [session, texts] : written_) expect_intact(session);
}

TEST_F(Fleet, ADrainThatHasNowhereToGoSaysSoAndAnUnknownNameIsRefused) {
  Shape shape{.racks = 5};  // Nine racks could go on with eight.
  shape.server.founding.set_tolerance(2);
  start(shape);
  leave("s", 0, 1);
  EXPECT_EQ(steer([](wire::Steer& s) { s.set_drain("no such rack"); }).status(),
            wire::Reply::INVALID);
  steer([&](wire::Steer& s) { s.set_drain(holders("s")[0]->name()); });
  run_for(5min);
  ASSERT_EQ(status().troubles_size(), 1);
  EXPECT_THAT(status().troubles(0).why(), testing::HasSubstr("too few racks"));
  EXPECT_EQ(count("repair.rolls"), 0);
  expect_intact("s");
}

TEST_F(Fleet, ANodeThatJoinsAnEmptyClusterSetsOffNoBalancingOfLaterSessions) {
  start({.racks = 20, .arena_bytes = 256 * kKiB});
  run_for(15s);
  cluster().add_node("late");
  run_for(5s);
  for (int i = 0; i < 5; ++i) leave("s" + std::to_string(i), 0, 8);
  run_for(2min);
  EXPECT_EQ(count("repair.balancings"), 0);
}

TEST_F(Fleet, NewNodesAndNewRacksTakeTheirShareAndThenNothingMoves) {
  // They stay less than half full, since a roll would otherwise choose emptier racks by itself.
  start({.racks = 15, .arena_bytes = 320 * kKiB});
  for (int i = 0; i < 50; ++i) leave("s" + std::to_string(i), 0, 8);
  run_for(15s);
  Node& in_old_rack = cluster().add_node(cluster().nodes()[0].rack());
  Node& in_new_rack = cluster().add_node("new");
  run_for(3min);
  const uint64_t mean = fragment_bytes() / cluster().nodes().size();
  EXPECT_GT(fragment_bytes(in_old_rack), mean * 4 / 10);  // It shares a rack's slots.
  EXPECT_GT(fragment_bytes(in_new_rack), mean * 7 / 10);
  EXPECT_EQ(count("repair.bytes_decoded"), 0);
  for (const auto& [session, texts] : written_) {
    std::set<std::string> racks;
    for (const NodeId node : nodes_of(manifest(session)))
      racks.insert(cluster().find_node(node)->rack());
    EXPECT_EQ(racks.size(), 14) << session;
  }
  run_for(15min);
  const uint64_t moved = count("repair.bytes_moved");
  EXPECT_LT(moved, 4 * mean);
  run_for(15min);
  EXPECT_EQ(count("repair.bytes_moved"), moved);
  EXPECT_TRUE(all_are_whole());
}

TEST_F(Fleet, ASessionThatIsMostlyHeadersIsNotMovedBackAndForth) {
  start();
  ScriptedSession owner = fill("s", 0, 0);
  for (int i = 0; i < 100; ++i) {
    ASSERT_TRUE(owner.append("x", {.name = text_of(std::to_string(i) + "/", 200)}).ok());
  }
  run_for(1h);
  EXPECT_EQ(count("repair.balancings"), 0);
}

}  // namespace
}  // namespace shardkeep::sim
