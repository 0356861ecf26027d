// Truncations, rolls and compaction on nodes that have no room.
#include "core/store/format.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

TEST(FullNodes, AFullClusterCanBeTruncatedUnderAWindow) {
  Scenario s(Shape{.racks = 14, .arena_bytes = 64 * kKiB});
  ScriptedSession a = s.create("a", {.critical_last = 1});
  const std::string block(40'000, 'x');
  while (a.append(block).ok()) continue;
  ASSERT_EQ(a.append(block).outcome(), "full");

  EXPECT_EQ(a.truncate(2).outcome(), "ok");
  s.wait(5s);
  EXPECT_EQ(a.append(block).outcome(), "ok");
}

TEST(FullNodes, SlotsThatRefusedALargeBlockAreStillOfferedASmallOne) {
  Scenario s(Shape{.racks = 9, .arena_bytes = 64 * kKiB});  // Too few for a roll around four.
  ScriptedSession a = s.create("a");
  const std::string large(15'000, 'x');
  GatePtr in_one_extent = s.hold(requests(Request::kPrepare));
  while (a.append(large).ok()) continue;
  GatePtr stay_full = s.hold(requests(Request::kRelease) & to(s.slots(0, 4)));
  ASSERT_TRUE(a.truncate(1).ok());
  s.wait(1s);

  const uint64_t refusals = s.world().count("holder.full");
  ASSERT_EQ(a.append(large).outcome(), "ok");
  ASSERT_EQ(s.world().count("holder.full"), refusals + 4);
  EXPECT_EQ(a.append("needs six slots", kCritical).outcome(), "ok");
}

// Until not even a small block fits.
void fill_up(ScriptedSession owner) {
  for (const size_t size : {40'000, 4'000}) {
    while (owner.append(std::string(size, 'x')).ok()) continue;
  }
}

TEST(FullNodes, AFullClusterCanBeTruncatedAfterItRefusedDemotionsAndEmptyBlocks) {
  Scenario s(Shape{.racks = 14, .arena_bytes = 64 * kKiB});
  ScriptedSession a = s.create("a");
  uint32_t blocks = 0;
  while (a.append(std::string(800, 'x'), kCritical).ok()) ++blocks;
  uint32_t demoted = 0;
  while (demoted < blocks && a.demote(demoted).ok()) ++demoted;
  std::string outcome = "ok";
  while (outcome == "ok") outcome = a.append("").outcome();
  EXPECT_EQ(outcome, "full");

  ScriptedSession b = *s.resume("b");
  EXPECT_EQ(b.truncate(0).outcome(), "ok");
  s.wait(1min);
  EXPECT_EQ(b.append(std::string(800, 'x')).outcome(), "ok");
}

TEST(FullNodes, TheClosedMarksOfManyRollsDoNotUseUpAFullNodesRoomForVotes) {
  Scenario s(Shape{.racks = 9, .arena_bytes = 64 * kKiB});
  constexpr int kSessions = 30;
  std::vector<ScriptedSession> owners;
  for (int i = 0; i < kSessions; ++i) {
    owners.push_back(*ScriptedSession::create(s.client("a"), "s" + std::to_string(i)));
    ASSERT_TRUE(owners.back().append("first").ok());
  }
  ScriptedSession filler = s.create("f", {.critical_first = 1000});
  fill_up(filler);
  while (filler.append(std::string(200, 'x')).ok()) continue;

  // Every session has to roll.
  s.nodes()[0].power_off();
  s.nodes()[0].power_on();
  s.wait(5min);
  for (int i = 0; i < kSessions; ++i) {
    const std::string name = "s" + std::to_string(i);
    EXPECT_EQ(open_extent(*s.manifest(name)).position(), 1) << name;
    EXPECT_EQ(ScriptedSession::resume(s.client("b"), name).outcome(), "ok") << name;
  }
  int successors = 0;
  for (Node& node : s.nodes()) {
    scan_entries(node.memory(), [&](auto, const wire::StoredEntry& entry) {
      successors += entry.holding().vote().mark().has_successor() ? 1 : 0;
    });
  }
  EXPECT_LT(successors, 4 * kSessions) << "of eight for each session";
}

TEST(FullNodes, ARollThatWasLeftHalfDoneStopsNothingOnAFullCluster) {
  Scenario s(Shape{.racks = 9, .arena_bytes = 64 * kKiB});
  ScriptedSession a = s.create("a", {.critical_first = 1000});
  ASSERT_TRUE(a.append("a0").ok());
  for (int i = 0; i < 10; ++i) {
    const Result<ScriptedSession> filler =
        ScriptedSession::create(s.client("f"), std::to_string(i)).wait();
    if (filler) fill_up(*filler);
  }
  ASSERT_EQ(ScriptedSession::create(s.client("f"), "one more").outcome(), "full");

  // The steward rolls because a slot has lost its vote, and gets as far as closing the extent.
  GatePtr sealing = s.hold(requests(Request::kSeal));
  restart_empty(*s.holders().back());
  ASSERT_TRUE(s.world().run_until([&] {
    return std::ranges::any_of(sealing->held(), [](const auto& packet) {
      return packet->request->seal().session() == kName;
    });
  }));
  EXPECT_THAT(a.blocks(), ElementsAre("a0"));
  EXPECT_EQ(a.truncate(0).outcome(), "ok");
}

TEST(FullNodes, CompactionThatFindsNoRoomWaitsForTheNextWrite) {
  Scenario s(Shape{
      .racks = 14, .arena_bytes = 64 * kKiB, .limits = {.extent_records = 8, .sparse_extents = 0}});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append(std::string(300'000, 'x'), kCritical).ok());  // There is no room for two.
  for (int i = 0; i < 7; ++i) ASSERT_TRUE(a.truncate(1).ok());
  s.wait(10s);
  const uint64_t passes = s.world().count("compaction.extents_emptied");
  ASSERT_GT(passes, 0);

  // Any roll makes the compactor run again. In the seed that found this, the rolls were its own.
  restart_without_witness(*s.holders()[0]);
  s.wait(10s);
  EXPECT_TRUE(a.read(0).ok());
  s.wait(10s);
  EXPECT_EQ(s.world().count("compaction.extents_emptied"), passes);
}

}  // namespace
}  // namespace shardkeep::sim
