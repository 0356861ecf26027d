// Zones of unequal size.
#include "core/store/storage.h"
#include "tests/scenarios/scenario.h"
#include "tests/scenarios/zones/one_large_zone.h"

namespace shardkeep::sim {
namespace {

// Seven zones have one rack each, and the eighth has seven. Nothing fails but that zone. A write
// may be refused, but one that is acknowledged must last.
int blocks_lost_with_the_large_zone(int racks_with_little_memory) {
  Scenario s({.racks = 0, .arena_bytes = 4 * kMiB, .small_nodes = racks_with_little_memory});
  for (int rack = 0; rack < 14; ++rack) {
    s.add_node(fmt::format("rack-{}", rack), fmt::format("zone-{}", std::min(rack, 7)));
  }
  s.wait(30s);
  const std::string block(32 * kKiB, 'x');
  std::vector<std::string> stored;
  for (int i = 0; i < 40; ++i) {
    const std::string name = "s" + std::to_string(i);
    const auto created = ScriptedSession::create(s.client("writer"), name);
    if (!created.ok()) continue;
    if ((*created).append(block).ok()) stored.push_back(name);
    (*created).close();
  }
  EXPECT_FALSE(stored.empty());
  s.wait(5min);
  for (int rack = 7; rack < 14; ++rack) s.nodes()[rack].power_off();
  s.wait(30s);
  return std::ranges::count_if(stored, [&](const std::string& name) {
    const auto opened = ScriptedSession::open(s.client("reader"), name);
    return !opened.ok() || (*opened).blocks() != std::vector{block};
  });
}

TEST(UnequalZones, LoseNothingWithTheLargeOneWhileSmallOnesAreFull) {
  EXPECT_EQ(blocks_lost_with_the_large_zone(4), 0);
}
TEST(UnequalZones, ControlLoseNothingWithTheLargeOneWhileAllHaveRoom) {
  EXPECT_EQ(blocks_lost_with_the_large_zone(0), 0);
}

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(OneLargeZone, IsNotNeededBySessionsThatAreCreatedWhileASmallOneIsDown) {
  start_with({1, 1, 1, 1, 1, 1, 1, 7});
  node(0).crash();
  leave_sessions();
  run_for(10s);
  EXPECT_THAT(alarms(), IsEmpty());
  expect_no_loss_with_the_large_zone();
}

TEST_F(OneLargeZone, NewSessionsAreRefusedWhileTwoSmallOnesAreDownAndNoLonger) {
  start_with({1, 1, 1, 1, 1, 1, 1, 7});
  node(0).crash();
  node(1).crash();
  run_for(10s);
  EXPECT_THAT(why_no_session(), HasSubstr("too few zones"));
  EXPECT_THAT(alarms(), Contains(HasSubstr("too few zones")));
  node(0).start();
  node(1).start();
  run_for(10s);
  leave_sessions();
  EXPECT_THAT(alarms(), IsEmpty());
  expect_no_loss_with_the_large_zone();
}

TEST_F(OneLargeZone, IsNoBetterPlaceThanRacksThatHaveJustCrashed) {
  start_with({1, 1, 1, 1, 1, 1, 1, 7});
  for (int rack = 0; rack < 3; ++rack) node(rack).crash();
  run_for(10s);
  for (int rack = 0; rack < 3; ++rack) node(rack).start();
  run_for(30s);
  leave_sessions();
  expect_no_loss_with_the_large_zone();
}

TEST_F(OneLargeZone, NewSessionsAreTakenOnceADeadZoneIsForgotten) {
  start_with({1, 1, 1, 1, 1, 1, 1, 7});
  node(0).power_off();
  run_for(1min);
  steer([&](wire::Steer& s) { s.set_forget(node(0).name()); });
  run_for(10s);
  EXPECT_EQ(why_no_session(), "");
}

TEST_F(OneLargeZone, IsNotNeededAfterTwoSmallOnesHaveBeenRepaired) {
  start_with({1, 1, 1, 1, 1, 1, 1, 7});
  leave_sessions();
  node(0).power_off();
  node(1).power_off();
  run_for(10min);
  expect_no_loss_with_the_large_zone();
}

// Sealed extents of 14 slots have to crowd it, and their blocks then keep out of its third slot.
TEST_F(OneLargeZone, IsNotNeededAfterRepairHasGivenItMoreSlots) {
  start_with({2, 2, 2, 2, 2, 1, 1, 6});
  leave_sessions();
  for (const int rack : {0, 2, 4}) {
    node(rack).power_off();
    run_for(5min);
  }
  EXPECT_EQ(status().troubles_size(), 0);
  EXPECT_THAT(alarms(), IsEmpty());
  expect_no_loss_with_the_large_zone();
}

TEST_F(OneLargeZone, IsNotNeededAfterADrainHasGivenItMoreSlots) {
  start_with({2, 2, 2, 2, 2, 1, 1, 6});
  leave_sessions();
  for (const int rack : {0, 2, 4}) steer([&](wire::Steer& s) { s.set_drain(node(rack).name()); });
  run_for(10min);
  for (const int rack : {0, 2, 4}) {
    EXPECT_EQ(fragment_bytes(node(rack)), 0);
    node(rack).power_off();
  }
  expect_no_loss_with_the_large_zone();
}

TEST_F(OneLargeZone, ADrainThatWouldLeaveBlocksDependingOnItWaitsForNewRacks) {
  start_with({2, 2, 2, 2, 2, 1, 1, 8});
  leave_sessions();
  const std::vector<int> drained{0, 2, 4, 6, 8};
  for (const int rack : drained) steer([&](wire::Steer& s) { s.set_drain(node(rack).name()); });
  run_for(2min);
  EXPECT_EQ(status().troubles_size(), 12);
  EXPECT_THAT(alarms(), IsEmpty());
  for (const int rack : drained) cluster().add_node(fmt::format("new-{}", rack), node(rack).zone());
  run_for(10min);
  for (const int rack : drained) {
    EXPECT_EQ(fragment_bytes(node(rack)), 0);
    node(rack).power_off();
  }
  expect_no_loss_with_the_large_zone();
}

TEST_F(OneLargeZone, ADrainThatWouldLeaveBlocksDependingOnItEndsWithGuestsIfNoRacksCome) {
  start_with({2, 2, 2, 2, 2, 1, 1, 8});
  leave_sessions();
  const std::vector<int> drained{0, 2, 4, 6, 8};
  for (const int rack : drained) steer([&](wire::Steer& s) { s.set_drain(node(rack).name()); });
  run_for(10min);
  EXPECT_THAT(alarms(), IsEmpty());
  for (const int rack : drained) {
    EXPECT_EQ(fragment_bytes(node(rack)), 0);
    node(rack).power_off();
  }
  expect_no_loss_with_the_large_zone();
}

// A zone may have three slots, so these count as ten racks, and the usual minimum is eleven.
TEST_F(OneLargeZone, IsNoObstacleToAToleranceOfFour) {
  Shape shape{.racks = 0};
  shape.server.founding.set_tolerance(4);
  start(shape);
  large_zone_ = "zone-7";
  for (int rack = 0; rack < 14; ++rack)
    cluster().add_node(fmt::format("rack-{}", rack), fmt::format("zone-{}", std::min(rack, 7)));
  run_for(30s);
  ASSERT_EQ(why_no_session(), "");
  leave_sessions();
  expect_no_loss_with_the_large_zone();
}

// The parameter is the number of small zones that are dead.
class DeadSmallZones : public OneLargeZone, public testing::WithParamInterface<int> {
 protected:
  void cut_their_power() {
    for (int rack = 0; rack < GetParam(); ++rack) node(rack).power_off();
  }
};
INSTANTIATE_TEST_SUITE_P(UpToTheTolerance, DeadSmallZones, testing::Values(1, 2, 3));

TEST_P(DeadSmallZones, DoNotKeepASessionFromOutgrowingItsExtent) {
  start_with({1, 1, 1, 1, 1, 1, 1, 7}, /*has_labels=*/true,
             {.extent_records = 8, .unrolled_extent_records = 16});
  ScriptedSession session = fill("s", 0, 0);
  steer([](wire::Steer& s) { s.set_paused(true); });  // The owner has to roll by itself.
  cut_their_power();
  for (int i = 0; i < 40; ++i) {
    written_["s"].push_back(std::to_string(i));
    ASSERT_EQ(session.append(written_["s"].back()).outcome(), "ok") << i;
  }
  expect_intact("s");
}

TEST_P(DeadSmallZones, LeaveTheFullToleranceOfRacksOnceRepaired) {
  start_with({1, 1, 1, 1, 1, 1, 1, 7});
  for (int i = 0; i < 12; ++i) leave(fmt::format("s{}", i), 2, 0);
  cut_their_power();
  node(3).power_off();
  node(3).power_on();
  run_for(10min);
  for (int rack = 4; rack < 7; ++rack) node(rack).power_off();
  for (const auto& [session, texts] : written_) expect_intact(session);
}

TEST_P(DeadSmallZones, DoNotHoldUpADrainInTheLargeOne) {
  start_with({1, 1, 1, 1, 1, 1, 1, 7});
  leave_sessions();
  cut_their_power();
  run_for(5min);
  const std::vector<Node*> nodes = holders("s0");
  Node& old = **std::ranges::find(nodes, large_zone_, &Node::zone);
  steer([&](wire::Steer& s) { s.set_drain(old.name()); });
  EXPECT_TRUE(within(6min, [&] { return !old.server().store().holding_from({}); }));
  const uint64_t rolls = count("repair.rolls");
  run_for(5min);
  EXPECT_EQ(count("repair.rolls"), rolls);
  if (GetParam() < 3) expect_no_loss_with_the_large_zone();
}

TEST_F(OneLargeZone, IsNotNeededAfterASmallOneHasBeenDrained) {
  start_with({1, 1, 1, 1, 1, 1, 1, 7});
  leave_sessions();
  steer([&](wire::Steer& s) { s.set_drain(node(0).name()); });
  ASSERT_TRUE(within(6min, [&] { return !node(0).server().store().holding_from({}); }));
  node(0).power_off();
  expect_no_loss_with_the_large_zone();
}

// The new extent has to crowd it, and repair has no time to spread what is written there.
TEST_F(OneLargeZone, IsNotNeededByWhatIsWrittenWhileTwoSmallOnesAreDead) {
  start_with({1, 1, 1, 1, 1, 1, 1, 7});
  std::vector<ScriptedSession> sessions;
  for (int i = 0; i < 12; ++i) sessions.push_back(fill(fmt::format("s{}", i), 0, 0));
  node(0).power_off();
  node(1).power_off();
  run_for(10min);
  steer([](wire::Steer& s) { s.set_paused(true); });
  for (int i = 0; i < 12; ++i) {
    const std::string name = fmt::format("s{}", i);
    EXPECT_FALSE(names(name, node(0)));
    ASSERT_TRUE(sessions[i].append(text_of(name)).ok());
    written_[name] = {text_of(name)};
  }
  expect_no_loss_with_the_large_zone();
}

// Four small zones have little memory. A fifth is down for a while, and the large one is lost long
// after its return. A write may be refused, but one that is acknowledged must last.
class SmallZonesFullAndDown : public testing::Test {
 protected:
  void SetUp() override {
    for (int rack = 0; rack < 14; ++rack) {
      s_.add_node(fmt::format("rack-{}", rack), fmt::format("zone-{}", std::min(rack, 7)));
    }
    s_.wait(30s);
    session_.emplace(s_.create("writer"));
  }
  std::string append(int blocks) {
    const std::string block(32 * kKiB, 'x');
    for (int i = 0; i < blocks; ++i) {
      if (auto outcome = session_->append(block).outcome(); outcome != "ok") return outcome;
      stored_.push_back(block);
    }
    return "ok";
  }
  Node& fifth() { return s_.nodes()[6]; }
  void expect_no_loss_after_its_return() {
    fifth().start();
    s_.wait(10min);
    for (int rack = 7; rack < 14; ++rack) s_.nodes()[rack].power_off();
    const auto opened = s_.open("reader");
    ASSERT_TRUE(opened.ok());
    EXPECT_TRUE((*opened).blocks() == stored_);
  }

