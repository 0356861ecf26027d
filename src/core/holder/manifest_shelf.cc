#include "core/holder/manifest_shelf.h"

#include <algorithm>

#include "base/check.h"
#include "core/holder/tuning.h"
#include "wire/shelf.pb.h"

namespace shardkeep {
namespace {

void parse(const ManifestShelf::Item& item, wire::ShelvedManifest& shelved) {
  check(shelved.ParseFromString(item.bytes), "a shelved manifest can be parsed");
}

bool has_only_an_empty_holder(const wire::Slot& slot) {
  constexpr size_t kTagAndLengthBytes = 2;
  return slot.has_holder() && slot.ByteSizeLong() == kTagAndLengthBytes;
}

}  // namespace

bool ManifestShelf::is_long(const wire::Manifest& manifest) {
  return manifest.extents_size() > kMaxShelvedExtents;
}

uint32_t ManifestShelf::number_of(const wire::Holder& holder) {
  const Holder key{NodeId{holder.node()}, holder.incarnation(),
                   &*racks_.insert(holder.rack()).first};
  const auto [entry, is_new] = numbers_.try_emplace(key, by_number_.size());
  if (is_new && unused_numbers_.empty()) {
    by_number_.push_back({key});
  } else if (is_new) {
    by_number_[entry->second = unused_numbers_.back()] = {key};
    unused_numbers_.pop_back();
  }
  ++by_number_[entry->second].uses;
  return entry->second;
}

ManifestShelf::Item ManifestShelf::add(const wire::Manifest& manifest) {
  wire::ShelvedManifest shelved;
  google::protobuf::Arena arena;
  auto& rest = *google::protobuf::Arena::CreateMessage<wire::Manifest>(&arena) = manifest;
  // A quota charges these with the open extent.
  size_t fork_bytes = manifest.forkable().ByteSizeLong();
  for (const wire::Base& base : manifest.bases()) fork_bytes += base.ByteSizeLong();
  for (wire::Extent& extent : *rest.mutable_extents()) {
    shelved.add_extent_ids(extent.id());
    shelved.add_extent_bytes(extent.ByteSizeLong() + (extent.mark().closed() ? 0 : fork_bytes));
    shelved.add_extent_slots(extent.slots_size());
    extent.clear_id();
    const int with_one_each = shelved.holders_size() + extent.slots_size();
    for_each_holder(extent, [&](wire::Holder& holder) {
      shelved.add_holders(number_of(holder));
      holder.clear_node();
      holder.clear_incarnation();
      holder.clear_rack();
    });
    shelved.set_open_copies(
        std::max(shelved.holders_size() - with_one_each, 0));  // The last counts.
    if (std::ranges::all_of(extent.slots(), has_only_an_empty_holder)) extent.clear_slots();
  }
  if (!is_long(manifest)) shelved.set_rest(rest.SerializeAsString());
  return {shelved.SerializeAsString()};
}

void ManifestShelf::remove(const Item& item) {
  wire::ShelvedManifest shelved;
  parse(item, shelved);
  for (const uint32_t number : shelved.holders()) {
    if (--by_number_[number].uses > 0) continue;
    numbers_.erase(by_number_[number].holder);
    unused_numbers_.push_back(number);
  }
}

void ManifestShelf::unpack(const Item& item, wire::Manifest& manifest) const {
  wire::ShelvedManifest shelved;
  parse(item, shelved);
  check(!shelved.rest().empty() && manifest.ParseFromString(shelved.rest()),
        "a manifest that is unpacked is not a long one");
  auto number = shelved.holders().begin();
  for (int i = 0; i < manifest.extents_size(); ++i) {
    wire::Extent& extent = *manifest.mutable_extents(i);
    extent.set_id(shelved.extent_ids(i));
    while (std::cmp_less(extent.slots_size(), shelved.extent_slots(i)))
      extent.add_slots()->mutable_holder();
    for_each_holder(extent, [&](wire::Holder& holder) {
      const auto& [node, incarnation, rack] = by_number_[*number++].holder;
      holder.set_node(raw(node));
      holder.set_incarnation(incarnation);
      holder.set_rack(*rack);
    });
  }
}

std::vector<ExtentSize> ManifestShelf::extents_of(const Item& item) {
  wire::ShelvedManifest shelved;
  parse(item, shelved);
  std::vector<ExtentSize> sizes(shelved.extent_ids_size());
  for (int i = 0; i < shelved.extent_ids_size(); ++i) {
    sizes[i] = {shelved.extent_ids(i), shelved.extent_bytes(i),
                static_cast<uint16_t>(shelved.extent_slots(i)), i + 1 < shelved.extent_ids_size()};
  }
  return sizes;
}

ManifestShelf::ItemTest ManifestShelf::has_in_its_log(const HolderTest& matches) const {
  return test_of(matches, /*only_the_open_extent=*/false);
}

ManifestShelf::ItemTest ManifestShelf::has_in_its_open_extent(const HolderTest& matches) const {
  return test_of(matches, /*only_the_open_extent=*/true);
}

// The open extent is the last.
ManifestShelf::ItemTest ManifestShelf::test_of(const HolderTest& matches,
                                               bool only_the_open_extent) const {
  std::vector<bool> is_match;
  is_match.reserve(by_number_.size());
  for (const auto& [holder, uses] : by_number_)
    is_match.push_back(matches(std::get<NodeId>(holder), std::get<uint64_t>(holder)));
  // Every failure asks for cold votes, and there are seldom any.
  if (std::ranges::count(is_match, true) == 0) return [](const Item&) { return false; };
  return [=, shelved = wire::ShelvedManifest()](const Item& item) mutable {
    parse(item, shelved);
    const auto& numbers = shelved.holders();
    const int count =
        only_the_open_extent && !numbers.empty()
            ? std::min(numbers.size(),
                       static_cast<int>(*shelved.extent_slots().rbegin() + shelved.open_copies()))
            : numbers.size();
    return std::any_of(numbers.end() - count, numbers.end(),
                       [&](uint32_t number) -> bool { return is_match[number]; });
  };
}

}  // namespace shardkeep
