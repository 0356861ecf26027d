// Repair under drains and broken links, and what operators are told about it.
#include "core/repair/steward/safety.h"
#include "io/monitor/repair_totals.h"
#include "tests/core/repair/rig.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

using wire::Request;

Shape three_racks(int nodes_per_rack = 1) {
  Shape shape{.racks = 3, .nodes_per_rack = nodes_per_rack};
  shape.server.founding.set_tolerance(1);
  return shape;
}

class Operated : public RepairTest {
 protected:
  // What `shardkeep status` collects.
  ClusterReport report() {
    Request request;
    request.mutable_list_members();
    const wire::Members members = ask(seed(), request).members();
    Process& process = cluster().client("operator").process();
    std::optional<ClusterReport> seen;
    const Pending collecting = collect_report(process.runtime(), process.transport(), members,
                                              [&](ClusterReport all) { seen = std::move(all); });
    cluster().world().run_until([&] { return seen.has_value(); });
    return *seen;
  }
  bool may_stop(const Node& node) {
    Request request;
    request.mutable_ok_to_stop()->set_name(node.name());
    const wire::Reply reply = ask(seed(), request);
    return reply.has_safety() && repair::is_safe(reply.safety());
  }
  Node& seed() {
    return *std::ranges::find_if(cluster().nodes(),
                                 [](Node& n) { return n.is_answering() && n.server().ready(); });
  }
  void drain(const Node& node) {
    ASSERT_EQ(steer([&](wire::Steer& s) { s.set_drain(node.name()); }).status(), wire::Reply::OK);
  }
  bool is_called_empty(const Node& node) {
    return RepairTotals(report()).drains.at(node.name()).is_empty();
  }
  std::vector<Node*> holders_but(const Node& node) {
    std::vector<Node*> nodes = holders("s");
    std::erase(nodes, &node);
    return nodes;
  }
  GatePtr sever(const std::vector<Host*>& a, const std::vector<Host*>& b) {
    return cluster().network().hold((from(a) & to(b)) | (from(b) & to(a)));
  }
};

// The documented way to give a full cluster more memory: start a larger machine, and drain an
// old one. While too few other racks have room, placement takes drained nodes as a last resort
// (node_search.cc). The steward rolls away from that node, gets it again, and so on without a
// pause. A pass that rolls runs no task (repair_pass.cc, `act`), so nothing is copied or rebuilt,
// unless a roll happens to fail.
class FullCluster : public Operated {
 protected:
  void SetUp() override {
    start({.racks = 10});
    leave("s", 1, 1);
    ScriptedSession filler = *ScriptedSession::create(cluster().client("filler"), "filler");
    while (filler.append(text_of("x", 8 * kKiB)).ok()) continue;
    filler.client().crash();
    cluster().network().conditions().delay = 5ms;  // Fewer rolls make the test quicker.
    Node& larger = cluster().add_node("new");
    larger.crash();
    larger.set_memory(Memory(2 * kMiB));
    larger.start();
    run_for(10s);
    old = holders("s");
  }
  void expect_repair_between_three_losses() {
    const Counts whole = copies("s");
    for (int slot = 1; slot <= 3; ++slot) {
      run_for(2min);
      power_cycle({old[slot]});
      run_for(2min);
      EXPECT_THAT(copies("s"), testing::Pointwise(testing::Ge(), whole)) << "after loss " << slot;
    }
    expect_intact("s");
  }

  std::vector<Node*> old;
};

TEST_F(FullCluster, ADrainOntoALargerMachineEnds) {
  drain(*old[0]);
  run_for(5min);
  EXPECT_TRUE(is_called_empty(*old[0]));
  EXPECT_LT(count("repair.rolls"), 20);
}

TEST_F(FullCluster, ADrainDoesNotStopRepair) {
  drain(*old[0]);
  expect_repair_between_three_losses();
}

TEST_F(FullCluster, ControlWithoutADrain) { expect_repair_between_three_losses(); }

// guarantees.md: "Nodes can be rebooted one after another [...] when the previous one answers
// /readyz". A rebooted node that reaches etcd but no other node, as with a firewall or the wrong
// certificates, ends up with all others as down. It then surveys only itself, and holds nothing.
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

TEST_F(CutOffAfterAReboot, NorDoesOneOfFourteen) {
  reboot_in_turn({.racks = 14});
  expect_intact("s");
}

// guarantees.md: "Repair restores full redundancy, even with no client present". A node that
// restarts and cannot reach etcd is up for the others, so it stays the steward of its sessions. It
// never gets ready, and so does nothing for them. No other holder takes over.
class StewardWithoutEtcd : public Operated {
 protected:
  // Returns after three racks have failed, ten minutes apart.
  void restart_the_steward(bool reaches_etcd) {
    start();
    leave("s", 1, 1);
    run_for(10s);
    Node& restarted = steward("s");
    const std::vector<Node*> others = holders_but(restarted);
    Etcd& etcd = cluster().etcd();
    const GatePtr cut =
        reaches_etcd ? nullptr
                     : sever({&restarted.host()}, {&etcd.host(0), &etcd.host(1), &etcd.host(2)});
    restarted.crash();
    restarted.start();
    for (int i = 0; i < 3; ++i) {
      others[i]->power_off();
      run_for(10min);
    }
  }
};

