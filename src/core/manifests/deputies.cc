#include "core/manifests/deputies.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

uint64_t digest_of(const wire::Extent& extent) {
  uint64_t digest = extent.id();
  for (const wire::Slot& slot : extent.slots()) {
    digest = mix(mix(digest, slot.holder().node()), slot.incoming().node());
    for (const wire::Holder& parked : slot.parked()) digest = mix(digest, parked.node());
  }
  return digest;
}

}  // namespace

NodeId first_holder(const wire::Manifest& manifest) {
  const auto rank = [&](const wire::Slot& slot) {
    return mix(manifest.id(), slot.holder().node());
  };
  return NodeId{std::ranges::max_element(open_extent(manifest).slots(), {}, rank)->holder().node()};
}

std::string deputy_key(NodeId first_holder) {
  return fmt::format("{}{:016x}", kDeputyKeyPrefix, raw(first_holder));
}

bool moves_a_slot(const wire::Manifest& manifest) {
  const auto moves = [](const wire::Slot& slot) {
    return slot.has_incoming() || !slot.parked().empty();
  };
  return std::ranges::any_of(manifest.extents(), [&](const wire::Extent& extent) {
    return std::ranges::any_of(extent.slots(), moves);
  });
}

SlotLayout::SlotLayout(const wire::Manifest& manifest) : open_extent_(open_extent(manifest).id()) {
  digests_.reserve(manifest.extents_size());
  for (const wire::Extent& extent : manifest.extents()) digests_.push_back(digest_of(extent));
  std::ranges::sort(digests_);
}

bool SlotLayout::has_moved_in(const wire::Manifest& later) const {
  const auto is_new = [this](const wire::Extent& extent) {
    return !std::ranges::binary_search(digests_, digest_of(extent));
  };
  return !later.extents().empty() && open_extent(later).id() == open_extent_ &&
         std::ranges::any_of(later.extents(), is_new);
}

}  // namespace shardkeep
