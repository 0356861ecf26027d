// A read that a disk fails says nothing about the bytes (R16).
#include "core/repair/steward/safety.h"
#include "core/store/storage.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

class ReadErrors : public testing::Test {
 protected:
  ReadErrors() {
    ScriptedSession owner = s_.create("a");
    for (const std::string& text : texts_) EXPECT_TRUE(owner.append(text).ok());
    owner.close();
  }

  static Shape with_disks() {
    Shape shape;
    shape.disk_bytes = 8 * kMiB;
    return shape;
  }

  void fail_all_reads(bool fail) {
    for (Node& node : s_.nodes()) node.drive().fail_reads_below(fail ? UINT64_MAX : 0);
  }

  void empty_the_caches() {
    std::vector<Node*> all;
    for (Node& node : s_.nodes()) all.push_back(&node);
    power_cycle(all);
    s_.wait(10s);
  }

  void drain(Node& node) {
    Request request;
    request.mutable_steer()->set_drain(node.name());
    EXPECT_EQ(ask(s_.client("operator"), node, request).status(), wire::Reply::OK);
  }

  uint64_t blocks_counted_as_lost() {
    uint64_t lost = 0;
    for (Node& node : s_.nodes()) lost += node.server().report().repair().lost_blocks();
    return lost;
  }

  const std::vector<std::string> texts_{std::string(80'000, 'a'), std::string(600'000, 'b')};
  Scenario s_{with_disks()};
};

TEST_F(ReadErrors, OnAllDisksProveNoLossAndCostNoBlockOnceTheyPass) {
  empty_the_caches();
  fail_all_reads(true);
  ScriptedSession reader = *s_.resume("b");
  EXPECT_THAT(reader.read(0).outcome(), testing::Not(testing::AnyOf("ok", "lost")));
  s_.wait(10min);
  fail_all_reads(false);
  s_.wait(1min);
  EXPECT_EQ(blocks_counted_as_lost(), 0) << "although nobody has read them since";
  for (Node& node : s_.nodes()) EXPECT_THAT(node.server().report().alarms(), ElementsAre());
  EXPECT_EQ(reader.blocks(), texts_);
}

TEST_F(ReadErrors, AtAStartAreNotTakenForATornWrite) {
  fail_all_reads(true);
  empty_the_caches();
  fail_all_reads(false);
  EXPECT_EQ((*s_.resume("b")).blocks(), texts_);
}

TEST_F(ReadErrors, KeepADrainFromFreeingWhatItCouldNotCopy) {
  empty_the_caches();
  const std::vector<Node*> holders = holders_of(s_, s_.manifest(kName)->extents(0));
  const std::vector<Node*> failing(holders.begin(), holders.begin() + 5);
  for (Node* node : failing) s_.add_node(node->rack());
  s_.wait(10s);
  for (Node* node : failing) node->drive().fail_reads_below(UINT64_MAX);
  empty_the_caches();
  for (Node* node : failing) drain(*node);
  s_.wait(10min);
  fail_all_reads(false);
  s_.wait(10min);
  EXPECT_EQ((*s_.resume("b")).blocks(), texts_);
  for (Node* node : failing) EXPECT_EQ(node->server().store().memory_use().fragments(), 0);
}

TEST_F(ReadErrors, AllowNoStopOfANodeWithAFragmentOfABlockThatTheyHide) {
  empty_the_caches();
  const std::vector<Node*> holders = holders_of(s_, s_.manifest(kName)->extents(0));
  for (int slot = 0; slot < 3; ++slot) holders[slot]->drive().fail_reads_below(UINT64_MAX);
  empty_the_caches();
  ASSERT_FALSE((*s_.resume("b")).read(1).ok());
  s_.wait(10min);
  ASSERT_GT(blocks_counted_as_lost(), 0);
  for (Node& node : s_.nodes()) {
    const wire::RepairReport report = node.server().report().repair();
    for (const auto& trouble : report.troubles()) EXPECT_TRUE(trouble.may_return());
  }
  const auto may_stop = [&](int slot) {
    Request request;
    request.mutable_ok_to_stop()->set_name(holders[slot]->name());
    const wire::Reply reply = ask(s_.client("operator"), *holders.back(), request);
    return reply.has_safety() && repair::is_safe(reply.safety());
  };
  EXPECT_FALSE(may_stop(0));
  EXPECT_FALSE(may_stop(5));
  fail_all_reads(false);
  s_.wait(2min);
  EXPECT_TRUE(may_stop(5));
}

TEST_F(ReadErrors, ThatStayDoNotKeepOneNodeFromBeingDrained) {
  Node& failing = *s_.holders()[0];
  s_.add_node(failing.rack());
  failing.drive().fail_reads_below(UINT64_MAX);
  empty_the_caches();
  drain(failing);
  s_.wait(10min);
  EXPECT_EQ(failing.server().store().memory_use().fragments(), 0);
  EXPECT_EQ((*s_.resume("b")).blocks(), texts_);
}

TEST_F(ReadErrors, RaiseAnAlarmThatOutlastsTheirRepair) {
  Node& failing = *s_.holders()[0];
  failing.drive().fail_reads_below(UINT64_MAX);
  s_.wait(3min);
  fail_all_reads(false);
  s_.wait(3min);
  EXPECT_THAT(failing.server().report().alarms(), ElementsAre(testing::HasSubstr("failed reads")));
  s_.wait(10min);
  EXPECT_THAT(failing.server().report().alarms(), ElementsAre());
}

TEST_F(ReadErrors, AreNotNeededToLearnThatTheFileWasCutShort) {
  Node& node = *s_.holders()[0];
  s_.wait(10s);
  node.crash();
  node.drive().cut_file(32 * kKiB);
  node.start();
  EXPECT_EQ(node.server().store().memory_use().fragments(), 1);
  s_.wait(1min);
  EXPECT_EQ(node.server().store().memory_use().fragments(), 2);
}

TEST_F(ReadErrors, AreNotNeededToRepairARecordThatTheIndexHasLost) {
  Node& node = *s_.holders()[0];
  s_.wait(10s);
  node.crash();
  DiskImage image = node.drive().image();
  image.index.erase(image.index.lower_bound("R"));
  node.drive().set_image(image);
  node.start();
  s_.wait(3min);
  EXPECT_EQ(node.server().store().memory_use().fragments(), 2);
  empty_the_caches();
  EXPECT_EQ((*s_.resume("b")).blocks(), texts_);
  EXPECT_EQ(s_.world().count("disk.false_entries"), 1);
}

TEST_F(ReadErrors, ThatStayAreRepairedLikeDamage) {
  for (Node* node : s_.holders()) {
    node->drive().fail_reads_below(1);
    s_.wait(3min);
  }
  EXPECT_GE(s_.world().count("disk.unreadable_fragments"), 8);
  empty_the_caches();
  EXPECT_EQ((*s_.resume("b")).blocks(), texts_);
}

}  // namespace
}  // namespace shardkeep::sim
