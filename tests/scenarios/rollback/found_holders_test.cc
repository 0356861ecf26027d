// How an extent comes to name the nodes on which a census has found its slots.
#include "core/epoch/found_holders.h"

#include <gmock/gmock.h>

#include <random>

#include "wire/extent.h"

namespace shardkeep::epoch {
namespace {

constexpr int kRacks = 6;

wire::Holder holder_of(uint64_t node) {
  wire::Holder holder;
  holder.set_node(node);
  holder.set_rack(std::to_string(node % kRacks));
  return holder;
}

// Slot i is on node i + 1.
wire::Extent sealed_extent() {
  wire::Code code;
  code.set_k(2);
  code.set_tolerance(1);
  code.set_critical_parity(2);
  wire::Extent extent = extent_without_holders(ExtentId{1}, code).value();
  extent.mutable_mark()->set_closed(true);
  for (int slot = 0; slot < 4; ++slot)
    *extent.mutable_slots(slot)->mutable_holder() = holder_of(slot + 1);
  return extent;
}

TEST(FoundHolders, AreAllNamedInAWellFormedExtentWhereverTheSlotsHaveGone) {
  for (uint32_t seed = 0; seed < 5000; ++seed) {
    std::mt19937 random(seed);
    std::vector<FoundSlot> found;
    std::set<NodeId> members;
    for (uint64_t node = 1; node <= 16 && found.size() <= kMaxParked; ++node) {
      if (random() % 4 == 0) continue;
      members.insert(NodeId{node});
      if (random() % 2 == 0) found.push_back({static_cast<int>(random() % 6), holder_of(node)});
    }
    wire::Extent extent = sealed_extent();
    enter_holders(extent, found, members);
    ASSERT_TRUE(is_well_formed(extent)) << extent.DebugString();
    for (const FoundSlot& one : found)
      ASSERT_TRUE(names(extent.slots(one.slot), NodeId{one.holder.node()}));
    for (int slot = 0; slot < 4; ++slot) {
      const NodeId old{slot + 1U};
      ASSERT_TRUE(members.contains(old) || names(extent.slots(slot), old) ||
                  std::ranges::count(extent.slots(slot).former(), raw(old)) == 1);
    }
  }
}

TEST(FoundHolders, PutTheFullestFirstAndParkTheOthers) {
  wire::Extent extent = sealed_extent();
  enter_holders(extent, {{0, holder_of(1), 3}, {0, holder_of(5), 9}}, {NodeId{1}, NodeId{5}});
  EXPECT_EQ(extent.slots(0).holder().node(), 5);
  ASSERT_EQ(extent.slots(0).parked_size(), 1);
  EXPECT_EQ(extent.slots(0).parked(0).node(), 1);
  EXPECT_FALSE(is_guest(extent.slots(0)));
}

}  // namespace
}  // namespace shardkeep::epoch
