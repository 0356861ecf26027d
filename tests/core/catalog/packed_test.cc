#include "wire/packed.h"

#include <gtest/gtest.h>

#include "wire/extent.h"

namespace shardkeep {
namespace {

// Its extents lie on 15 racks of 20 nodes each.
wire::Manifest long_manifest(int extents, size_t label_bytes) {
  wire::Manifest manifest;
  manifest.set_name("s");
  for (int i = 0; i < extents; ++i) {
    wire::Extent& extent = *manifest.add_extents();
    extent.set_id(i + 1);
    extent.set_position(i);
    extent.mutable_code()->set_k(9);
    extent.mutable_code()->set_tolerance(3);
    extent.mutable_code()->set_critical_parity(3);
    extent.mutable_mark()->set_closed(i + 1 < extents);
    for (int rack = 0; rack < 15; ++rack) {
      const auto fill = [&](wire::Holder& holder, int node) {
        holder.set_node(100 * rack + node % 20 + 1);
        holder.set_incarnation(i < extents / 2 ? 1 : 2);
        holder.set_rack(std::string(label_bytes, static_cast<char>('a' + rack)));
      };
      wire::Slot& slot = *extent.add_slots();
      fill(*slot.mutable_holder(), i * (rack + 1));
      if (i == 1) fill(*slot.mutable_incoming(), 3);
      if (i == 2) fill(*slot.add_parked(), 0);
      if (i == 3 && rack == 0) slot.clear_holder();
    }
  }
  return manifest;
}

TEST(Packed, ALongManifestTakesHalfTheBytesOfOneWithShortLabelsAndUnpacksAsItWas) {
  const size_t with_short_labels = long_manifest(1024, 7).ByteSizeLong();
  for (const size_t label_bytes : {7, 64, 110, 255}) {
    const wire::Manifest plain = long_manifest(1024, label_bytes);
    ASSERT_TRUE(is_well_formed(plain));
    EXPECT_NEAR(nominal_bytes(plain), with_short_labels, 100);
    wire::Manifest manifest = plain;
    pack(manifest);
    EXPECT_LT(manifest.ByteSizeLong(), with_short_labels / 2);
    EXPECT_FALSE(is_well_formed(manifest));
    unpack(manifest);
    EXPECT_TRUE(manifest.SerializeAsString() == plain.SerializeAsString());
  }
}

TEST(Packed, AManifestThatWasNeverPackedUnpacksAsItself) {
  wire::Manifest manifest = long_manifest(10, 7);
  unpack(manifest);
  EXPECT_EQ(manifest.SerializeAsString(), long_manifest(10, 7).SerializeAsString());
}

TEST(Packed, ARepeatOfALaterOrAHugeHolderIsMalformed) {
  for (const uint32_t number : {1U, 16U, 1U << 31}) {
    wire::Manifest manifest = long_manifest(5, 7);
    manifest.mutable_extents(0)->mutable_slots(0)->mutable_holder()->mutable_rack()->resize(1000);
    wire::Holder& holder = *manifest.mutable_extents(1)->mutable_slots(0)->mutable_holder();
    holder.Clear();
    holder.set_repeats(number);
    unpack(manifest);
    EXPECT_FALSE(is_well_formed(manifest)) << number;
  }
}

}  // namespace
}  // namespace shardkeep