  Scenario s_{{.racks = 0, .arena_bytes = 4 * kMiB, .small_nodes = 4}};
  std::optional<ScriptedSession> session_;
  Texts stored_;
};

TEST_F(SmallZonesFullAndDown, RacksThatAreFullDoNotExcuseACrowdedExtent) {
  ASSERT_EQ(append(50), "ok");
  fifth().crash();
  EXPECT_EQ(append(50), "full");  // The last of the small ones may have had room until now.
  expect_no_loss_after_its_return();
}

TEST_F(SmallZonesFullAndDown, WhatWentAroundThemIsSpreadAfterwards) {
  fifth().crash();
  append(50);
  expect_no_loss_after_its_return();
}

TEST_F(SmallZonesFullAndDown, WhatWentAroundThemIsSpreadEvenIfItHasFilledTheCluster) {
  fifth().crash();
  EXPECT_EQ(append(10000), "full");
  expect_no_loss_after_its_return();
}

TEST_F(SmallZonesFullAndDown, NoBlockNeedsTheLargeZoneIfTheOneThatIsDownNeverReturns) {
  fifth().crash();
  EXPECT_EQ(append(10000), "full");
  for (int rack = 7; rack < 14; ++rack) s_.nodes()[rack].power_off();
  const auto opened = s_.open("reader");
  ASSERT_TRUE(opened.ok());
  EXPECT_TRUE((*opened).blocks() == stored_);
}

// The search has chosen to crowd a zone by the time that the small nodes say that they are full,
// if those are a little slow.
TEST(SmallZonesFullAndDownWithSeveralWriters, FullRacksAreNotSwappedForThoseOfTheLargeZone) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Scenario s({.racks = 0, .arena_bytes = 16 * kMiB, .small_nodes = 4}, seed);
    for (int rack = 0; rack < 14; ++rack) {
      s.add_node(fmt::format("rack-{}", rack), fmt::format("zone-{}", std::min(rack, 7)));
    }
    s.wait(30s);
    std::vector<ScriptedSession> sessions;
    for (const char* name : {"a", "b", "c", "d"})
      sessions.push_back(*ScriptedSession::create(s.client(name), name));
    s.nodes()[6].crash();
    for (int i = 0; i < 4; ++i) s.nodes()[i].host().extra_delay = seed > 3 ? 5ms : 0ms;
    s.nodes()[5].power_off();
    s.nodes()[5].power_on();
    s.wait(15s);
    const std::string block(32 * kKiB, 'x');
    for (bool has_room = true; std::exchange(has_room, false);) {
      for (ScriptedSession& session : sessions) has_room |= session.append(block).ok();
    }
    s.wait(10s);
    for (int rack = 7; rack < 14; ++rack) s.nodes()[rack].power_off();
    for (const char* name : {"a", "b", "c", "d"})
      EXPECT_EQ(ScriptedSession::open(s.client("reader"), name).outcome(), "ok") << seed;
  }
}

