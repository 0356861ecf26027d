#include "core/holder/listing.h"

#include "core/holder/tuning.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

// Calls `see` with the records that have these numbers, in order, until `is_full` holds. A page
// never ends between two records of one number. Returns the number with which the next page begins.
template <typename IsFull, typename See>
std::optional<uint32_t> walk(const HoldingView& holding, const RangeSet& numbers, IsFull is_full,
                             See see) {
  std::optional<uint32_t> last;
  for (const auto [start, end] : numbers.ranges()) {
    for (auto at = holding.record_from({start}); at && at->id.number < end;
         at = holding.record_after(at->id)) {
      if (at->id.number != last && is_full()) return at->id.number;
      last = at->id.number;
      see(*at);
    }
  }
  return std::nullopt;
}

// Returns nothing if there are no more than `few` records.
std::optional<wire::Listing> outline_of(const HoldingView& holding, const RangeSet& numbers,
                                        uint32_t few) {
  RangeSet headers;
  RangeSet fragments;
  size_t records = 0;
  const auto next = walk(
      holding, numbers, [&] { return records >= kOutlineRecords; },
      [&](const RecordInfo& record) {
        ++records;
        headers.add(record.id.number, record.id.number + 1);
        if (record.has_fragment) fragments.add(record.id.number, record.id.number + 1);
      });
  if (records <= few) return std::nullopt;
  wire::Listing listing;
  *listing.mutable_outline()->mutable_headers() = ranges_of(headers);
  *listing.mutable_outline()->mutable_fragments() = ranges_of(fragments);
  if (next) listing.set_next(*next);
  return listing;
}

wire::Listing page_of(Storage& store, HoldingKey key, const RangeSet& numbers,
                      const wire::List& request) {
  const bool verify = request.verify();
  wire::Listing listing;
  size_t bytes = 0;
  size_t verified_bytes = 0;
  const auto next = walk(
      *store.find(key), numbers,
      [&] {
        return bytes >= kListingPageBytes || verified_bytes >= kListingPageVerifiedBytes ||
               listing.entries_size() + listing.held_size() >= kListingPageRecords;
      },
      [&](const RecordInfo& record) {
        const auto is_held = [&] {
          return record.has_fragment && (!verify || store.verify(key, record.id));
        };
        if (verify) verified_bytes += record.fragment_bytes;
        if (request.joined()) {
          if (store.join_header_to(*listing.mutable_headers(), key, record.id))
            listing.add_held(is_held());
          bytes = listing.headers().size();
        } else if (auto header = store.header(key, record.id)) {
          wire::Listing::Entry& entry = *listing.add_entries();
          *entry.mutable_header() = *std::move(header);
          entry.set_held(is_held());
          bytes += entry.ByteSizeLong();
        }
      });
  if (next) listing.set_next(*next);
  return listing;
}

}  // namespace

std::optional<wire::Listing> whole_outline_of(const HoldingView& holding, uint32_t from) {
  wire::Listing listing = outline_of(holding, {from, UINT32_MAX}, 0).value_or(wire::Listing());
  return listing.has_next() ? std::nullopt : std::optional(std::move(listing));
}

wire::Listing listing_of(Storage& store, HoldingKey key, const wire::List& request) {
  const RangeSet numbers =
      request.has_only() ? numbers_in(request.only()) : RangeSet(request.from(), UINT32_MAX);
  if (request.has_outline_beyond()) {
    auto outline = outline_of(*store.find(key), numbers, request.outline_beyond());
    if (outline) return *std::move(outline);
  }
  wire::Listing page = page_of(store, key, numbers, request);
  if (request.verify() || request.stamp() != 0) page.set_integrity(store.find(key)->integrity);
  return page;
}

}  // namespace shardkeep