TEST_F(StewardWithoutEtcd, DoesNotKeepItsSessionsFromRepair) {
  restart_the_steward(false);
  expect_intact("s");
}

TEST_F(StewardWithoutEtcd, ControlWithEtcd) {
  restart_the_steward(true);
  expect_intact("s");
}

// A steward counts a holder that only it cannot reach as gone, and stays the steward. With two
// racks out, one broken link thus makes it give up the very blocks that have no margin left.
class OneBrokenLink : public Operated {
 protected:
  // Returns the link's gate twenty minutes after two racks have failed.
  GatePtr lose_two_racks(bool breaks_the_link) {
    start();
    leave("s", 1, 3);
    run_for(10s);
    Node& first = steward("s");
    others = holders_but(first);
    GatePtr cut = breaks_the_link ? sever({&first.host()}, {&others[2]->host()}) : nullptr;
    others[0]->power_off();
    others[1]->power_off();
    run_for(20min);
    expect_intact("s");
    return cut;
  }

  std::vector<Node*> others;
};

TEST_F(OneBrokenLink, MakesStatusCallNoReadableBlockLost) {
  const GatePtr cut = lose_two_racks(true);
  const ClusterReport seen = report();
  EXPECT_EQ(RepairTotals(seen).lost_blocks, 0) << headline_of(seen);
}

TEST_F(OneBrokenLink, DoesNotStopRepair) {
  const GatePtr cut = lose_two_racks(true);
  others[3]->power_off();
  expect_intact("s");
}

TEST_F(OneBrokenLink, ControlWithoutIt) {
  lose_two_racks(false);
  others[3]->power_off();
  expect_intact("s");
}

// sizing.md: "With eight zones or more, the loss of one zone loses no block." Repair crowds
// zones when it must, and nothing spreads the sessions again when the racks are back.
class Zones : public Operated {
 protected:
  void lose_a_zone(bool after_three_racks_were_out) {
    start({.racks = 20, .zones = 8});
    for (int i = 0; i < 20; ++i) leave("s" + std::to_string(i), 1, 1);
    if (after_three_racks_were_out) {
      for (const int rack : {5, 6, 7}) {
        cluster().nodes()[rack].power_off();
        run_for(2min);
      }
      for (const int rack : {5, 6, 7}) cluster().nodes()[rack].power_on();
    }
    run_for(1h);
    ASSERT_TRUE(all_are_whole());
    for (Node& node : cluster().nodes()) {
      if (node.zone() == "zone-0") node.power_off();
    }
    for (const auto& [session, texts] : written_) expect_intact(session);
  }
};

TEST_F(Zones, TheLossOfOneOfEightLosesNothingAnHourAfterRacksHaveReturned) { lose_a_zone(true); }
TEST_F(Zones, ControlWithoutAnEarlierFailure) { lose_a_zone(false); }

class Signals : public Operated {};

// maintenance.md: ok-to-stop succeeds if each block "has all its fragments". safety.cc ignores
// fragments that are known to be missing unless repair is stuck or paused, even with no margin
// left.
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

// A steward that misses a roll goes on vouching for the old extent. The next one misses it too,
// and does not doubt its copy of the manifest, because no node has started since (repair.cc).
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

// Only the steward counts blocks, and it misses those whose mark does not reach it.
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

// While an extent has a lost block, its slots name a dead holder and its replacement.
// slot_assignment.cc (`assign_moving`) never moves such a slot again, and gives no reason.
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

// incidents.md: `status` counts a session that cannot be resumed "as at least one lost block",
// which is also what pages the operator. That never happens if its nodes stay dead.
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

// guarantees.md: "A flapping rack is not repaired again and again". One rack of three is more
// than a quarter of the nodes (health.cc, `many_flap_`), so what is rebuilt is trimmed each time.
TEST_F(Operated, OneFlappingRackOfThreeIsNotRepairedAgainAndAgain) {
  start(three_racks());
  leave("s", 0, 4);
  Node& flapping = *holders("s")[0];
  uint64_t after_five_flaps = 0;
  for (int flap = 1; flap <= 10; ++flap) {
    GatePtr cut = cluster().network().isolate({&flapping.host()});
    run_for(30s);
    cut.reset();
    run_for(30s);
    if (flap == 5) after_five_flaps = count("repair.bytes_rebuilt");
  }
  EXPECT_EQ(count("repair.bytes_rebuilt"), after_five_flaps);
}

}  // namespace
}  // namespace shardkeep::sim