// The labels pass through one large zone and seven of one rack. One node is down at each step.
TEST_F(OneLargeZone, MayBeSplitUpWhileASmallOneIsDead) {
  start_with({14});
  ScriptedSession session = fill("s", 1, 2);
  for (int rack = 0; rack < 14; ++rack) {
    if (rack == 6) node(0).power_off();
    node(rack).power_off();
    node(rack).flags().zone = fmt::format("new-{}", rack % 7);
    written_["s"].push_back(text_of(std::to_string(rack)));
    ASSERT_EQ(session.append(written_["s"].back()).outcome(), "ok") << rack;
    node(rack).power_on();
    run_for(3min);
    for (Node* holder : holders("s")) EXPECT_TRUE(rack < 6 || holder != &node(0)) << rack;
  }
  expect_intact("s");
}

// The session could not lose the zone in any case, so it takes the racks that there are.
TEST_F(OneLargeZone, SavesASessionWhoseOtherZonesFailOneByOne) {
  start_with({1, 1, 1, 1, 1, 1, 1, 7});
  leave("s", 1, 2);
  for (int rack = 0; rack < 5; ++rack) {
    node(rack).power_off();
    run_for(5min);
  }
  EXPECT_THAT(alarms(), Contains(HasSubstr("1 sessions have more in one zone")));
  for (int rack = 0; rack < 5; ++rack) node(rack).power_on();
  run_for(15min);
  EXPECT_THAT(alarms(), IsEmpty());
  expect_no_loss_with_the_large_zone();
}

