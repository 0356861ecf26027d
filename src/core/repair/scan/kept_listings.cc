#include "core/repair/scan/kept_listings.h"

#include "base/check.h"
#include "core/paxos/mark.h"
#include "core/repair/scan/log_summary.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {

KeptListings::Basis KeptListings::basis_of(uint64_t changes, const wire::Manifest& manifest,
                                           const wire::Mark& open) {
  for (int i = manifest.extents_size() - 1; i >= 0; --i) {
    const wire::Extent& extent = manifest.extents(i);
    const wire::Mark& mark = mark_of(extent, open);
    if (length_of(mark) == 0) continue;
    return {changes, manifest.recoveries(), ExtentId{extent.id()}, length_of(mark),
            mark.last_run().ballot()};
  }
  return {changes, manifest.recoveries()};
}

void KeptListings::keep(const wire::Extent& extent, int slot, NodeId node,
                        const wire::Listing& listing) {
  check(listing.next() == 0, "a listing that is kept has all that the slot holds");
  const std::tuple key(ExtentId{extent.id()}, slot, node);
  if (const auto old = entries_.find(key); old != entries_.end()) erase(old);
  const size_t bytes = listing.ByteSizeLong();
  if (bytes_ + bytes > kKeptListingBytesOfASession || bytes_in_node_ + bytes > kKeptListingBytes)
    return;
  const Entry& entry =
      entries_[key] = {extent.slots(slot).SerializeAsString(), listing.SerializeAsString()};
  bytes_ += entry.bytes();
  bytes_in_node_ += entry.bytes();
}

std::optional<wire::Listing> KeptListings::find(const wire::Extent& extent, int slot,
                                                NodeId node) const {
  const auto found = entries_.find({ExtentId{extent.id()}, slot, node});
  if (found == entries_.end() || found->second.slot != extent.slots(slot).SerializeAsString())
    return std::nullopt;
  wire::Listing listing;
  check(listing.ParseFromString(found->second.listing), "a kept listing parses again");
  return listing;
}

void KeptListings::forget(ExtentId extent, int slot) {
  const auto end = entries_.lower_bound({extent, slot + 1, NodeId{}});
  for (auto entry = entries_.lower_bound({extent, slot, NodeId{}}); entry != end;)
    entry = erase(entry);
}

KeptListings::Entries::iterator KeptListings::erase(Entries::iterator entry) {
  check(entry->second.bytes() <= bytes_ && bytes_ <= bytes_in_node_, "kept bytes are all counted");
  bytes_ -= entry->second.bytes();
  bytes_in_node_ -= entry->second.bytes();
  return entries_.erase(entry);
}

}  // namespace shardkeep::repair
