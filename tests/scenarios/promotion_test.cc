// Blocks that a truncation brings back into the critical window at a time when they cannot be read.
#include "tests/scenarios/hidden_headers.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

std::vector<bool> classes_of(const ScriptedSession& session) {
  const Table& table = session.handle().log().table();
  std::vector<bool> is_critical;
  for (uint32_t i = 0; i < table.size(); ++i) is_critical.push_back(table.info(i).critical);
  return is_critical;
}

class LatePromotion : public testing::Test {
 protected:
  void SetUp() override {
    for (int i = 0; i < 6; ++i) ASSERT_TRUE(a.append("a" + std::to_string(i)).ok());
    s.wait(1min);
    outage = s.network().isolate(s.slots(0, 3));
    ASSERT_TRUE(a.truncate(3).ok());
    ASSERT_THAT(classes_of(a), ElementsAre(false, false, false));
  }

  Scenario s;
  ScriptedSession a = s.create("a", {.critical_last = 2});
  GatePtr outage;
};

TEST_F(LatePromotion, IsDoneByTheOwnerOnceTheHoldersAreBack) {
  s.wait(5min);
  outage.reset();
  s.wait(1min);
  EXPECT_THAT(classes_of(a), ElementsAre(false, true, true));
  EXPECT_THAT(a.blocks(), ElementsAre("a0", "a1", "a2"));
}

TEST_F(LatePromotion, IsDoneByTheNextOwner) {
  a.close();
  outage.reset();
  s.wait(1min);
  const ScriptedSession b = *s.resume("b");
  s.wait(1s);
  EXPECT_THAT(classes_of(b), ElementsAre(false, true, true));
}

TEST_F(LatePromotion, IsDoneByAnOwnerThatResumedDuringTheOutage) {
  const ScriptedSession b = *s.resume("b");
  s.wait(5min);
  outage.reset();
  s.wait(1min);
  EXPECT_THAT(classes_of(b), ElementsAre(false, true, true));
}

TEST_F(LatePromotion, SparesBlocksThatWereDemotedOrHaveLeftTheWindowMeanwhile) {
  ASSERT_TRUE(a.demote(2).ok());
  ASSERT_TRUE(a.append("a3").ok());
  outage.reset();
  s.wait(1min);
  EXPECT_THAT(classes_of(a), ElementsAre(false, false, false, true));
}

TEST_F(LatePromotion, BetweenACriticalAndABulkStreamLeavesNoBlockOut) {
  std::vector<uint32_t> indexes;
  const auto drain = [&](StreamId stream) {
    while (true) {
      const Future<std::optional<Block>> next(s.world());
      a.handle().next(stream, kScriptTimeout, next.callback());
      if (!*next) return;
      indexes.push_back((*next)->info.index);
    }
  };
  const StreamId critical = a.handle().open_stream(Blocks::kCritical, {});
  outage.reset();
  drain(critical);
  s.wait(1min);
  drain(a.handle().open_stream(Blocks::kBulk, {}));
  EXPECT_THAT(indexes, ElementsAre(1, 2, 0));
}

// The blocks are in a sealed extent, whose headers the new owner does not get at first.
class WindowBehindAGap : public testing::Test {
 protected:
  void SetUp() override {
    for (int i = 0; i < 4; ++i) ASSERT_TRUE(a.append("a" + std::to_string(i)).ok());
    ASSERT_TRUE(s.until_rolled_to(1));
    s.wait(1min);
  }

  void expect_a_promotion_after_the_outage(const ScriptedSession& b) {
    s.wait(5min);
    ASSERT_FALSE(b.handle().log().certain_version(1));
    unlisted.reset();
    s.wait(1min);
    ASSERT_TRUE(b.handle().log().certain_version(1));
    EXPECT_THAT(classes_of(b), ElementsAre(false, true));
  }

  Scenario s{with_extents_of(4)};
  ScriptedSession a = s.create("a", {.critical_last = 1});
  GatePtr unlisted = hide_headers(s, "b");
};

TEST_F(WindowBehindAGap, IsPromotedByTheOwnerThatTruncatedMeanwhile) {
  ScriptedSession b = *s.resume("b");
  ASSERT_TRUE(b.truncate(2).ok());
  expect_a_promotion_after_the_outage(b);
}

TEST_F(WindowBehindAGap, IsPromotedByAnOwnerThatResumedAfterTheTruncation) {
  {
    const GatePtr unlisted_too = hide_headers(s, "c");
    ScriptedSession c = *s.resume("c");
    ASSERT_TRUE(c.truncate(2).ok());
    c.close();
  }
  expect_a_promotion_after_the_outage(*s.resume("b"));
}