TEST_F(OneLargeZone, TakesNoNewBlocksOfSessionsThatAreOlderThanItsLabel) {
  start_with({1, 1, 1, 1, 1, 1, 1, 7}, /*has_labels=*/false);
  leave("old", 1, 2);
  ScriptedSession empty = fill("empty", 0, 0);
  label({1, 1, 1, 1, 1, 1, 1, 7});
  EXPECT_THAT(alarms(), IsEmpty());
  ASSERT_TRUE(empty.append("new").ok());
  written_["empty"] = {"new"};
  expect_no_loss_with_the_large_zone();
}

TEST_F(OneLargeZone, IsNotNeededByBlocksThatAreOlderThanItsLabel) {
  start_with({14}, /*has_labels=*/false);
  leave_sessions();
  label({1, 1, 1, 1, 1, 1, 2, 6});
  EXPECT_THAT(alarms(), IsEmpty());
  expect_no_loss_with_the_large_zone();
}

// With a small zone down, two slots of each zone are too few for a block. But enough of them lie
// outside either large one.
TEST_F(OneLargeZone, IsNotNeededBesideATwinByBlocksThatAreOlderThanItsLabel) {
  start_with({14}, /*has_labels=*/false);
  leave_sessions();
  node(0).power_off();
  label({1, 1, 1, 1, 1, 4, 4}, /*next=*/1);
  run_for(5min);
  expect_no_loss_with_the_large_zone();
}

