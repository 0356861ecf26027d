#include "core/placement/placement.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "core/placement/code.h"
#include "core/placement/room.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

std::string describe(uint32_t tolerance, int racks) {
  wire::ClusterSettings settings;
  settings.set_tolerance(tolerance);
  const auto code = code_for(settings, racks);
  return code ? fmt::format("{}+{}/{}", code->k(), code->critical_parity(), code->bulk_parity())
              : "none";
}

TEST(Code, FewerRacksMakeItFatterNeverWeaker) {
  EXPECT_EQ(describe(0, 200), "8+4/2");
  EXPECT_EQ(describe(0, 13), "7+4/2");
  EXPECT_EQ(describe(0, 9), "3+4/2");
  EXPECT_EQ(describe(0, 8), "none");
}

TEST(Code, ALowerToleranceFitsThreeOrFiveMachines) {
  EXPECT_EQ(describe(2, 5), "1+3/2");  // Three headers of a bulk record outlive two racks.
  EXPECT_EQ(describe(2, 4), "none");
  EXPECT_EQ(describe(1, 3), "1+2/1");
}

TEST(Code, AnExtraSlotIsTakenOnlyFromRacksThatRepairCanDoWithout) {
  EXPECT_EQ(width_of(*code_for({}, 18)), 14);
  EXPECT_EQ(width_of(*code_for({}, 19)), 15);
  EXPECT_EQ(width_of(*code_for({}, 200)), 15);
  wire::ClusterSettings widest;
  widest.set_max_k(kMaxNewSlots - 2 * kDefaultTolerance);
  EXPECT_EQ(width_of(*code_for(widest, 200)), kMaxNewSlots);
}

TEST(Code, IsNarrowedUntilEightZonesCanHoldItAndNoFurther) {
  const auto width_in = [](const std::vector<int>& zones) {
    return width_of(*code_for_zones({}, zones));
  };
  EXPECT_EQ(width_in({7, 1, 1, 1, 1, 1, 1, 1}), 9);
  EXPECT_EQ(width_in({9, 9, 9, 9, 1, 1, 1, 1}), 12);
  EXPECT_EQ(width_in({3, 3, 3, 3, 3, 3, 3, 3}), 15);
  EXPECT_EQ(width_in({7, 7, 7}), 15);  // No code would outlast one of these.
  // Writes go on while a zone is down, unless they would crowd another.
  EXPECT_EQ(width_in({7, 2, 1, 1, 1, 1, 1, 0}), 9);
  EXPECT_EQ(width_in({7, 1, 1, 1, 1, 1, 1, 0}), 8);
  EXPECT_FALSE(code_for_zones({}, std::vector{7, 1, 1, 1, 1, 1, 0, 0}));
  EXPECT_FALSE(code_for_zones({}, std::vector{2, 1, 1, 1, 1, 1, 1, 0}));  // Too few in any case.
}

TEST(Code, SettingsThatBreakThePromiseOrTheWidthAreInvalid) {
  wire::ClusterSettings settings;
  settings.set_max_k(12);
  settings.set_critical_parity(3);
  EXPECT_EQ(code_for(settings, 200)->k(), 12);
  settings.set_critical_parity(2);
  EXPECT_FALSE(validate(settings));
  settings.set_critical_parity(0);
  settings.set_max_k(27);
  EXPECT_FALSE(validate(settings));
}