TEST(Demotion, OutsideTheWindowDoesNotStopALatePromotion) {
  Scenario s;
  ScriptedSession a = s.create("a", {.critical_last = 1});
  ASSERT_TRUE(a.append("a0", kCritical).ok() && a.append("a1").ok() && a.demote(0).ok());
  s.wait(1min);
  GatePtr outage = s.network().isolate(s.slots(0, 5));
  ASSERT_TRUE(a.truncate(1).ok());
  ASSERT_THAT(classes_of(a), ElementsAre(false));
  outage.reset();
  s.wait(1min);
  EXPECT_THAT(classes_of(a), ElementsAre(true));
}

TEST(Demotion, InsideTheWindowIsForgottenForGoodOnceTheBlockHasLeftIt) {
  Scenario s({.limits = {.extent_records = 8, .sparse_extents = 0, .dead_record_slack = 0}});
  ScriptedSession a = s.create("a", {.critical_last = 1});
  ASSERT_TRUE(a.append("a0").ok() && a.demote(0).ok() && a.append("a1").ok());
  for (int i = 0; i < 40; ++i) {
    ASSERT_TRUE(a.write(1, "again").ok());
    s.wait(1s);
  }
  ASSERT_GT(s.manifest(kName)->extents(0).position(), 0);
  ScriptedSession b = *s.resume("b");
  s.wait(1min);
  const ExtentId extent = b.handle().log().table().version(0)->extent;
  std::vector<Host*> out;
  for (int slot = 0; slot < 3; ++slot) {
    const wire::Holder& holder =
        find_extent(b.handle().log().manifest(), extent)->slots(slot).holder();
    out.push_back(&s.find_node(NodeId{holder.node()})->host());
  }
  GatePtr outage = s.network().isolate(out);
  ASSERT_TRUE(b.truncate(1).ok());
  ASSERT_THAT(classes_of(b), ElementsAre(false));
  outage.reset();
  s.wait(1min);
  EXPECT_THAT(classes_of(b), ElementsAre(true));
}

// The truncation frees too little for block 0, which is back in the window.
class PromotionInAFullCluster : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.append(std::string(100'000, 'x')).ok() && a.append("a1").ok());
    s.wait(1min);
    ScriptedSession filler = *ScriptedSession::create(s.client("f"), "filler");
    while (filler.append(std::string(20'000, 'x')).ok()) continue;
    ASSERT_TRUE(a.truncate(1).ok());
    ASSERT_THAT(classes_of(a), ElementsAre(false));
  }

  Scenario s{Shape{.racks = 14, .arena_bytes = 128 * kKiB}};
  ScriptedSession a = s.create("a", {.critical_last = 1});
};

TEST_F(PromotionInAFullCluster, HoldsUpNoTruncationWhileEtcdIsDown) {
  s.stop_etcd();
  s.wait(30s);
  EXPECT_EQ(a.truncate(0).outcome(), "ok");
}

TEST_F(PromotionInAFullCluster, IsMadeUpForByTheStewardIfTheOwnerHasGone) {
  a.close();
  s.wait(1min);
  ASSERT_TRUE(ScriptedSession::remove(s.client("f"), "filler").ok());
  s.wait(10min);
  const std::vector<Node*> holders = holders_of(s, s.manifest(kName)->extents(0));
  for (int slot = 0; slot < 4; ++slot) holders[slot]->power_off();
  EXPECT_EQ((*s.open("reader")).read(0).outcome(), "ok");
}

// A new ballot would count as a use, and keep the session from expiring or being evicted.
TEST_F(PromotionInAFullCluster, LeavesTheSessionIdleUntilThereIsRoom) {
  s.wait(10s);
  const uint64_t ballot = a.handle().log().mark().ballot();
  s.wait(3min);
  EXPECT_EQ(a.handle().log().mark().ballot(), ballot);

  ASSERT_TRUE(ScriptedSession::remove(s.client("f"), "filler").ok());
  s.wait(45s);
  EXPECT_THAT(classes_of(a), ElementsAre(true));
}

TEST(Demotion, InsideTheWindowOutlastsCompactionAndResumes) {
  Scenario s({.limits = {.extent_records = 8, .sparse_extents = 0, .dead_record_slack = 0}});
  ScriptedSession a = s.create("a", {.critical_last = 2});
  ASSERT_TRUE(a.append("a0").ok());
  ASSERT_TRUE(a.append("a1").ok());
  ASSERT_TRUE(a.demote(0).ok());
  for (int i = 0; i < 40; ++i) {
    ASSERT_TRUE(a.write(1, "again").ok());
    s.wait(1s);
  }
  ASSERT_GT(s.manifest(kName)->extents(0).position(), 0);
  const ScriptedSession b = *s.resume("b");
  s.wait(1min);
  EXPECT_THAT(classes_of(b), ElementsAre(false, true));
}

}  // namespace
}  // namespace shardkeep::sim
