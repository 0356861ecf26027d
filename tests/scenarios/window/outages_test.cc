// Blocks that a truncation brings into the critical window during an outage, and that stayed bulk.
#include "core/repair/scan/block_table.h"
#include "tests/scenarios/hidden_headers.h"
#include "tests/scenarios/window.h"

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

  // In how many racks.
  int last_block_later() {
    s.wait(10min);
    ScriptedSession reader = *s.open("reader");
    EXPECT_THAT(reader.blocks(), ElementsAre("a0", "a1", "a2"));
    EXPECT_THAT(classes_of(reader), ElementsAre(false, true, true));
    return racks_of(s, reader)[2];
  }

  Scenario s;
};

TEST_F(WindowWithoutAnOwner, BecomesCriticalOnceItsHoldersAreBack) {
  EXPECT_EQ(last_block_later(), 12);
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

TEST_F(WindowWithoutAnOwner, IsNotCalledProtectedBeforeItHasTheFragments) {
  const GatePtr no_repair = s.hold(requests(Request::kGet) & ~from(s.client("reader").host()));
  EXPECT_EQ(last_block_later(), 10);
  ScriptedSession b = *s.resume("b");
  EXPECT_EQ(protection(b).outcome(), "unavailable");
}

TEST_F(WindowWithoutAnOwner, IsCalledBulkAgainOnceAnOwnerHasMovedIt) {
  s.wait(10min);
  ScriptedSession reader = *s.open("reader");
  ASSERT_THAT(classes_of(reader), ElementsAre(false, true, true));
  ASSERT_TRUE((*s.resume("b")).append("a3").ok());
  ASSERT_TRUE(reader.read(0).ok());
  EXPECT_THAT(classes_of(reader), ElementsAre(false, false, true, true));
}

TEST_F(WindowWithoutAnOwner, ControlBecomesCriticalAfterAResume) {
  ASSERT_TRUE(s.resume("b").ok());
  EXPECT_EQ(last_block_later(), 12);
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
  return classes_of(a)[0] && racks_of(s, a)[0] == 12;
}

TEST(DemotedInTheWindow, IsCriticalAgainAfterATruncationDuringAnOutage) {
  EXPECT_TRUE(is_critical_again(true));
}

TEST(DemotedInTheWindow, ControlIsCriticalAgainAfterATruncationWithoutAnOutage) {
  EXPECT_TRUE(is_critical_again(false));
}

// The same, but the block is lost together with its header from before it leaves the window until
// after it has come back.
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
  const wire::Code code = open_extent(b.handle().log().manifest()).code();
  return classes_of(b)[0] &&
         std::cmp_equal(racks_of(s, *s.open("reader"))[0], code.k() + code.critical_parity());
}

TEST(DemotedInTheWindow, IsCriticalAgainIfItLeftAndCameBackBehindAGap) {
  EXPECT_TRUE(is_critical_after_a_gap(true));
}

TEST(DemotedInTheWindow, ControlABlockThatWasNotDemotedIsCriticalAgainBehindAGap) {
  EXPECT_TRUE(is_critical_after_a_gap(false));
}