TEST(Room, IsWhatTheRacksCanTakeTogether) {
  const auto room_in = [](int racks, uint64_t free_bytes, int larger_racks = 0) {
    std::vector<uint64_t> free_by_rack(racks, free_bytes);
    free_by_rack.insert(free_by_rack.end(), larger_racks, 1000 * free_bytes);
    return estimate_room({}, free_by_rack);
  };
  EXPECT_NEAR(room_in(200, 1500).bulk_bytes, 240'000, 2400);
  EXPECT_NEAR(room_in(200, 1500).critical_bytes, 200'000, 2000);
  EXPECT_NEAR(room_in(9, 1000).bulk_bytes, 5400, 100);  // The code is 3+2.
  EXPECT_EQ(room_in(8, 1000).bulk_bytes, 0);
  EXPECT_LT(room_in(19, 1000, 1).bulk_bytes, 20'000);  // A block has one fragment in a rack.
  EXPECT_EQ(room_in(20, 0).bulk_bytes, 0);
}

struct Placement : testing::Test {
  void build(
      int racks, int racks_per_zone = 0,
      const std::function<int(int)>& nodes_in = [](int) { return 2; }) {
    std::deque<wire::Member> members;
    std::vector<const wire::Member*> pointers;
    for (int rack = 0; rack < racks; ++rack) {
      for (int i = 0; i < nodes_in(rack); ++i) {
        wire::Member& member = members.emplace_back();
        member.set_node(members.size());
        member.set_rack(fmt::format("{:03}", rack));
        if (racks_per_zone != 0) member.set_zone(std::to_string(rack / racks_per_zone));
        member.set_capacity_bytes(kMiB);
        pointers.push_back(&member);
      }
    }
    topology.emplace(pointers);
    rack_fitness.assign(racks, Fitness::kGood);
    code = *code_for({}, racks);
  }

  wire::Manifest new_session() {
    wire::Manifest manifest;
    manifest.set_id(random.next());
    return manifest;
  }

  std::vector<size_t> roll(wire::Manifest& manifest) {
    const auto racks = choose_racks(*topology, rack_fitness, manifest, code);
    wire::Extent& extent = *manifest.add_extents();
    *extent.mutable_code() = code;
    for (const size_t rack : racks) {
      wire::Holder& holder = *extent.add_slots()->mutable_holder();
      holder.set_rack(topology->racks()[rack].name);
      holder.set_node(raw(topology->racks()[rack].nodes[0].id));
    }
    return racks;
  }

  std::vector<size_t> first_racks() {
    wire::Manifest manifest = new_session();
    return roll(manifest);
  }

  // The rack to which repair would move a slot of the first extent. Racks have two nodes.
  std::optional<size_t> repair(const wire::Manifest& manifest, int slot) {
    const auto of_rack = [&](const Rack&, NodeId node) {
      return rack_fitness[(raw(node) - 1) / 2];
    };
    const auto nodes =
        choose_replacement(*topology, of_rack, manifest, manifest.extents(0), slot, 1);
    if (nodes.empty()) return std::nullopt;
    EXPECT_NE(raw(nodes[0]), manifest.extents(0).slots(slot).holder().node());
    return (raw(nodes[0]) - 1) / 2;
  }

  int most_in_one_zone(const std::vector<size_t>& racks) {
    std::map<size_t, int> counts;
    int most = 0;
    for (const size_t rack : racks) most = std::max(most, ++counts[topology->racks()[rack].zone]);
    return most;
  }

  Random random{1};
  wire::Code code;
  std::optional<Topology> topology;
  std::vector<Fitness> rack_fitness;
};

TEST_F(Placement, TheFullestRacksGiveWayToMuchEmptierOnesWithinTheLimitOfAZone) {
  build(40, 5);
  const std::vector<size_t> usual = choose_racks(*topology, rack_fitness, new_session(), code, 25);
  std::vector<std::optional<double>> free_share(40, 0.5);
  std::vector<size_t> racks = usual;
  free_share[usual[3]] = 0.3;
  favour_emptier_racks(*topology, code, free_share, racks);
  EXPECT_EQ(racks, usual);

  for (int slot = 0; slot < 15; ++slot) free_share[usual[slot]] = 0.1;
  favour_emptier_racks(*topology, code, free_share, racks);
  std::map<size_t, int> in_zone;
  for (int slot = 0; slot < 15; ++slot) {
    EXPECT_EQ(free_share[racks[slot]], slot < 12 ? 0.5 : 0.1) << slot;
    EXPECT_LE(++in_zone[topology->racks()[racks[slot]].zone], 2);
  }
}

TEST_F(Placement, ASlotKeepsItsRackAndALostRackIsReplacedForGood) {
  build(200);
  wire::Manifest manifest = new_session();
  std::vector<size_t> racks = roll(manifest);
  EXPECT_EQ(std::set(racks.begin(), racks.end()).size(), 15);
  EXPECT_EQ(roll(manifest), racks);

  const size_t lost = racks[4];
  rack_fitness[lost] = Fitness::kOut;
  const std::vector<size_t> after = roll(manifest);
  EXPECT_NE(after[4], lost);
  racks[4] = after[4];
  EXPECT_EQ(after, racks);
  rack_fitness[lost] = Fitness::kGood;
  EXPECT_EQ(roll(manifest), racks);
}

TEST_F(Placement, RepairAndARollChooseTheSameReplacementWithoutTalking) {
  build(200);
  for (int slot = 0; slot < 15; ++slot) {
    wire::Manifest manifest = new_session();
    rack_fitness[roll(manifest)[slot]] = Fitness::kOut;
    const auto repaired = repair(manifest, slot);
    EXPECT_EQ(repaired, roll(manifest)[slot]);
  }
}

TEST_F(Placement, RepairFollowsWhatARollChoseUnderOtherCircumstances) {
  build(200);
  wire::Manifest manifest = new_session();
  const auto racks = roll(manifest);
  rack_fitness[racks[2]] = rack_fitness[racks[9]] = Fitness::kOut;
  const size_t first_choice = *repair(manifest, 2);
  rack_fitness[first_choice] = Fitness::kPoor;
  const auto rolled = roll(manifest);
  rack_fitness[first_choice] = Fitness::kGood;
  EXPECT_EQ(repair(manifest, 9), rolled[9]);
  EXPECT_EQ(repair(manifest, 2), rolled[2]);
}

TEST_F(Placement, RepairStaysInTheRackIfItCanAndNeverSharesOne) {
  build(15);
  wire::Manifest manifest = new_session();
  const auto racks = roll(manifest);
  EXPECT_EQ(repair(manifest, 0), racks[0]);
  rack_fitness[racks[0]] = rack_fitness[racks[1]] = Fitness::kOut;
  const size_t spare = *repair(manifest, 0);
  manifest.mutable_extents(0)->mutable_slots(0)->mutable_incoming()->set_rack(
      topology->racks()[spare].name);
  rack_fitness[racks[0]] = Fitness::kGood;  // Back, but its slot is still there.
  EXPECT_EQ(repair(manifest, 1), std::nullopt);
}

TEST_F(Placement, APoorRackIsUsedOnlyWhenNeededAndThenKeepsItsSlot) {
  build(15);
  wire::Manifest manifest = new_session();
  const auto racks = roll(manifest);
  rack_fitness[racks[1]] = Fitness::kOut;
  rack_fitness[racks[8]] = Fitness::kPoor;
  EXPECT_EQ(roll(manifest)[8], racks[8]);
  rack_fitness[racks[1]] = Fitness::kGood;
  EXPECT_EQ(std::ranges::count(roll(manifest), racks[8]), 0);
}

TEST_F(Placement, NoZoneHoldsMoreThanBulkParityWherePossible) {
  build(24, 3);
  for (int i = 0; i < 200; ++i) {
    wire::Manifest manifest = new_session();
    const auto racks = roll(manifest);
    EXPECT_EQ(most_in_one_zone(racks), 2);
    rack_fitness[racks[i % 15]] = Fitness::kOut;
    EXPECT_EQ(most_in_one_zone(roll(manifest)), 2);
    rack_fitness[racks[i % 15]] = Fitness::kGood;
  }
}

// Seven zones have room for 14 slots. The fifteenth is the last to get a fragment.
TEST_F(Placement, OnceAZoneIsLostOnlyTheExtraSlotCrowdsAnother) {
  for (int i = 0; i < 200; ++i) {
    build(24, 3);
    wire::Manifest repaired = new_session();
    std::vector<size_t> racks = roll(repaired);
    wire::Manifest rolled = repaired;
    std::fill_n(rack_fitness.begin() + i % 8 * 3, 3, Fitness::kOut);
    for (int slot = 0; slot < 15; ++slot) {
      if (rack_fitness[racks[slot]] != Fitness::kOut) continue;
      racks[slot] = *repair(repaired, slot);
      repaired.mutable_extents(0)->mutable_slots(slot)->mutable_incoming()->set_rack(
          topology->racks()[racks[slot]].name);
    }
    const std::vector<size_t> after_roll = roll(rolled);
    ASSERT_EQ(most_in_one_zone({racks.begin(), racks.begin() + 14}), 2);
    ASSERT_EQ(most_in_one_zone({after_roll.begin(), after_roll.begin() + 14}), 2);
    ASSERT_EQ(roll(rolled), after_roll);
  }
}

TEST_F(Placement, ExtentsOfTwoWidthsShareTheirRacks) {
  build(19);
  wire::Manifest manifest = new_session();
  const auto wide = roll(manifest);
  code = *code_for({}, 18);
  EXPECT_EQ(roll(manifest), std::vector(wide.begin(), wide.end() - 1));
  code = *code_for({}, 19);
  EXPECT_EQ(roll(manifest), wide);
}

TEST_F(Placement, NoZoneGetsASecondSlotWhileAnotherHasNone) {
  build(24, 3);
  for (int i = 0; i < 200; ++i) {
    std::vector<size_t> racks = first_racks();
    racks.resize(8);
    EXPECT_EQ(most_in_one_zone(racks), 1);
  }
}

TEST_F(Placement, TooFewZonesAreFilledEvenlyAndTheSetStaysPut) {
  build(30, 10);
  for (int i = 0; i < 200; ++i) {
    wire::Manifest manifest = new_session();
    const auto racks = roll(manifest);
    EXPECT_EQ(most_in_one_zone(racks), 5);
    EXPECT_EQ(roll(manifest), racks);
  }
}

TEST_F(Placement, RacksAreLoadedInProportionToTheirMemory) {
  build(60, 0, [](int rack) { return rack < 30 ? 10 : 20; });
  double in_small = 0;
  double in_large = 0;
  for (int i = 0; i < 5000; ++i) {
    for (const size_t rack : first_racks()) ++(rack < 30 ? in_small : in_large);
  }
  EXPECT_NEAR(in_large / in_small, 2, 0.06);
}

// The figures of journal/decisions/repair/placement.md: sessions of 2,250 blocks in 9 extents, and
// 3 racks lost.
TEST_F(Placement, OneRackSetPerSessionConfinesTheDamageBeyondTolerance) {
  build(200);
  constexpr int kSessions = 60000;
  constexpr int kEvents = 60;
  // How many of the events hit all three of their racks among an extent's ten bulk slots.
  const auto hits = [](const std::vector<size_t>& racks, std::set<size_t>& events) {
    std::map<size_t, int> by_event;
    for (int slot = 0; slot < 10; ++slot) {
      if (racks[slot] / 3 < kEvents && ++by_event[racks[slot] / 3] == 3)
        events.insert(racks[slot] / 3);
    }
  };
  const auto damaged_per_event = [&](int sessions, int sets_per_session) {
    size_t damaged = 0;
    for (int session = 0; session < sessions; ++session) {
      std::set<size_t> events;
      for (int i = 0; i < sets_per_session; ++i) {
        hits(choose_racks(*topology, rack_fitness, new_session(), code), events);
      }
      damaged += events.size();
    }
    return static_cast<double>(damaged) / kEvents * kSessions / sessions;
  };
  const double one_set = damaged_per_event(kSessions, 1);
  const double per_extent = damaged_per_event(kSessions / 9, 9);
  const double per_block = damaged_per_event(27, 2250);
  RecordProperty("damaged", fmt::format("{:.1f} {:.0f} {:.0f}", one_set, per_extent, per_block));
  EXPECT_LT(one_set, 10);
  EXPECT_GT(per_block, 1000 * one_set);
}

}  // namespace
}  // namespace shardkeep
