#include "wire/packed.h"

#include <unordered_map>

namespace shardkeep {
namespace {

constexpr size_t kNominalLabelBytes = 7;
// Room for two of the longest labels. A larger holder is never repeated, which bounds what a
// message can unpack to.
constexpr size_t kMaxRepeatedBytes = 600;
// So does this, which is more than the largest manifest has room for.
constexpr size_t kMaxRepeats = 150'000;

template <typename Visit>
void for_each_holder(wire::Manifest& manifest, Visit visit) {
  for (auto* extents : {manifest.mutable_extents(), manifest.mutable_successors()}) {
    for (wire::Extent& extent : *extents) shardkeep::for_each_holder(extent, visit);
  }
}

}  // namespace

void pack(wire::Manifest& manifest) {
  if (manifest.extents_size() + manifest.successors_size() < 2) return;
  std::unordered_map<std::string, uint32_t> holders;
  std::unordered_map<std::string, uint32_t> racks;
  uint32_t numbered = 0;
  std::string bytes;
  for_each_holder(manifest, [&](wire::Holder& holder) {
    if (holder.node() == 0) return;
    holder.SerializeToString(&bytes);
    if (bytes.size() > kMaxRepeatedBytes) return void(++numbered);
    if (const auto [same, is_new] = holders.try_emplace(bytes, numbered + 1); !is_new) {
      holder.Clear();
      return holder.set_repeats(same->second);
    }
    if (const auto [same, is_new] = racks.try_emplace(holder.rack(), ++numbered); !is_new) {
      holder.clear_rack();
      holder.set_repeats(same->second);
    }
  });
}

void unpack(wire::Manifest& manifest) {
  std::vector<const wire::Holder*> numbered;  // Null if it is too large to be repeated.
  size_t repeats = 0;
  for_each_holder(manifest, [&](wire::Holder& holder) {
    const uint32_t number = holder.repeats();
    const wire::Holder* same = number > 0 && number <= numbered.size() && ++repeats <= kMaxRepeats
                                   ? numbered[number - 1]
                                   : nullptr;
    if (holder.node() == 0) {
      if (same) holder = *same;
      return;
    }
    if (same) {
      holder.set_rack(same->rack());
      holder.clear_repeats();
    }
    numbered.push_back(holder.ByteSizeLong() <= kMaxRepeatedBytes ? &holder : nullptr);
  });
}

size_t nominal_bytes(const wire::Manifest& manifest) {
  size_t bytes = manifest.ByteSizeLong();
  const auto discount = [&](const wire::Holder& holder) {
    for (const size_t label : {holder.rack().size(), holder.guest_in().size()}) {
      bytes -= label - std::min(label, kNominalLabelBytes);
    }
  };
  // A length takes a second byte from here on.
  const auto is_long = [](auto size) { return size >= 128 ? 1 : 0; };
  for (const auto* extents : {&manifest.extents(), &manifest.successors()}) {
    for (const wire::Extent& extent : *extents) {
      for (const wire::Slot& slot : extent.slots()) {
        discount(slot.holder());
        discount(slot.incoming());
        for (const wire::Holder& parked : slot.parked()) discount(parked);
        bytes -= is_long(slot.GetCachedSize()) + is_long(slot.holder().GetCachedSize()) +
                 is_long(slot.holder().rack().size());
      }
    }
  }
  return bytes;
}

}  // namespace shardkeep
