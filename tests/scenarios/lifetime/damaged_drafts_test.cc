// Drafts that are no longer whole when they are published (R20).
#include "core/store/format.h"
#include "tests/scenarios/lifetime/drafts.h"

namespace shardkeep::sim {
namespace {

void corrupt_three_slots(Scenario& s, const wire::Extent& extent) {
  std::vector<Node*> nodes = holders_of(s, extent);
  nodes.resize(3);
  for (Node* node : nodes) {
    scan_entries(node->memory(), [&](auto, const wire::StoredEntry& entry) {
      if (entry.extent() == extent.id() && entry.fragment().size() > 0)
        node->memory()[entry.fragment().offset()] ^= std::byte{1};
    });
  }
}

class DraftWithoutRacks : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    for (int block = 0; block < GetParam(); ++block) ASSERT_TRUE(draft.append("new").ok());
    s.wait(20s);
  }
  std::vector<Node*> holders(size_t racks) {
    std::vector<Node*> nodes = holders_of(s, draft.handle().log().manifest().extents(0));
    nodes.resize(racks);
    return nodes;
  }

  Scenario s;
  ScriptedSession owner = s.create("old");
  Future<uint32_t> written = owner.append("old", kCritical);
  ScriptedSession draft = s.create("new", {.critical_first = 0, .critical_last = 1, .draft = true});
};

TEST_P(DraftWithoutRacks, ReplacesNothingIfABlockIsLost) {
  power_cycle(holders(3));
  s.wait(20s);
  EXPECT_EQ(publish(s, draft).outcome(), "lost");
  EXPECT_THAT(owner.blocks(), ElementsAre("old"));
  EXPECT_EQ(keys_in_etcd(s), 1);
}

TEST_P(DraftWithoutRacks, IsPublishedOnlyOnceEveryBlockCanBeRead) {
  const std::vector<Node*> down = holders(3);
  for (Node* node : down) node->crash();
  EXPECT_EQ(publish(s, draft).outcome(), "lost_for_now");
  EXPECT_THAT(owner.blocks(), ElementsAre("old"));
  down[0]->start();
  s.wait(2s);
  ASSERT_EQ(publish(s, draft).outcome(), "ok");
  EXPECT_EQ((*s.open("reader")).blocks(), Texts(GetParam(), "new"));
}

TEST_P(DraftWithoutRacks, ReplacesNothingIfTooManyFragmentsAreCorrupt) {
  corrupt_three_slots(s, draft.handle().log().manifest().extents(0));
  EXPECT_EQ(publish(s, draft).outcome(), "lost");
  EXPECT_THAT(owner.blocks(), ElementsAre("old"));
}

INSTANTIATE_TEST_SUITE_P(Blocks, DraftWithoutRacks, testing::Values(3, 40));

TEST(LargeDraft, IsPublishedWithoutTwoRacksAndNotWithoutThree) {
  for (const size_t racks : {2, 3}) {
    Scenario s({.racks = 14, .arena_bytes = 16 * kMiB});
    ScriptedSession draft = s.create("new", {.critical_last = 0, .draft = true});
    for (uint32_t block = 0; block < 16384; ++block) draft.append("new");
    ASSERT_TRUE(draft.append("new").ok());
    std::vector<Node*> nodes = holders_of(s, draft.handle().log().manifest().extents(0));
    nodes.resize(racks);
    power_cycle(nodes);
    EXPECT_EQ(publish(s, draft).outcome(), racks == 2 ? "ok" : "lost");
  }
}

TEST(LargeDraft, IsNotPublishedWithTooManyCorruptFragments) {
  Scenario s({.racks = 14, .arena_bytes = 16 * kMiB});
  ScriptedSession draft = s.create("new", {.critical_last = 0, .draft = true});
  for (uint32_t block = 0; block < 16384; ++block) draft.append("new");
  ASSERT_TRUE(draft.append("new").ok());
  corrupt_three_slots(s, draft.handle().log().manifest().extents(0));
  EXPECT_EQ(publish(s, draft).outcome(), "lost");
}

}  // namespace
}  // namespace shardkeep::sim
