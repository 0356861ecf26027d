#include "sim/model/snapshot_list.h"

#include <gtest/gtest.h>

namespace shardkeep::sim {
namespace {

constexpr CallNumber kCreator = 1;

class Snapshots : public testing::Test {
 protected:
  void begin(const std::string& label, uint32_t keep_last = 0) {
    list_.begin(label, {kCreator}, keep_last);
  }
  void take(const std::string& label, uint32_t keep_last = 0) {
    begin(label, keep_last);
    ASSERT_TRUE(list_.confirm(label));
  }
  std::string judge(const std::vector<std::string>& listed) {
    return list_.judge(listed, kCreator, list_.now());
  }

  SnapshotList list_;
};

TEST_F(Snapshots, MustAllBeListedOldestFirst) {
  take("a");
  take("b");
  EXPECT_EQ(judge({"a", "b"}), "");
  EXPECT_EQ(judge({"b"}), "a is missing");
  EXPECT_EQ(judge({"b", "a"}), "a is out of order");
  EXPECT_EQ(judge({"a", "b", "b"}), "b is out of order");
  EXPECT_EQ(judge({"a", "b", "c"}), "nobody has taken c");
  EXPECT_EQ(list_.judge({"a"}, kCreator + 1, list_.now()), "a is another session's");
}

TEST_F(Snapshots, InDoubtMayAppearAndThenKeepTheirPlace) {
  begin("a");
  take("b");
  EXPECT_EQ(judge({"b"}), "");
  EXPECT_EQ(judge({"a", "b"}), "");
  EXPECT_EQ(judge({"b", "a"}), "");
  list_.learn({"b", "a"});
  EXPECT_EQ(judge({"b"}), "a is missing");
  EXPECT_EQ(judge({"a", "b"}), "b is out of order");
  EXPECT_FALSE(list_.refuse("a"));
}

TEST_F(Snapshots, ThatWereRefusedOrDroppedNeverAppear) {
  begin("a");
  ASSERT_TRUE(list_.refuse("a"));
  take("b");
  list_.begin_a_drop("b");
  EXPECT_EQ(judge({"a"}), "a was refused");
  EXPECT_EQ(judge({"b"}), "");
  EXPECT_EQ(judge({}), "");
  list_.note_gone("b");
  EXPECT_EQ(judge({"b"}), "b had gone");
}

TEST_F(Snapshots, KeepLastDropsExactlyTheOldest) {
  take("a");
  take("b");
  take("c", 2);
  EXPECT_EQ(judge({"b", "c"}), "");
  EXPECT_EQ(judge({"a", "b", "c"}), "a had gone");
  EXPECT_EQ(judge({"c"}), "b is missing");
}

TEST_F(Snapshots, KeepLastDoesNotCountOneThatWasDropped) {
  take("a");
  take("b");
  list_.begin_a_drop("b");
  list_.note_gone("b");
  take("c", 2);
  EXPECT_EQ(judge({"a", "c"}), "");
  EXPECT_EQ(judge({"c"}), "a is missing");
}

}  // namespace
}  // namespace shardkeep::sim
