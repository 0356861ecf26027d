// Blocks that a truncation brings into the critical window during an outage, and that stayed bulk.
#include "core/repair/scan/block_table.h"
#include "tests/scenarios/hidden_headers.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

class WindowWithoutAnOwner : public testing::Test {
 protected:
  void SetUp() override {
    ScriptedSession a = s.create("a", {.critical_last = 2});
    for (int i = 0; i < 6; ++i) ASSERT_TRUE(a.append("a" + std::to_string(i)).ok());
    s.wait(1min);
    const GatePtr outage = s.network().isolate(s.slots(0, 3));
    ASSERT_TRUE(a.truncate(3).ok());
    a.close();
  }

  bool is_the_last_block_critical_later() {
    s.wait(10min);
    ScriptedSession reader = *s.open("reader");
    EXPECT_THAT(reader.blocks(), ElementsAre("a0", "a1", "a2"));
    return reader.handle().log().table().info(2).critical;
  }

  Scenario s;
};

TEST_F(WindowWithoutAnOwner, BecomesCriticalOnceItsHoldersAreBack) {
  EXPECT_TRUE(is_the_last_block_critical_later());
}

TEST_F(WindowWithoutAnOwner, SurvivesThreeRacksOnceItsHoldersAreBack) {
  s.wait(10min);
  const Log& log = (*s.open("before")).handle().log();
  const wire::Extent extent = *find_extent(log.manifest(), log.table().version(2)->extent);
  for (int slot = 3; slot < 6; ++slot) {
    s.find_node(NodeId{extent.slots(slot).holder().node()})->power_off();
  }
  EXPECT_THAT((*s.open("reader")).blocks(), ElementsAre("<lost_for_now>", "a1", "a2"));
}

TEST_F(WindowWithoutAnOwner, IsNotCalledCriticalBeforeItHasTheFragments) {
  const GatePtr no_repair = s.hold(requests(Request::kGet) & ~from(s.client("reader").host()));
  EXPECT_FALSE(is_the_last_block_critical_later());
}

TEST_F(WindowWithoutAnOwner, IsCalledBulkAgainOnceAnOwnerHasDemotedIt) {
  s.wait(10min);
  ScriptedSession reader = *s.open("reader");
  s.wait(1s);
  ASSERT_TRUE(reader.handle().log().table().info(2).critical);
  ASSERT_TRUE((*s.resume("b")).demote(2).ok());
  ASSERT_TRUE(reader.read(0).ok());
  EXPECT_FALSE(reader.handle().log().table().info(2).critical);
}

TEST_F(WindowWithoutAnOwner, ControlDoesSoAfterAResume) {
  ASSERT_TRUE(s.resume("b").ok());
  EXPECT_TRUE(is_the_last_block_critical_later());
}

// The block is demoted inside the window, leaves it, and is brought back by a truncation.
bool is_critical_again(bool during_an_outage) {
  Scenario s;
  ScriptedSession a = s.create("a", {.critical_last = 1});
  EXPECT_TRUE(a.append("a0").ok() && a.demote(0).ok() && a.append("a1").ok());
  s.wait(1min);
  GatePtr outage = during_an_outage ? s.network().isolate(s.slots(0, 5)) : nullptr;
  EXPECT_TRUE(a.truncate(1).ok());
  outage.reset();
  s.wait(10min);
  return a.handle().log().table().info(0).critical;
}

TEST(DemotedInTheWindow, IsCriticalAgainAfterATruncationDuringAnOutage) {
  EXPECT_TRUE(is_critical_again(true));
}

TEST(DemotedInTheWindow, ControlIsSoWithoutTheOutage) { EXPECT_TRUE(is_critical_again(false)); }

// The same, but the block is lost together with its header from before it leaves the window until
// after it has come back. The owner cannot end the demotion then, since the block might be pinned.
bool is_critical_after_a_gap(bool is_demoted) {
  constexpr uint32_t kWindow = 40;
  Shape shape{.racks = 3, .nodes_per_rack = 4, .limits = {.extent_records = 2}};
  shape.server.founding.set_tolerance(1);
  Scenario s(shape);
  ScriptedSession a = s.create("a", {.critical_last = kWindow});
  const std::vector<Node*> first = s.holders();
  EXPECT_TRUE(a.append("a0").ok());
  EXPECT_TRUE(!is_demoted || a.demote(0).ok());
  const auto uses_the_first = [&] {
    const std::vector<Node*> open = s.holders();
    return std::ranges::find_first_of(open, first) != open.end();
  };
  uint32_t blocks = 1;
  for (; blocks < kWindow && uses_the_first(); ++blocks, s.wait(10ms))
    EXPECT_TRUE(a.append("more").ok());
  a.close();
  for (Node* node : first) node->crash();
  s.wait(1min);
  ScriptedSession b = *s.resume("b");
  for (; blocks <= kWindow; ++blocks) EXPECT_TRUE(b.append("more").ok());
  EXPECT_TRUE(b.truncate(kWindow).ok());
  for (Node* node : first) node->start();
  s.wait(10min);
  EXPECT_EQ(b.read(0).outcome(), "ok");
  return b.handle().log().table().info(0).critical;
}

