#include "core/holder/manifest_shelf.h"

#include <gtest/gtest.h>

#include "core/holder/tuning.h"

namespace shardkeep {
namespace {

void name_node(wire::Holder& holder, uint64_t node) {
  holder.set_node(node);
  holder.set_incarnation(node + 1000);
  holder.set_rack("a rack with a long label " + std::to_string(node % 20));
}

// Extent i is on the 15 nodes from `first_node + i` on.
wire::Manifest manifest_on(uint64_t first_node, int extents) {
  wire::Manifest manifest;
  manifest.set_name("s");
  manifest.set_id(UINT64_MAX);
  for (int i = 0; i < extents; ++i) {
    wire::Extent& extent = *manifest.add_extents();
    extent.set_id(UINT64_MAX - i);
    extent.mutable_mark()->set_closed(i + 1 < extents);
    for (int slot = 0; slot < 15; ++slot)
      name_node(*extent.add_slots()->mutable_holder(), first_node + i + slot);
  }
  return manifest;
}

std::string restored(const ManifestShelf& shelf, const ManifestShelf::Item& item) {
  wire::Manifest manifest;
  shelf.unpack(item, manifest);
  return manifest.SerializeAsString();
}

ManifestShelf::HolderTest is_node(uint64_t wanted) {
  return [wanted](NodeId node, uint64_t) { return raw(node) == wanted; };
}

TEST(ManifestShelf, KeepsAShortSessionInUnderAHundredBytes) {
  ManifestShelf shelf;
  const auto item = shelf.add(manifest_on(1, 1));
  EXPECT_LT(item.bytes.size(), 100);
  EXPECT_EQ(restored(shelf, item), manifest_on(1, 1).SerializeAsString());
}

TEST(ManifestShelf, GivesBackMovesGuestsVacanciesSuccessorsAndFieldsOfLaterReleases) {
  wire::Manifest manifest = manifest_on(1, 4);
  wire::Slot& moving = *manifest.mutable_extents(0)->mutable_slots(3);
  name_node(*moving.mutable_incoming(), 50);
  name_node(*moving.add_parked(), 51);
  moving.add_former(52);
  manifest.mutable_extents(1)->mutable_slots(14)->clear_holder();
  wire::Holder& guest = *manifest.mutable_extents(2)->mutable_slots(0)->mutable_holder();
  guest.set_guest_in("another");
  wire::Holder::GetReflection()->MutableUnknownFields(&guest)->AddVarint(999, 7);
  *manifest.add_successors() = manifest_on(60, 1).extents(0);

  ManifestShelf shelf;
  const auto item = shelf.add(manifest);
  EXPECT_EQ(restored(shelf, item), manifest.SerializeAsString());
  for (const uint64_t node : {1, 18, 50, 51})
    EXPECT_TRUE(shelf.has_in_its_log(is_node(node))(item));
  for (const uint64_t node : {52, 60}) EXPECT_FALSE(shelf.has_in_its_log(is_node(node))(item));
  EXPECT_TRUE(shelf.has_in_its_open_extent(is_node(4))(item));
  EXPECT_FALSE(shelf.has_in_its_open_extent(is_node(3))(item));
}

TEST(ManifestShelf, KnowsTheVotersOfAnOpenExtentThatHasCopies) {
  wire::Manifest manifest = manifest_on(1, 2);
  wire::Slot& slot = *manifest.mutable_extents(1)->mutable_slots(7);
  name_node(*slot.mutable_incoming(), 50);
  name_node(*slot.add_parked(), 51);
  ManifestShelf shelf;
  const auto item = shelf.add(manifest);
  EXPECT_TRUE(shelf.has_in_its_open_extent(is_node(2))(item));
  EXPECT_FALSE(shelf.has_in_its_open_extent(is_node(1))(item));
}

TEST(ManifestShelf, KnowsTheHoldersAndExtentsOfALongManifest) {
  const wire::Manifest manifest = manifest_on(1, kMaxShelvedExtents + 1);
  ManifestShelf shelf;
  const auto item = shelf.add(manifest);
  EXPECT_TRUE(shelf.has_in_its_log(is_node(1))(item));
  const std::vector<ExtentSize> sizes = ManifestShelf::extents_of(item);
  ASSERT_EQ(sizes.size(), manifest.extents_size());
  EXPECT_EQ(sizes[1].id, manifest.extents(1).id());
  EXPECT_EQ(sizes[1].bytes, manifest.extents(1).ByteSizeLong());
  EXPECT_TRUE(sizes[1].is_sealed && !sizes.back().is_sealed);
}

TEST(ManifestShelf, DropsAHolderWithItsLastManifest) {
  ManifestShelf shelf;
  const auto staying = shelf.add(manifest_on(1, 1));
  for (uint64_t node = 2; node < 100; ++node) {
    const auto passing = shelf.add(manifest_on(node, 1));
    EXPECT_EQ(restored(shelf, passing), manifest_on(node, 1).SerializeAsString());
    shelf.remove(passing);
  }
  EXPECT_EQ(shelf.holders(), 15);
  EXPECT_EQ(restored(shelf, staying), manifest_on(1, 1).SerializeAsString());
}

}  // namespace
}  // namespace shardkeep
