// When it is safe to stop a node, and when one that has started reports that the next may stop.
#include "tests/core/repair/readiness.h"

namespace shardkeep::sim {
namespace {

TEST_F(Readiness, RebootingEveryNodeAsSoonAsTheLastIsReadyLosesNothing) {
  start({.racks = 15, .nodes_per_rack = 3});
  leave_many();
  for (Node& node : cluster().nodes()) {
    reboot(node);
    ASSERT_TRUE(gets_ready(node)) << node.name() << " waits for " << node.server().waiting_for();
    for (const auto& [session, texts] : written_) {
      ASSERT_THAT(copies(session), testing::Pointwise(testing::Ge(), {12, 10, 10})) << session;
    }
  }
  expect_all_intact();
}

TEST_F(Readiness, ReplacingEveryMachineOrLosingEveryWitnessInTurnLosesNothing) {
  start({.racks = 14});
  leave_many();
  for (const bool replaced : {true, false}) {
    for (Node& node : cluster().nodes()) {
      node.crash();
      replaced ? node.replace_identity() : node.lose_witness();
      node.start();
      ASSERT_TRUE(gets_ready(node));
    }
  }
  expect_all_intact();
}

TEST_F(Readiness, ANodeOfASmallClusterCatchesUpOnManySessionsWhileEtcdIsSlow) {
  start({.racks = 14, .arena_bytes = 512 * kKiB});
  for (int i = 0; i < 1000; ++i) leave("s" + std::to_string(i), 0, 0);
  cluster().network().conditions().delay = 30ms;
  Node& node = *holders("s0")[0];
  node.crash();
  node.start();
  EXPECT_TRUE(gets_ready(node, 12s));
}

TEST_F(Readiness, NothingMayStopBetweenTheEndOfAGraceAndTheEndOfTheRepair) {
  start();
  leave("s", 1, 1);
  holders("s")[0]->stop_cleanly();
  GatePtr slow = cluster().network().hold(requests(wire::Request::kRebuild));
  ASSERT_TRUE(cluster().world().run_until([&] { return !slow->held().empty(); }, 5min));
  EXPECT_FALSE(may_stop(""));
  slow.reset();
  EXPECT_TRUE(within(1min, [&] { return may_stop(""); }));
}

TEST_F(Readiness, NothingMayStopWhileARepairThatHadNoRacksIsCatchingUp) {
  start({.racks = 14});
  leave("s", 8, 0);
  const std::vector<Node*> first = holders("s");
  for (int slot = 0; slot < 3; ++slot) first[slot]->power_off();
  run_for(10min);
  steer([](wire::Steer& s) { s.set_cap_bytes_per_s(10 * kBlockBytes); });  // A task is one block.
  GatePtr slow = cluster().network().hold(requests(wire::Request::kRebuild));
  for (int slot = 0; slot < 3; ++slot) cluster().add_node(first[slot]->rack());
  ASSERT_TRUE(cluster().world().run_until([&] { return !slow->held().empty(); }, 5min));
  // One block is rebuilt, so that repair no longer counts as stuck.
  slow->release(
      [one = slow->held().front()](const Packet& packet) { return &packet == one.get(); });
  for (int i = 0; i < 10; ++i, run_for(100ms)) slow->break_off();
  EXPECT_FALSE(within(2s, [&] { return may_stop(""); }));
}

TEST_F(Readiness, WaitsWhileRepairIsPausedEvenIfTheNodeRestartsMeanwhile) {
  start();
  leave("s", 1, 1);
  pause_repair(true);
  Node& node = *holders("s")[0];
  reboot(node);
  EXPECT_FALSE(gets_ready(node));
  node.crash();
  node.start();
  EXPECT_FALSE(gets_ready(node));
  pause_repair(false);
  EXPECT_TRUE(gets_ready(node));
}

TEST_F(Readiness, WaitsForASessionThatNamesTheNodeOnlyInAReservedExtent) {
  start();
  leave("s", 1, 1);
  run_for(5s);
  wire::Request request;
  request.mutable_prepare()->set_session("s");
  request.mutable_prepare()->set_session_id(manifest("s").id());
  request.mutable_prepare()->set_position(1);
  request.mutable_prepare()->add_avoid(raw(holders("s")[0]->id()));
  ASSERT_EQ(ask(cluster().nodes()[0], request).status(), wire::Reply::OK);
  std::vector<Node*> reserved = holders_of(cluster(), manifest("s").successors(0));
  std::erase_if(reserved, [&](Node* node) { return std::ranges::count(holders("s"), node) > 0; });
  ASSERT_FALSE(reserved.empty());

  reboot(*reserved[0]);
  ASSERT_TRUE(gets_ready(*reserved[0]));
  EXPECT_EQ(manifest("s").successors_size(), 0);
}

TEST_F(Readiness, WaitsForASuccessorThatEtcdHasNotSealed) {
  start({.nodes_per_rack = 2});
  ScriptedSession owner = fill("s", 1, 1);
  wire::Request request;
  request.mutable_prepare()->set_session("s");
  request.mutable_prepare()->set_session_id(manifest("s").id());
  request.mutable_prepare()->set_position(1);
  for (Node* node : holders("s")) request.mutable_prepare()->add_avoid(raw(node->id()));
  const wire::Extent successor = ask(*holders("s")[0], request).view().manifest().successors(0);
  cluster().etcd().fill();
  run_for(5s);
  ASSERT_TRUE(owner.append("in the successor").ok());
  ASSERT_TRUE(owner.handle().log().view().has_unsealed());

  Node& node = *holders_of(cluster(), successor)[0];
  reboot(node);
  EXPECT_FALSE(gets_ready(node));
  cluster().etcd().make_room();
  EXPECT_TRUE(gets_ready(node));
}

TEST_F(Readiness, WaitsForASessionWhoseHoldersWereNotToldOfItsCreation) {
  start({.racks = 14});
  const GatePtr hints = cluster().network().hold(requests(wire::Request::kManifestChanged));
  GatePtr slow = cluster().network().hold(requests(wire::Request::kCreate));
  std::map<std::string, Future<ScriptedSession>> created;
  for (const std::string name : {"a", "b", "c", "d", "e", "f", "g", "h"}) {
    created.emplace(name, ScriptedSession::create(cluster().client("owner"), name));
  }
  run_for(10s);  // The holders have read that there are no such sessions.
  slow.reset();
  for (const auto& [name, session] : created) ASSERT_TRUE(session.ok());

  Node& node = cluster().nodes()[0];
  reboot(node);
  ASSERT_TRUE(gets_ready(node));
  for (const auto& [name, session] : created) {
    EXPECT_EQ(open_extent(manifest(name)).position(), 1) << name;
  }
}

TEST_F(Readiness, ANodeThatKeptItsVotesWaitsOnlyWhileSomeSessionIsShort) {
  start();
  leave("s", 1, 1);
  pause_repair(true);
  Node& node = *holders("s")[0];
  node.crash();
  node.start();
  EXPECT_TRUE(gets_ready(node));
  reboot(*holders("s")[1]);
  node.crash();
  node.start();
  EXPECT_FALSE(gets_ready(node));
  EXPECT_THAT(node.server().waiting_for(), testing::HasSubstr("s: repair is paused"));
}

TEST_F(Readiness, ReplacingMachinesUnderNewNamesLosesNothingWhicheverStartsFirst) {
  start({.racks = 14});
  leave_many();
  for (size_t i = 0; i < 10; ++i) {
    Node& old = cluster().nodes()[i];
    const bool stops_first = i < 5;
    if (stops_first) old.stop_cleanly();
    ASSERT_TRUE(
        gets_ready(cluster().add_node(i % 2 == 0 ? old.rack() : "new-" + old.rack()), 5min));
    for (const auto& [session, texts] : written_) {
      ASSERT_THAT(copies(session), testing::Pointwise(testing::Ge(), {12, 10, 10})) << session;
    }
    old.stop_cleanly();
  }
  expect_all_intact();
}

TEST_F(Readiness, WaitsWhileRepairHasNoRoom) {
  start({.racks = 14, .arena_bytes = kMiB});
  leave("s", 1500, 0);
  size_t rebooted = 0;
  for (Node& node : cluster().nodes()) {
    node.power_off();
    node.set_memory(Memory(128 * kKiB));
    node.power_on();
    if (!gets_ready(node, 3min)) break;
    ++rebooted;
  }
  ASSERT_LT(rebooted, 14);
  EXPECT_THAT(cluster().nodes()[rebooted].server().waiting_for(), testing::HasSubstr("memory"));
  expect_intact("s");
}

TEST_F(Readiness, NoHolderMayStopWhileAShortWriteCannotBeCompleted) {
  start();
  ScriptedSession owner = fill("s", 1, 0);
  run_for(1min);
  const std::vector<Node*> all = holders("s");
  ASSERT_TRUE(may_stop(all[0]->name()));
  const GatePtr no_repair = cluster().network().hold(requests(wire::Request::kRebuild));
  GatePtr puts = cluster().network().hold(requests(wire::Request::kPut) & to(hosts_of(all, 11)));
  ASSERT_TRUE(owner.append(text_of("x"), {.critical = true}).ok());
  puts->drop();
  puts = nullptr;
  ASSERT_TRUE(within(15min, [&] { return !status().troubles().empty(); }));
  EXPECT_FALSE(may_stop(all[0]->name()));
}

TEST_F(Readiness, OnlyTheNodesOfAShortSessionMustNotStop) {
  start({.racks = 20, .nodes_per_rack = 2});
  leave("s", 1, 1);
  const std::vector<Node*> old = holders("s");
  EXPECT_TRUE(may_stop(old[1]->name()));
  old[0]->stop_cleanly();
  run_for(20s);
  EXPECT_THAT(refusal_to_stop(old[1]->name()), testing::ContainsRegex("s: .*shardkeep drain"));
  EXPECT_FALSE(may_stop(old[1]->rack()));
  EXPECT_TRUE(may_stop(a_node_without("s").name()));

  ASSERT_EQ(steer([&](wire::Steer& s) { s.set_drain(old[0]->name()); }).status(), wire::Reply::OK);
  run_for(20s);
  EXPECT_TRUE(may_stop(old[1]->rack())) << "a node that stays down matters only until its repair";
}

TEST_F(Readiness, NothingMayStopRightAfterAFailureThatNobodyHasNoticed) {
  start();
  leave("s", 1, 1);
  run_for(5s);
  pause_repair(true);
  const std::vector<Node*> old = holders("s");
  old[0]->crash();
  EXPECT_THAT(refusal_to_stop(old[1]->name()), testing::StartsWith(old[0]->name() + ": no answer"));
  old[0]->start();
  ASSERT_TRUE(gets_ready(*old[0]));

  // The rebooted node answers, but the news of its reboot reaches nobody.
  const GatePtr news = cluster().network().hold(requests(wire::Request::kGossip));
  old[0]->crash();
  old[0]->wipe();
  old[0]->start();
  run_for(200ms);
  EXPECT_FALSE(may_stop(old[1]->name()));
}

TEST_F(Readiness, NothingMayStopWhileAStewardHasNotHeardOfAReboot) {
  start();
  leave("s", 1, 1);
  run_for(5s);
  Node& deaf = steward("s");
  std::vector<Node*> others = holders("s");
  std::erase(others, &deaf);
  const Match from_etcd = [](const Packet& packet) { return packet.request == nullptr; };
  const GatePtr news =
      cluster().network().hold(to(deaf.host()) & (requests(wire::Request::kGossip) |
                                                  replies(wire::Request::kGossip) | from_etcd));
  others[0]->crash();
  others[0]->wipe();
  others[0]->start();
  run_for(500ms);
  const wire::Safety safety = ask_to_stop(others[1]->name());
  EXPECT_FALSE(repair::has_objection(wire::Objection::SILENT, safety));
  EXPECT_FALSE(repair::is_safe(safety));
}

TEST_F(Readiness, AStewardStillObjectsJustAfterItHasHandedOverASessionThatMayBeShort) {
  start();
  leave("s", 1, 1);
  run_for(10s);
  const auto is_steward = [](Node* node) {
    return node->server().report().repair().sessions() > 0;
  };
  std::vector<Node*> nodes = holders("s");
  Node* first = *std::ranges::find_if(nodes, is_steward);
  std::erase(nodes, first);
  GatePtr no_roll = cluster().network().hold(etcd_writes());
  first->process().pause();
  ASSERT_TRUE(within(30s, [&] { return std::ranges::any_of(nodes, is_steward); }));
  Node* second = *std::ranges::find_if(nodes, is_steward);
  first->process().resume();
  ASSERT_TRUE(cluster().world().run_until([&] { return !is_steward(second); }, 1min));
  no_roll.reset();

  wire::Request request;
  request.mutable_node_status()->set_stopping("");
  const wire::Safety soon = ask(*second, request).safety();
  ASSERT_EQ(soon.sessions_size(), 1);
  EXPECT_EQ(soon.sessions(0).name(), "s");
  run_for(1min);
  EXPECT_EQ(ask(*second, request).safety().sessions_size(), 0);
}

TEST_F(Readiness, AFormerStewardObjectsUntilTheNextHasHeardOfTheHandover) {
  start({.racks = 14, .nodes_per_rack = 8});
  leave("s", 1, 1);
  run_for(10s);
  const std::vector<Node*> old = holders("s");
  const GatePtr no_hints = cluster().network().hold(requests(wire::Request::kManifestChanged));
  GatePtr sealing = cluster().network().hold(requests(wire::Request::kSeal));
  GatePtr reserving =
      cluster().network().hold(requests(wire::Request::kPrepare) & from(hosts_of(old)));
  reboot(*old[old[0] == &steward("s") ? 1 : 0]);
  run_for(5s);
  // The roll leaves all its nodes. The new ones read that they are reserved, and learn no more.
  wire::Request request;
  request.mutable_prepare()->set_session("s");
  request.mutable_prepare()->set_session_id(manifest("s").id());
  request.mutable_prepare()->set_position(1);
  for (Node* node : old) request.mutable_prepare()->add_avoid(raw(node->id()));
  ASSERT_EQ(ask(steward("s"), request).status(), wire::Reply::OK);
  reserving.reset();
  run_for(10s);
  const GatePtr no_etcd =
      cluster().network().hold(from(hosts_of(holders_of(cluster(), manifest("s").successors(0)))) &
                               [](const Packet& packet) { return packet.request == nullptr; });
  sealing.reset();
  ASSERT_TRUE(within(1min, [&] { return status().sessions() == 0; }));
  run_for(5s);
  ASSERT_EQ(status().sessions(), 0);
  ASSERT_FALSE(is_whole("s"));
  EXPECT_FALSE(may_stop(""));
}

TEST_F(Readiness, AStewardThatHasRestartedVouchesForNothingBeforeItHasLooked) {
  start();
  leave("s", 0, 1);
  run_for(5s);
  pause_repair(true);
  Node& restarted = steward("s");
  std::vector<Node*> others = holders("s");
  std::erase(others, &restarted);
  corrupt(*others[0]);
  corrupt(*others[1]);
  ASSERT_TRUE(within(5min, [&] { return ask_to_stop("").margin() == 0; }));

  const GatePtr slow = cluster().network().hold(replies(wire::Request::kList));
  restarted.crash();
  restarted.start();
  EXPECT_FALSE(within(2s, [&] { return may_stop(others[2]->name()); }));
}

TEST_F(Readiness, TheMarginIsThatOfTheWeakestBlock) {
  start();
  leave("s", 1, 1);
  run_for(5s);
  pause_repair(true);
  const std::vector<Node*> old = holders("s");
  for (const uint32_t margin : {2, 1, 0}) {
    const wire::Safety safety = ask_to_stop("");
    EXPECT_TRUE(repair::is_certain(safety));
    EXPECT_EQ(safety.margin(), margin);
    old[margin]->power_off();
    run_for(20s);
  }
}

TEST_F(Readiness, BlocksThatAreLostForGoodDoNotForbidAStop) {
  start();
  leave("s", 1, 1);
  run_for(5s);
  const std::vector<Node*> old = holders("s");
  for (size_t i = 0; i < 3; ++i) old[i]->power_off();
  EXPECT_FALSE(within(3min, [&] { return may_stop(old[3]->name()); }));
  for (size_t i = 0; i < 3; ++i) old[i]->power_on();
  EXPECT_TRUE(within(3min, [&] { return may_stop(old[3]->name()); }));
  EXPECT_EQ(status().lost_blocks(), 1);
}

TEST_F(Readiness, ASessionThatCannotBeReachedForbidsAStopUntilItsNodesReturn) {
  start({.racks = 30});
  leave("s", 1, 1);
  const std::vector<Node*> old = holders("s");
  for (size_t i = 0; i < 8; ++i) old[i]->crash();
  run_for(5min);
  EXPECT_THAT(refusal_to_stop(old.back()->name()), testing::HasSubstr("bring them back"));
  for (size_t i = 0; i < 8; ++i) old[i]->start();
  EXPECT_TRUE(within(3min, [&] { return may_stop(old.back()->name()); }));
}

TEST_F(Readiness, AfterAPowerCutOfEverythingEachNodeServesAtOnceAndAllGetReady) {
  start({.racks = 14, .nodes_per_rack = 2});
  leave("s", 1, 1);
  for (Node& node : cluster().nodes()) {
    node.crash();
    node.wipe();
  }
  for (Node& node : cluster().nodes()) {
    node.start();
    ASSERT_TRUE(cluster().world().run_until([&] { return node.server().ready(); }, 1min));
  }
  for (Node& node : cluster().nodes()) {
    EXPECT_TRUE(gets_ready(node)) << node.name() << " waits for " << node.server().waiting_for();
  }
}

TEST_F(Readiness, ANodeThatIsCutOffFromTheOthersWaits) {
  start();
  leave("s", 1, 1);
  Node& node = *holders("s")[0];
  std::vector<Host*> others;
  for (Node& other : cluster().nodes()) {
    if (&other != &node) others.push_back(&other.host());
  }
  const GatePtr cut = cluster().network().cut({&node.host()}, others);
  reboot(node);
  EXPECT_FALSE(gets_ready(node));
}

TEST_F(Readiness, ACreateThatReachesEtcdAfterItsNodesHaveRebootedTakesNoEffect) {
  start({.racks = 14});
  GatePtr late = cluster().network().hold(requests(wire::Request::kCreate));
  const auto created = ScriptedSession::create(cluster().client("a"), "s");
  ASSERT_TRUE(cluster().world().run_until([&] { return !late->held().empty(); }));
  const Host* gateway = late->held().front()->to;
  for (Node& node : cluster().nodes()) {
    if (&node.host() == gateway) continue;
    reboot(node);
    ASSERT_TRUE(gets_ready(node));
  }
  // The client starts over once it is refused.
  GatePtr retry = cluster().network().hold(requests(wire::Request::kPrepare));
  late.reset();
  ASSERT_TRUE(cluster().world().run_until([&] { return !retry->held().empty(); }, 1s));
  run_for(1s);
  ASSERT_FALSE(cluster().manifest("s"));
  retry.reset();
  ASSERT_TRUE(created.ok());
  const wire::Manifest published = manifest("s");
  for (const wire::Slot& slot : open_extent(published).slots()) {
    const std::string name = cluster().find_node(NodeId{slot.holder().node()})->host().name;
    EXPECT_EQ(slot.holder().incarnation(), cluster().member(name)->incarnation());
  }
}

TEST_F(Readiness, AReservationThatReachesEtcdAfterItsNodesHaveRebootedTakesNoEffect) {
  start({.racks = 14});
  leave("s", 1, 1);
  run_for(5s);
  Node& gateway = cluster().nodes()[0];
  GatePtr late = cluster().network().hold(replies(wire::Request::kAgree) & to(gateway.host()) &
                                          from(cluster().nodes()[1].host()));
  wire::Request request;
  request.mutable_prepare()->set_session("s");
  request.mutable_prepare()->set_session_id(manifest("s").id());
  request.mutable_prepare()->set_position(1);
  gateway.server().handle(request, {}, [](const wire::Reply&, const Bytes&) {});
  ASSERT_TRUE(cluster().world().run_until([&] { return !late->held().empty(); }));
  const GatePtr writes = cluster().network().hold(etcd_writes() & from(gateway.host()));
  late.reset();
  ASSERT_TRUE(cluster().world().run_until([&] { return !writes->held().empty(); }));

  // With repair's own reservations held back, any successor is the late one.
  const GatePtr others = cluster().network().hold(requests(wire::Request::kPrepare));
  reboot(cluster().nodes()[2]);
  run_for(1s);
  writes->release();
  run_for(500ms);
  EXPECT_EQ(manifest("s").successors_size(), 0);
}

TEST_F(Readiness, WaitsForASessionWhoseNewHoldersWereNotToldOfTheSeal) {
  start({.racks = 14, .nodes_per_rack = 2});
  leave("s", 1, 1);
  const GatePtr hints = cluster().network().hold(requests(wire::Request::kManifestChanged));
  GatePtr sealing = cluster().network().hold(requests(wire::Request::kSeal));
  wire::Request request;
  request.mutable_prepare()->set_session("s");
  request.mutable_prepare()->set_session_id(manifest("s").id());
  request.mutable_prepare()->set_position(1);
  for (Node* node : holders("s")) request.mutable_prepare()->add_avoid(raw(node->id()));
  ASSERT_EQ(ask(*holders("s")[0], request).status(), wire::Reply::OK);
  run_for(10s);  // The new holders have read that they are only reserved.
  sealing.reset();
  ASSERT_TRUE(within(1min, [&] { return open_extent(manifest("s")).position() == 1; }));

  Node& node = *holders("s")[0];
  reboot(node);
  ASSERT_TRUE(gets_ready(node));
  EXPECT_EQ(open_extent(manifest("s")).position(), 2);
}

TEST_F(Readiness, DoesNotCountOnAStoppedHolderForFragmentsThatItNeverHad) {
  start();
  leave("s", 1, 1);
  const std::vector<Node*> old = holders("s");
  old.back()->stop_cleanly();
  run_for(10s);
  reboot(*old.front());
  ASSERT_TRUE(gets_ready(*old.front(), 5min));
  EXPECT_THAT(copies("s"), testing::Pointwise(testing::Ge(), {kCriticalCopies, kBulkCopies}));
}

TEST_F(Readiness, DoesNotCountOnAStoppedHolderForFragmentsThatWereWrittenWithoutIt) {
  start();
  ScriptedSession owner = fill("s", 0, 0);
  const std::vector<Node*> old = holders("s");
  old[1]->stop_cleanly();
  ASSERT_TRUE(owner.append(text_of("x"), {.critical = true}).ok());
  owner.client().crash();
  run_for(10s);
  reboot(*old.front());
  ASSERT_TRUE(gets_ready(*old.front(), 5min));
  EXPECT_THAT(copies("s"), testing::ElementsAre(testing::Ge(kCriticalCopies)));
}

}  // namespace
}  // namespace shardkeep::sim
