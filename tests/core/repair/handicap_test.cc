// A steward that cannot do its work leaves it to another holder, and takes it back once it can.
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

class Handicap : public RepairTest {
 protected:
  void SetUp() override {
    start();
    leave("s", 1, 3);
    run_for(10s);
    first = &steward("s");
    others = holders("s");
    std::erase(others, first);
  }
  GatePtr sever(Node& node, const std::vector<Host*>& hosts) {
    return cluster().network().hold((from(node.host()) & to(hosts)) |
                                    (from(hosts) & to(node.host())));
  }
  GatePtr cut_from_etcd(Node& node) {
    Etcd& etcd = cluster().etcd();
    return sever(node, {&etcd.host(0), &etcd.host(1), &etcd.host(2)});
  }
  uint64_t changes() { return count("membership.handicap_changed"); }

  Node* first = nullptr;
  std::vector<Node*> others;
};

TEST_F(Handicap, AStewardThatLosesEtcdWhileItRunsLeavesTheRepairToAnother) {
  GatePtr cut = cut_from_etcd(*first);
  power_cycle({others[0]});
  EXPECT_TRUE(within(1min, [&] { return open_extent(manifest("s")).position() > 0; }));
  EXPECT_TRUE(within(1min, [&] { return is_whole("s"); }));
  EXPECT_EQ(changes(), 1);
  cut.reset();
  EXPECT_TRUE(within(30s, [&] { return changes() == 2; }));
}

TEST_F(Handicap, AnOutageOfEtcdChangesNoSteward) {
  for (const int member : {0, 1}) cluster().etcd().stop(member);
  others[0]->power_off();
  run_for(5min);
  EXPECT_GT(count("repair.failed_changes"), 0);
  EXPECT_EQ(changes(), 0);
}

TEST_F(Handicap, TheDeathOfAHolderChangesNoSteward) {
  others[0]->power_off();
  others[1]->crash();
  run_for(5min);
  EXPECT_EQ(changes(), 0);
}

TEST_F(Handicap, AStewardThatIsNotReadyHasItsSessionsBackOnceItIs) {
  GatePtr cut = cut_from_etcd(*first);
  first->crash();
  first->start();
  run_for(15s);
  EXPECT_NE(&steward("s"), first);
  cut.reset();
  EXPECT_TRUE(within(1min, [&] { return first->server().report().repair().sessions() == 1; }));
  run_for(2s);
  EXPECT_EQ(status().sessions(), 1);
}

TEST_F(Handicap, AStewardWithBrokenLinksNeverCallsABlockLostAndReturnsOnceTheyAreMended) {
  GatePtr cut = sever(*first, hosts_of({others[0], others[1], others[2]}));
  others[3]->crash();
  others[3]->start();
  EXPECT_FALSE(within(1min, [&] { return status().lost_blocks() > 0; }));
  EXPECT_NE(&steward("s"), first);
  cut.reset();
  run_for(15s);
  EXPECT_EQ(&steward("s"), first);
}

TEST_F(Handicap, ANodeThatNobodyCanCallTakesTheBlameAndIsRepairedAroundUntilThatEnds) {
  Node& shut_in = *others[0];
  const auto is_request = [](const Packet& packet) { return packet.request && !packet.reply; };
  GatePtr firewall = cluster().network().hold(to(shut_in.host()) & is_request);
  run_for(1min);
  EXPECT_TRUE(within(2min, [&] { return !names("s", shut_in) && is_whole("s"); }));
  // Those that missed it have taken their handicaps back, so it alone has one.
  const uint64_t before = changes();
  EXPECT_EQ(before % 2, 1);
  firewall.reset();
  run_for(1min);
  EXPECT_EQ(changes(), before + 1);
  expect_intact("s");
}

// The parameter is the number of its pollers that can still call the node.
class PartialFirewall : public RepairTest, public testing::WithParamInterface<size_t> {};

TEST_P(PartialFirewall, MakesItsNodeNoStewardAndIsRepairedAroundUntilItOpens) {
  start({.racks = 17, .arena_bytes = 1024 * kKiB});
  for (int i = 0; i < 20; ++i) leave("s" + std::to_string(i), 1, 3);
  Node& shut_in = cluster().nodes()[0];
  std::vector<Host*> spared{&shut_in.host()};
  GatePtr firewall =
      cluster().network().hold(to(shut_in.host()) & requests(wire::Request::kGossip));
  run_for(1100ms);
  for (const PacketPtr& poll : firewall->held()) {
    if (spared.size() <= GetParam()) spared.push_back(poll->from);
  }
  ASSERT_EQ(spared.size(), 1 + GetParam());
  firewall.reset();
  const auto is_request = [](const Packet& packet) { return packet.request && !packet.reply; };
  firewall = cluster().network().hold(to(shut_in.host()) & is_request & ~from(spared));
  cluster().nodes()[3].crash();  // Any event makes the stewards look at their sessions.
  cluster().nodes()[3].start();
  run_for(5min);
  EXPECT_EQ(shut_in.server().report().repair().sessions(), 0);
  EXPECT_EQ(status().busy_sessions(), 0);
  // It keeps only the slots of sessions whose stewards can call it.
  int64_t unexplained = 0;
  for (const auto& [session, texts] : written_) unexplained += names(session, shut_in) ? 1 : 0;
  for (Node& node : cluster().nodes()) {
    if (std::ranges::count(spared, &node.host()) > 0)
      unexplained -= static_cast<int64_t>(node.server().report().repair().sessions());
  }
  EXPECT_LE(unexplained, 0);

  const uint64_t before = count("membership.handicap_changed");
  firewall.reset();
  run_for(1min);
  EXPECT_EQ(count("membership.handicap_changed"), before + 1);
  for (const auto& [session, texts] : written_) expect_intact(session);
}

INSTANTIATE_TEST_SUITE_P(Sparing, PartialFirewall, testing::Values(1, 4));

TEST_F(Handicap, CorruptionIsRepairedAlthoughItsHolderCannotReachTheSteward) {
  const GatePtr cut = sever(*first, {&others[0]->host()});
  corrupt(*others[0]);
  EXPECT_TRUE(within(2min, [&] { return is_whole("s"); }));
}

}  // namespace
}  // namespace shardkeep::sim
