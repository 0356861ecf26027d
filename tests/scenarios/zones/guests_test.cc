// Blocks whose code needs more racks than lie outside one zone.
#include "tests/scenarios/zones/one_large_zone.h"

namespace shardkeep::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// Sessions with k = 8 are older than labels that leave seven racks outside the large zone.
class Guests : public OneLargeZone {
 protected:
  void start_and_label(int large = 7) {
    start_with({7 + large}, /*has_labels=*/false);
    leave_sessions();
    label({1, 1, 1, 1, 1, 1, 1, large});
  }
  std::vector<Node*> guests(const std::string& session) {
    std::vector<Node*> nodes;
    const wire::Manifest now = manifest(session);
    for (const wire::Slot& slot : now.extents(0).slots()) {
      if (is_guest(slot)) nodes.push_back(cluster().find_node(NodeId{slot.holder().node()}));
    }
    return nodes;
  }
  uint32_t least_margin() {
    return std::ranges::min(status().margins(), {}, &wire::RepairReport::Margin::margin).margin();
  }
};

TEST_F(Guests, AreNotAddedWhereAFreeRackWillDo) {
  start_with({20}, /*has_labels=*/false);
  leave_sessions();
  label({1, 1, 1, 1, 1, 1, 2, 12});
  for (const auto& [session, texts] : written_) EXPECT_THAT(guests(session), IsEmpty());
  expect_no_loss_with_the_large_zone();
}

TEST_F(Guests, EndTheAlarmAndLetRepairRefillTheZone) {
  start_and_label();
  EXPECT_THAT(alarms(), IsEmpty());
  EXPECT_EQ(guests("s0").size(), 1);
  for (int rack = 7; rack < 14; ++rack) node(rack).power_off();
  run_for(3min);
  EXPECT_EQ(status().lost_blocks(), 0);
  EXPECT_EQ(least_margin(), 0);
  for (int rack = 7; rack < 14; ++rack) node(rack).power_on();
  run_for(10min);
  EXPECT_EQ(least_margin(), 2);
  expect_no_loss_with_the_large_zone();
}

// Eight racks and a guest have nine fragments, but the guest's rack would take two of them.
TEST_F(Guests, CountTowardsNoMarginOfRacks) {
  start_with({14}, /*has_labels=*/false);
  leave("s", 1, 0);
  label({1, 1, 1, 1, 1, 1, 1, 7});
  steer([](wire::Steer& s) { s.set_paused(true); });
  const int racks = copies("s")[0];
  EXPECT_GE(racks, kCriticalCopies);
  const ArenaSnapshot snapshot(cluster());
  int left = racks;
  for (const auto& fragment : snapshot.fragments()) {
    if (fragment.size > 0 && fragment.node->zone() == large_zone_ && left-- > 8)
      cluster().find_node(fragment.node->id())->power_off();
  }
  run_for(3min);
  EXPECT_EQ(least_margin(), 0);
}

TEST_F(Guests, AreRefilledAfterAReboot) {
  start_and_label();
  Node& host = *guests("s0")[0];
  host.power_off();
  host.power_on();
  run_for(5min);
  expect_no_loss_with_the_large_zone();
}

// No rack is free to replace it, so repair is stuck all the while.
TEST_F(Guests, MakeUpForASmallZoneThatIsDead) {
  start_and_label();
  guests("s0")[0]->power_off();
  run_for(10min);
  expect_no_loss_with_the_large_zone();
}

TEST_F(Guests, LeaveANodeThatIsDrained) {
  start_and_label(/*large=*/13);
  Node& host = *guests("s0")[0];
  cluster().add_node(host.rack(), host.zone());
  steer([&](wire::Steer& s) { s.set_drain(host.name()); });
  ASSERT_TRUE(within(2min, [&] { return fragment_bytes(host) == 0; }));
  host.power_off();
  expect_no_loss_with_the_large_zone();
}

// Every rack has a slot, so the drained one is given up, and it was the eighth outside the zone.
TEST_F(Guests, AreFilledBeforeADrainGivesUpASlot) {
  start_with({14}, /*has_labels=*/false);
  leave_sessions();
  label({1, 1, 1, 1, 1, 1, 2, 6});
  steer([&](wire::Steer& s) { s.set_drain(node(6).name()); });
  ASSERT_TRUE(within(10min, [&] {
    EXPECT_EQ(status().crowded_sessions(), 0);
    return fragment_bytes(node(6)) == 0;
  }));
  node(6).power_off();
  expect_no_loss_with_the_large_zone();
}

TEST_F(Guests, ADrainThatNeedsThemWaitsWhileNoneCanBeAdded) {
  start_with({14}, /*has_labels=*/false);
  leave_sessions();
  label({1, 1, 1, 1, 1, 1, 2, 6});
  steer([](wire::Steer& s) { s.set_paused(true); });
  steer([&](wire::Steer& s) { s.set_drain(node(6).name()); });
  run_for(10min);
  expect_no_loss_with_the_large_zone();
}

// Three of the small zones have no room for their share.
TEST_F(Guests, MakeUpForSmallZonesThatAreFull) {
  start({.racks = 14, .arena_bytes = 4 * kMiB, .small_nodes = 3});
  for (int i = 0; i < 12; ++i) {
    const std::string name = fmt::format("s{}", i);
    written_[name] = {text_of(name, 64 * kKiB)};
    ASSERT_TRUE(fill(name, 0, 0).append(written_[name][0]).ok());
  }
  label({1, 1, 1, 1, 1, 1, 1, 7});
  run_for(10min);
  EXPECT_THAT(alarms(), IsEmpty());
  expect_no_loss_with_the_large_zone();
}

TEST_F(Guests, AreFoundByHandlesThatWereOpenBefore) {
  start_with({14}, /*has_labels=*/false);
  ScriptedSession owner = fill("s", 1, 2);
  const ScriptedSession reader = *ScriptedSession::open(cluster().client("reader"), "s");
  label({1, 1, 1, 1, 1, 1, 1, 7});
  for (int rack = 7; rack < 14; ++rack) node(rack).power_off();
  EXPECT_TRUE(owner.blocks() == written_["s"]);
  EXPECT_TRUE(ScriptedSession(reader).blocks() == written_["s"]);
}

TEST_F(Guests, SaveEvenTheWidestCode) {
  Shape shape{.racks = 32};
  shape.server.founding.set_max_k(26);
  start(shape);
  leave("s", 1, 2);
  label({1, 1, 1, 1, 1, 1, 1, 25});
  run_for(5min);
  expect_no_loss_with_the_large_zone();
}

// No session has a slot on the node that brings the promise, and repair can do nothing for now.
TEST_F(Guests, TheAlarmIsRaisedAsSoonAsAnEighthZoneJoins) {
  start_with({1, 1, 1, 1, 1, 1, 8});
  leave_sessions();
  steer([](wire::Steer& s) { s.set_paused(true); });
  run_for(1min);
  cluster().add_node("eighth", "eighth");
  run_for(20s);
  EXPECT_THAT(alarms(), Contains(HasSubstr("12 sessions have more in one zone")));
  steer([](wire::Steer& s) { s.set_paused(false); });
  run_for(1min);
  EXPECT_THAT(alarms(), IsEmpty());
  expect_no_loss_with_the_large_zone();
}

}  // namespace
}  // namespace shardkeep::sim
