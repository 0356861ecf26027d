// A disk's index says something false about the file's free space, behind good checksums.
#include "core/disk/index.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

using disk::hole_key;
using disk::hole_value;
using disk::kHolePrefix;
using Index = decltype(DiskImage::index);

class FalseMap : public testing::Test {
 protected:
  // The node must keep all fragments or get them back, and have all its room once they are deleted.
  void expect_no_harm_from(const std::function<void(Index&)>& forge) {
    ScriptedSession owner = s_.create("a");
    Node& node = *s_.holders()[0];
    const uint64_t room = node.server().store().free_bytes();
    const std::vector<std::string> texts{std::string(80'000, 'a'), std::string(80'000, 'b')};
    for (const std::string& text : texts) ASSERT_TRUE(owner.append(text).ok());
    s_.wait(10s);
    node.crash();
    DiskImage image = node.drive().image();
    forge(image.index);
    node.drive().set_image(image);
    node.start();
    s_.wait(3min);
    EXPECT_EQ(node.server().store().memory_use().fragments(), texts.size());
    EXPECT_EQ((*s_.resume("b")).blocks(), texts);

    ASSERT_TRUE(ScriptedSession::remove(s_.client("b"), kName).ok());
    s_.wait(1min);
    node.crash();
    node.start();
    EXPECT_EQ(node.server().store().free_bytes(), room);
    EXPECT_EQ(s_.world().count("disk.false_maps"), 1);
  }

  static void move_first_fragment(Index& index, uint64_t by_bytes) {
    std::string& value = index.lower_bound("R")->second;
    disk::Record record = disk::Record::parse(value);
    record.ranges[0].start += by_bytes;
    record.ranges[0].end += by_bytes;
    value = record.serialize();
  }

  Scenario s_{{.racks = 14, .disk_bytes = 8 * kMiB}};
};

TEST_F(FalseMap, WithAHoleInAHoleIsDrawnAgain) {
  expect_no_harm_from(
      [](Index& index) { index[hole_key(kHolePrefix, kMiB)] = hole_value(2 * kMiB); });
}

TEST_F(FalseMap, WithAHoleOverAFragmentIsDrawnAgain) {
  expect_no_harm_from([](Index& index) { index[hole_key(kHolePrefix, 0)] = hole_value(4 * kKiB); });
}

TEST_F(FalseMap, ThatLacksAHoleIsDrawnAgain) {
  expect_no_harm_from([](Index& index) { index.erase(index.lower_bound(kHolePrefix)); });
}

TEST_F(FalseMap, ThatLendsAFragmentsPageDoesNotEraseIt) {
  expect_no_harm_from(
      [](Index& index) { index[hole_key(disk::kLentPrefix, 0)] = hole_value(4 * kKiB); });
  EXPECT_EQ(s_.world().count("store.corrupt_fragments"), 0);
}

TEST_F(FalseMap, WithAFragmentInAHoleIsDrawnAgainWhenThatIsFreed) {
  expect_no_harm_from([](Index& index) { move_first_fragment(index, kMiB); });
}

TEST_F(FalseMap, WithAFragmentBeyondTheFileIsDrawnAgainWhenThatIsFreed) {
  expect_no_harm_from([](Index& index) { move_first_fragment(index, 16 * kMiB); });
}

TEST_F(FalseMap, WithTwoFragmentsInOnePlaceHasBothRepaired) {
  expect_no_harm_from([](Index& index) {
    move_first_fragment(index, kDiskPageBytes);
    index.erase(index.lower_bound(kHolePrefix));
  });
  EXPECT_EQ(s_.world().count("store.corrupt_fragments"), 2);
}

}  // namespace
}  // namespace shardkeep::sim