// Blocks 1 and 2 are demoted inside a window of three. Their headers are hidden from the next
// owner, which moves the window past block 1 alone, and back.
class DepartedBehindAGap : public testing::Test {
 protected:
  void leave_and_return() {
    ScriptedSession a = s.create("a", {.critical_last = 3});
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
  void expect_the_window_to_be_critical(const Future<ScriptedSession>& opened) {
    const ScriptedSession session = *opened;
    s.wait(1min);
    EXPECT_THAT(classes_of(session), ElementsAre(false, true, true, true));
    EXPECT_THAT(racks_of(s, session), ElementsAre(10, 12, 12, 12));
  }

  const std::string block = std::string(1000, 'x');
  Scenario s{Shape{.limits = {.extent_records = 8, .sparse_extents = 0, .dead_record_slack = 0}}};
  GatePtr unlisted;
  std::optional<ScriptedSession> b;
};

TEST_F(DepartedBehindAGap, IsCriticalForTheNextOwnerAfterCompaction) {
  leave_and_return();
  fill_extents(*b, 3);
  b->close();
  EXPECT_LE(s.manifest(kName)->extents_size(), 4);
  expect_the_window_to_be_critical(s.resume("c"));
}

TEST_F(DepartedBehindAGap, GetsItsParityWithoutAnOwner) {
  leave_and_return();
  b->close();
  s.wait(10min);
  expect_the_window_to_be_critical(s.open("reader"));
}

TEST_F(DepartedBehindAGap, GetsItFromAStewardThatHasRestarted) {
  leave_and_return();
  b->close();
  for (Node& node : s.nodes()) node.crash();
  for (Node& node : s.nodes()) node.start();
  s.wait(10min);
  expect_the_window_to_be_critical(s.open("reader"));
}

// The log of a session with a window of two, as 0.2.0 wrote it. Its appends demoted the block that
// left the window, or said in field 7 that it had departed. Field 6 kept a block bulk inside it.
std::vector<wire::RecordHeader> log_of_the_last_release() {
  using Header = wire::RecordHeader;
  std::vector<Header> log;
  const auto write = [&](uint32_t index, Header::Class tier) -> Header& {
    Header& header = log.emplace_back();
    header.mutable_block()->set_index(index);
    header.mutable_block()->set_tier(tier);
    return header;
  };
  write(0, Header::PINNED);
  write(1, Header::WINDOW);
  write(2, Header::PINNED);
  write(3, Header::WINDOW).set_demotes(1);
  write(4, Header::WINDOW).MergeFromString("\x38\x02");  // Block 2 departs.
  write(5, Header::WINDOW).set_demotes(3);
  write(6, Header::WINDOW).set_demotes(4);
  log.emplace_back().set_demotes(0);
  log.emplace_back().set_demotes(5);
  log.back().MergeFromString("\x30\x01");  // On request.
  log.emplace_back();                      // A truncation to six blocks, which left block 4 bulk.
  for (uint32_t number = 0; Header & header : log) header.set_number(number++);
  return log;
}

TEST(LogOfTheLastRelease, KeepsItsPinsAndHasAWholeWindowForHandlesAndStewardsAlike) {
  const std::vector<wire::RecordHeader> log = log_of_the_last_release();
  wire::Extent extent;
  extent.set_id(1);
  Table table;
  repair::BlockTable scanned;
  repair::BlockTable followed;
  const auto start = [](auto&... tables) {
    ((tables.set_window({.last = 2}), tables.resize(6)), ...);
  };
  start(table, scanned, followed);
  for (size_t i = 0; i < log.size(); ++i) {
    ASSERT_TRUE(is_well_formed(log[i]));
    table.learn(extent, log[i], {});
    scanned.learn_older(ExtentId{1}, log[log.size() - 1 - i]);
    followed.learn_newer(ExtentId{1}, log[i]);
  }
  for (uint32_t index = 0; const bool is_critical : {false, false, true, false, true, true}) {
    EXPECT_EQ(table.info(index).critical, is_critical) << index;
    EXPECT_EQ(scanned.is_critical(index), is_critical) << index;
    EXPECT_EQ(followed.is_critical(index), is_critical) << index;
    ++index;
  }
}

// The last `critical_last` blocks are to survive any three racks. That holds again after a passing
// outage, which kept the steward from adding their parity during the truncation.
TEST(CriticalWindow, IsCriticalAgainAfterATruncationDuringAnOutage) {
  Scenario s;
  ScriptedSession a = s.create("a", {.critical_last = 2});
  for (int i = 0; i < 6; ++i) ASSERT_TRUE(a.append("a" + std::to_string(i)).ok());
  s.wait(1min);
  GatePtr outage = s.network().isolate(s.slots(0, 3));
  const bool truncated = a.truncate(3).ok();  // It may be refused.
  outage.reset();
  s.wait(10min);
  ASSERT_TRUE(truncated || a.truncate(3).ok());
  s.wait(1min);

  const auto holders = holders_of(s, s.manifest(kName)->extents(0));
  for (int slot = 3; slot < 6; ++slot) holders[slot]->power_off();
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre(testing::_, "a1", "a2"));
}

}  // namespace
}  // namespace shardkeep::sim