TEST_F(OneLargeZone, IsNotNeededByOlderBlocksAfterASmallOneHasBeenStoppedForAWhile) {
  start_with({14}, /*has_labels=*/false);
  leave_sessions();
  label({1, 1, 1, 1, 1, 1, 2, 6});
  node(0).crash();
  run_for(20s);
  for (int rack = 8; rack < 14; ++rack) node(rack).power_off();
  node(0).start();
  run_for(10s);
  expect_no_loss_with_the_large_zone();
}

// Only seven racks are outside it, and the blocks need eight fragments.
TEST_F(OneLargeZone, IsNotNeededByOlderBlocksIfTheOtherRacksAreFewerThanTheirCodeNeeds) {
  start_with({14}, /*has_labels=*/false);
  leave("s", 1, 2);
  label({1, 1, 1, 1, 1, 1, 1, 7});
  expect_no_loss_with_the_large_zone();
}

// The large zone has room all the time, which is of no use to new sessions. If it counted, nodes
// would evict only once a writer is waiting.
TEST_F(OneLargeZone, DoesNotKeepACacheFromEvicting) {
  start_with({1, 1, 1, 1, 1, 1, 1, 30});
  steer([](wire::Steer& s) { s.set_min_idle_ms(1000); });
  for (int i = 0; i < 60; ++i) {
    const Duration began = cluster().world().now();
    ScriptedSession session = fill(fmt::format("s{}", i), 0, 0, {.evictable = true});
    ASSERT_EQ(session.append(text_of("x", 32 * kKiB)).outcome(), "ok") << i;
    EXPECT_LT(cluster().world().now() - began, 100ms) << i;
    session.close();
    run_for(1s);
  }
}

}  // namespace
}  // namespace shardkeep::sim