TEST(DemotedInTheWindow, IsCriticalAgainIfItLeftAndCameBackBehindAGap) {
  EXPECT_TRUE(is_critical_after_a_gap(true));
}

TEST(DemotedInTheWindow, ControlBehindAGapWithoutTheDemotion) {
  EXPECT_TRUE(is_critical_after_a_gap(false));
}

// Blocks 1 and 2 are demoted inside a window of three. Their headers are hidden from the next
// owner, which moves the window past block 1 alone, and back.
class DepartedBehindAGap : public testing::Test {
 protected:
  void leave_and_return(uint32_t critical_first = 0) {
    ScriptedSession a = s.create("a", {.critical_first = critical_first, .critical_last = 3});
    for (int i = 0; i < 4; ++i) ASSERT_TRUE(a.append(block).ok());
    ASSERT_TRUE(a.demote(1).ok() && a.demote(2).ok());
    ASSERT_TRUE(a.write(0, block).ok() && a.write(3, block).ok());
    ASSERT_TRUE(s.until_rolled_to(1));
    a.close();
    s.wait(1min);
    unlisted = hide_headers(s, "b");
    b.emplace(*s.resume("b"));
    ASSERT_FALSE(b->handle().log().certain_version(1));
    ASSERT_TRUE(b->append("a4").ok() && b->truncate(4).ok());
  }
  void fill_extents(ScriptedSession& owner, uint32_t index) {
    for (int i = 0; i < 40; ++i, s.wait(1s))
      ASSERT_TRUE(owner.write(index, "again", {.critical = false}).ok());
  }
  std::vector<bool> classes_seen_by(const Future<ScriptedSession>& opened) {
    const Table& table = (*opened).handle().log().table();
    s.wait(1min);
    return {table.info(1).critical, table.info(2).critical};
  }

  const std::string block = std::string(1000, 'x');
  Scenario s{Shape{.limits = {.extent_records = 8, .sparse_extents = 0, .dead_record_slack = 0}}};
  GatePtr unlisted;
  std::optional<ScriptedSession> b;
};

TEST_F(DepartedBehindAGap, IsPromotedByTheNextOwnerAfterCompaction) {
  leave_and_return();
  fill_extents(*b, 3);
  b->close();
  EXPECT_LE(s.manifest(kName)->extents_size(), 4);
  EXPECT_THAT(classes_seen_by(s.resume("c")), ElementsAre(true, false));
}

TEST_F(DepartedBehindAGap, GetsItsParityWithoutAnOwner) {
  leave_and_return();
  b->close();
  s.wait(10min);
  EXPECT_THAT(classes_seen_by(s.open("reader")), ElementsAre(true, false));
}

TEST_F(DepartedBehindAGap, GetsItFromAStewardThatHasRestarted) {
  leave_and_return();
  b->close();
  for (Node& node : s.nodes()) node.crash();
  for (Node& node : s.nodes()) node.start();
  s.wait(10min);
  EXPECT_THAT(classes_seen_by(s.open("reader")), ElementsAre(true, false));
}

TEST_F(DepartedBehindAGap, StaysBulkIfItIsDemotedAgain) {
  leave_and_return();
  ASSERT_TRUE(b->demote(1).ok());
  fill_extents(*b, 3);
  b->close();
  EXPECT_THAT(classes_seen_by(s.resume("c")), ElementsAre(false, false));
}

TEST_F(DepartedBehindAGap, StaysBulkAmongTheCriticalFirstWhichNeverLeave) {
  leave_and_return(2);
  ASSERT_TRUE(b->append("a4").ok() && b->append("a5").ok() && b->truncate(4).ok());
  b->close();
  s.wait(10min);
  EXPECT_THAT(classes_seen_by(s.open("reader")), ElementsAre(false, true));
  EXPECT_THAT(classes_seen_by(s.resume("c")), ElementsAre(false, true));
}

// Block 1 is outside the window while the extent with its departure is compacted away.
TEST_F(DepartedBehindAGap, IsStillOwedAPromotionOnceItsDepartureHasBeenDropped) {
  leave_and_return();
  ASSERT_TRUE(b->append("a4").ok());
  const ExtentId departure{open_extent(b->handle().log().manifest()).id()};
  b->close();
  ScriptedSession c = *s.resume("c");
  fill_extents(c, 4);
  c.close();
  ASSERT_FALSE(find_extent(*s.manifest(kName), departure));
  EXPECT_FALSE((*s.resume("d")).handle().log().is_bulk_on_request(1));
}

TEST(Departure, EndsOnlyEarlierRequestsForAStewardThatFollowsTheLog) {
  wire::RecordHeader request;
  request.set_demotes(0);
  request.set_bulk_on_request(true);
  wire::RecordHeader append;
  append.mutable_block()->set_index(0);
  repair::BlockTable table;
  table.set_window(0, 1);
  table.resize(1);
  table.learn_newer(ExtentId{1}, append);
  table.learn_newer(ExtentId{1}, request);
  append.mutable_block()->set_index(1);
  append.set_departs(0);
  table.learn_newer(ExtentId{1}, append);
  EXPECT_TRUE(table.is_critical(0));
  table.learn_newer(ExtentId{1}, request);
  EXPECT_FALSE(table.is_critical(0));
}

}  // namespace
}  // namespace shardkeep::sim
