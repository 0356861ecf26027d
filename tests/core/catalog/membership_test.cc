#include "tests/core/catalog/rig.h"

namespace shardkeep {
namespace {

struct MembershipTest : ClusterTest {
  std::vector<sim::Host*> hosts(int first, int count) {
    std::vector<sim::Host*> found;
    for (int i = first; i < first + count; ++i) found.push_back(&nodes[i]->process.host());
    return found;
  }

  static int up_count(TestNode& node) {
    return static_cast<int>(std::ranges::count_if(node.membership.member_list().by_name(),
                                                  [](auto& entry) { return entry.second.up; }));
  }
  bool all_see_up(int count, Duration limit = 30s) {
    return eventually([&](TestNode& node) { return up_count(node) == count; }, limit);
  }

  // Starts a cluster with three etcd members frozen, then freezes three racks of it.
  void start_and_lose_three_racks(int racks, int per_rack) {
    for (const int member : {0, 1, 2}) etcd.freeze(member);
    start(racks, per_rack);
    RecordProperty("settled_ms", static_cast<int>(world.now() / 1ms));
    world.run_for(5s);
    EXPECT_EQ(world.count("membership.accused"), 0);
    RecordProperty("rumours_per_node",
                   std::to_string(world.count("membership.rumours_sent") / nodes.size()));

    const int dead = 3 * per_rack;
    const int alive = racks * per_rack - dead;
    for (int i = 0; i < dead; ++i) nodes[i]->process.pause();
    const Duration failed_at = world.now();
    EXPECT_TRUE(all_see_up(alive, 4500ms));
    RecordProperty("noticed_ms", static_cast<int>((world.now() - failed_at) / 1ms));
    world.run_for(5s);
    EXPECT_EQ(world.count("membership.down"), dead * alive);
  }
};

TEST_F(MembershipTest, EveryNodeSeesExactlyTheSilentRacksGoDownWithinSeconds) {
  start_and_lose_three_racks(24, 2);
}

TEST_F(MembershipTest, AFleetLargerThanAPageStartsAtOnceAndSettles) {
  start_and_lose_three_racks(100, 4);
}

TEST_F(MembershipTest, HintsKeepWorkingWithoutEtcd) {
  start(20);
  for (int member = 0; member < etcd.size(); ++member) etcd.freeze(member);
  world.run_for(60s);
  EXPECT_EQ(world.count("membership.down"), 0);
  nodes[3]->process.pause();
  EXPECT_TRUE(all_see_up(19, 4s));
  nodes[3]->process.resume();
  EXPECT_TRUE(all_see_up(20, 2s));
}

TEST_F(MembershipTest, AForgottenNodeLeavesEveryListAndComesBackOnlyIfItIsAlive) {
  start(20);
  nodes[3]->process.pause();
  nodes[4]->process.pause();  // It misses the update, and later gossips its old records.
  ASSERT_TRUE(all_see_up(18));
  const auto forget = [&](auto done) { return nodes[0]->membership.forget(nodes[3]->self, done); };
  ASSERT_TRUE(await<Ok>(forget).ok());
  nodes[4]->process.resume();
  wire::Member newcomer = nodes[5]->self;
  newcomer.set_node(77);
  newcomer.set_name("newcomer");
  nodes.push_back(make_node("newcomer", newcomer));
  world.run_for(60s);
  EXPECT_TRUE(eventually([&](TestNode& node) {
    return node.membership.ready() && node.membership.find(nodes[3]->id()) == nullptr;
  }));

  nodes[3]->process.resume();
  EXPECT_TRUE(all_see_up(21));
  world.run_for(60s);  // The member records in etcd still have it as forgotten.
  EXPECT_TRUE(all_see_up(21, 1s));
}

TEST_F(MembershipTest, APausedNodeAccusesNobodyWhenItWakes) {
  start(20);
  nodes[0]->process.pause();
  world.run_for(60s);
  nodes[0]->process.resume();
  world.run_for(10s);
  EXPECT_EQ(world.count("membership.down"), 19);
  EXPECT_TRUE(all_see_up(20));
}

TEST_F(MembershipTest, ARackThatIsCutOffBlamesNobody) {
  start(10, 4);
  sim::GatePtr cut = world.network().isolate(hosts(0, 4));
  world.run_for(30s);
  EXPECT_EQ(up_count(*nodes[0]), 40);
  EXPECT_EQ(up_count(*nodes[4]), 36);
  cut->drop();
  cut.reset();
  EXPECT_TRUE(all_see_up(40, 5s));
  world.run_for(10s);
  EXPECT_EQ(world.count("membership.down"), 4 * 36);
}

TEST_F(MembershipTest, BrokenLinksBetweenHealthyNodesPutNobodyDown) {
  start(20);
  const sim::GatePtr cut = world.network().cut(hosts(0, 2), hosts(2, 6));
  world.run_for(60s);
  EXPECT_GT(world.count("membership.refuted"), 0);
  EXPECT_EQ(world.count("membership.down"), 0);
}

TEST_F(MembershipTest, TheHalvesOfALongPartitionFindEachOtherAgain) {
  start(20);
  sim::GatePtr cut = world.network().isolate(hosts(0, 10));
  ASSERT_TRUE(all_see_up(10, 60s));
  world.run_for(10s);
  cut->drop();
  cut.reset();
  EXPECT_TRUE(all_see_up(20, 10s));
}

TEST_F(MembershipTest, ARestartedNodeAnnouncesItsNewIncarnationEvenWithoutAQuorum) {
  start(10);
  for (const int member : {0, 1, 2, 3}) etcd.stop(member);
  const wire::Member old = nodes[5]->self;
  nodes[5] = nullptr;
  nodes[5] = make_node(old.name(), old);
  std::vector<uint64_t> seen;
  const Pending subscription = nodes[0]->membership.on_member_change(
      [&](const KnownMember& peer) { seen.push_back(peer.member().incarnation()); });

  EXPECT_TRUE(eventually([&](TestNode& node) {
    const KnownMember* peer = node.membership.find(nodes[5]->id());
    return node.membership.ready() && peer->up && peer->member().incarnation() != old.incarnation();
  }));
  ASSERT_FALSE(seen.empty());
  EXPECT_EQ(seen.back(), nodes[5]->self.incarnation());
}

TEST_F(MembershipTest, ANewIdAtTheSameNameOrAddressReplacesTheOldEntry) {
  start(10);
  wire::Member same_name = nodes[1]->self;
  wire::Member same_address = nodes[2]->self;
  const std::vector old_ids = {nodes[1]->id(), nodes[2]->id()};
  same_name.set_node(101);
  same_address.set_node(102);
  same_address.set_name("renamed");
  std::vector<NodeId> gone;
  const Pending subscription = nodes[0]->membership.on_member_change([&](const KnownMember& peer) {
    if (peer.replaced && !peer.up) gone.push_back(peer.id());
  });
  const auto ousted = std::exchange(nodes[1], make_node("elsewhere", same_name));
  ousted->process.pause();
  nodes[2] = nullptr;
  nodes[2] = make_node("node-2", same_address);

  EXPECT_TRUE(eventually([&](TestNode& node) {
    const Membership& list = node.membership;
    return list.is_up(NodeId{101}) && list.is_up(NodeId{102}) && !list.find(old_ids[0]) &&
           !list.find(old_ids[1]) && list.alarm().empty();
  }));
  EXPECT_TRUE(std::ranges::is_permutation(gone, old_ids));
  ousted->process.resume();
  world.run_for(1s);
  EXPECT_NE(ousted->membership.alarm(), "");
}

TEST_F(MembershipTest, ANewIdTakesTheNameOfARunningMemberOnlyIfItIsRestartedAfterThatHasStopped) {
  start(10);
  const NodeId old = nodes[1]->id();
  wire::Member namesake = nodes[1]->self;
  namesake.set_node(101);
  auto newcomer = make_node("elsewhere", namesake);
  world.run_for(1min);
  EXPECT_TRUE(all_see_up(10, 1s));
  EXPECT_TRUE(nodes[0]->membership.is_up(old));
  EXPECT_FALSE(newcomer->membership.ready());
  EXPECT_NE(newcomer->membership.alarm().find(nodes[1]->self.address()), std::string::npos);

  nodes[1]->process.kill();  // It may only be restarting.
  world.run_for(1min);
  EXPECT_NE(nodes[0]->membership.find(old), nullptr);

  newcomer = nullptr;
  nodes[1] = make_node("elsewhere", namesake);
  EXPECT_TRUE(eventually([&](TestNode& node) {
    return node.membership.ready() && node.membership.is_up(NodeId{101});
  }));
}

TEST_F(MembershipTest, ALateRegistrationOfADeadNodeDoesNotOustTheOneThatNowHasItsAddress) {
  start(10);
  const wire::Member old = nodes[2]->self;
  const sim::GatePtr late = world.network().hold([](const sim::Packet& packet) {
    return sim::etcd_writes()(packet) && packet.describe().find("/node-2") != std::string::npos;
  });
  nodes[2] = nullptr;
  nodes[2] = make_node("node-2", old);
  ASSERT_TRUE(world.run_until([&] { return !late->held().empty(); }));

  wire::Member heir = old;
  heir.set_node(102);
  heir.set_name("renamed");
  nodes[2] = nullptr;
  nodes[2] = make_node("node-2", heir);
  const auto knows_the_heir = [&](TestNode& node) {
    const Membership& list = node.membership;
    return list.is_up(NodeId{102}) && !list.find(NodeId{old.node()}) && list.alarm().empty();
  };
  ASSERT_TRUE(eventually(knows_the_heir));
  late->release();
  world.run_for(1min);
  EXPECT_TRUE(eventually(knows_the_heir));
  EXPECT_EQ(world.count("membership.address_reclaimed"), 1);
}

TEST_F(MembershipTest, TwoProcessesWithOneIdRaiseAnAlarmUntilOneStops) {
  start(4);
  auto twin = make_node("elsewhere", nodes[0]->self);
  world.run_for(1min);
  EXPECT_NE(nodes[0]->membership.alarm().find(twin->self.address()), std::string::npos);
  EXPECT_NE(twin->membership.alarm().find(nodes[0]->self.address()), std::string::npos);

  twin = nullptr;
  EXPECT_TRUE(eventually([&](TestNode& node) {
    const KnownMember* peer = node.membership.find(nodes[0]->id());
    return node.membership.alarm().empty() && peer->up &&
           peer->member().address() == nodes[0]->self.address();
  }));
}

TEST_F(MembershipTest, ANodeThatChangesItsAddressRaisesNoAlarm) {
  start(4);
  const wire::Member old = nodes[0]->self;
  nodes[0] = nullptr;
  nodes[0] = make_node("elsewhere", old);
  EXPECT_FALSE(world.run_until([&] { return !nodes[0]->membership.alarm().empty(); }, 20s));
  EXPECT_EQ(nodes[1]->membership.find(nodes[0]->id())->member().address(),
            nodes[0]->self.address());
}

TEST_F(MembershipTest, AMemberThatMovesToTheAddressOfAnotherReplacesNobodyEvenWithoutAMajority) {
  start(10);
  const wire::Member displaced = nodes.back()->self;
  const wire::Member mover = nodes[0]->self;
  nodes[0] = nullptr;
  nodes[0] = make_node("node-0", mover);  // It is now the later one to have registered.
  world.run_for(10s);
  for (int member = 1; member < etcd.size(); ++member) etcd.freeze(member);
  nodes.pop_back();
  nodes[0] = nullptr;
  nodes[0] = make_node("node-9", mover, nodes[1]->catalog.stamp());
  const auto knows_both = [&](TestNode& node) {
    const Membership& list = node.membership;
    const KnownMember* there = list.member_list().find_address(displaced.address());
    return there && there->up && there->id() == NodeId{mover.node()} && list.alarm().empty() &&
           list.find(NodeId{displaced.node()}) && !list.is_up(NodeId{displaced.node()});
  };
  world.run_for(1min);
  EXPECT_TRUE(eventually(knows_both));
  for (int member = 1; member < etcd.size(); ++member) etcd.thaw(member);
  world.run_for(1min);
  EXPECT_TRUE(eventually(knows_both));
}

TEST_F(MembershipTest, AMemberThatAdvertisesTheAddressOfARunningOneRaisesAnAlarm) {
  start(10);
  const wire::Member owner = nodes[1]->self;
  nodes[1] = nullptr;
  nodes[1] = make_node("node-1", owner);
  world.run_for(10s);
  wire::Member mistaken = nodes[2]->self;
  mistaken.set_address(owner.address());
  nodes[2] = nullptr;
  nodes[2] = std::make_unique<TestNode>(world.spawn("node-2"), etcd, mistaken, founding);
  world.run_for(1min);
  EXPECT_NE(nodes[2]->membership.alarm().find(owner.address()), std::string::npos);
  EXPECT_EQ(nodes[1]->membership.alarm(), "");
  EXPECT_TRUE(nodes[0]->membership.is_up(NodeId{owner.node()}));
  EXPECT_EQ(world.count("membership.address_reclaimed"), 1);
}

// A server refuses a new name, but a folder from before it recorded names cannot tell.
TEST_F(MembershipTest, NodesGetReadyThoughEtcdHasOneIdUnderTwoNames) {
  start(4);
  const auto restart = [&](size_t i, const std::string& name) {
    wire::Member member = nodes[i]->self;
    member.set_name(name);
    nodes[i] = nullptr;
    nodes[i] = make_node(fmt::format("node-{}", i), member);
  };
  for (const std::string name : {"host-a", "host-b", "node-0"}) {
    restart(0, name);
    world.run_for(5s);
    for (size_t i = 1; i < nodes.size(); ++i) restart(i, nodes[i]->self.name());
    EXPECT_TRUE(eventually([&](TestNode& node) {
      const KnownMember* renamed = node.membership.find(nodes[0]->id());
      return node.membership.ready() && renamed && renamed->up && renamed->member().name() == name;
    })) << name;
  }
}

TEST_F(MembershipTest, AChangeOfSettingsReachesEveryNodeWithinASecondJustAfterThreeRacksHaveDied) {
  start(20, 10);
  for (int i = 0; i < 30; ++i) nodes[i]->process.kill();
  const auto pause = [](auto& settings) { settings.mutable_repair()->set_paused(true); };
  const Pending change = nodes.back()->membership.change_settings(pause, [](const Status&) {});
  EXPECT_TRUE(
      eventually([](TestNode& node) { return node.membership.settings().repair().paused(); }, 1s));
}

TEST_F(MembershipTest, SettingsComeFromTheFoundingAndChangesReachEveryNode) {
  founding.set_tolerance(2);
  start(10);
  EXPECT_EQ(nodes[7]->membership.settings().tolerance(), 2);
  ASSERT_TRUE(await<Ok>([&](auto done) {
    return nodes[0]->membership.change_settings([](auto& s) { s.set_max_k(4); }, done);
  }));
  EXPECT_TRUE(
      eventually([](TestNode& node) { return node.membership.settings().max_k() == 4; }, 1s));
}

TEST_F(MembershipTest, GossipFromAnotherClusterIsTurnedAway) {
  start(3);
  wire::Gossip gossip;
  gossip.set_cluster(raw(nodes[0]->membership.cluster()) + 1);
  gossip.set_to(nodes[0]->self.node());
  gossip.mutable_sender()->set_registered_at(1000);
  *gossip.mutable_sender()->mutable_member() = nodes[1]->self;
  gossip.mutable_sender()->mutable_member()->set_node(7);
  nodes[0]->membership.handle(gossip, [](const wire::Reply&, Bytes) {});
  EXPECT_EQ(nodes[0]->membership.find(NodeId{7}), nullptr);
}

}  // namespace
}  // namespace shardkeep
