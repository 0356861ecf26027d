#include "lab/fleet/records.h"

#include "coding/reed_solomon.h"

namespace shardkeep::fleet {

FakeRecord FakeRecord::of(const wire::RecordHeader& header) {
  return {.index = header.has_block() ? header.block().index() : kNone,
          .block_bytes = header.block().size(),
          .demotes = header.has_demotes() ? header.demotes() : kNone,
          .tier = static_cast<uint8_t>(header.block().tier())};
}

wire::RecordHeader FakeRecord::header(RecordId id) const {
  wire::RecordHeader header;
  header.set_number(id.number);
  header.set_ballot(raw(id.ballot));
  if (demotes != kNone) header.set_demotes(demotes);
  if (index == kNone) return header;
  wire::RecordHeader::Block& block = *header.mutable_block();
  block.set_index(index);
  block.set_size(block_bytes);
  block.set_checksum(block_bytes);
  block.set_tier(static_cast<wire::RecordHeader::Class>(tier));
  return header;
}

std::optional<FakeRecord> Records::preloaded(uint32_t number) const {
  if (!preloaded_ || number >= preloaded_->blocks.size()) return std::nullopt;
  const PreloadedExtent::Block block = preloaded_->blocks[number];
  const bool bulk = block.tier == wire::RecordHeader::BULK;
  if (slot_ >= (bulk ? preloaded_->bulk_slots : preloaded_->critical_slots)) return std::nullopt;
  const size_t bytes = fragment_size(block.bytes, static_cast<int>(preloaded_->k));
  return FakeRecord{.fragment = {static_cast<uint32_t>(bytes)},
                    .index = preloaded_->first_index + number,
                    .block_bytes = block.bytes,
                    .tier = static_cast<uint8_t>(block.tier),
                    .state = FakeRecord::State::kHeld};
}

std::optional<FakeRecord> Records::find(RecordId id) const {
  const auto found = changed_.find(id);
  if (found == changed_.end()) return id.ballot == Ballot{} ? preloaded(id.number) : std::nullopt;
  if (found->second.state == FakeRecord::State::kErased) return std::nullopt;
  return found->second;
}

Records::Cursor Records::first_preloaded(RecordId from) const {
  if (!preloaded_ || slot_ >= preloaded_->critical_slots) return std::nullopt;
  for (uint64_t number = uint64_t{from.number} + (from.ballot != Ballot{});
       number < preloaded_->blocks.size(); ++number) {
    const RecordId id{static_cast<uint32_t>(number)};
    if (const auto record = preloaded(id.number)) return std::pair(id, *record);
  }
  return std::nullopt;
}

Records::Cursor Records::lower_bound(RecordId id) const {
  const Cursor old = first_preloaded(id);
  const auto changed = changed_.lower_bound(id);
  if (changed == changed_.end() || (old && old->first < changed->first)) return old;
  if (changed->second.state == FakeRecord::State::kErased) return upper_bound(changed->first);
  return std::pair(changed->first, changed->second);
}

Records::Cursor Records::last() const {
  const auto newest = changed_.rbegin();
  const bool is_last = newest != changed_.rend() &&
                       newest->second.state != FakeRecord::State::kErased &&
                       !first_preloaded(newest->first);
  if (is_last) return std::pair(newest->first, newest->second);
  Cursor found;
  for (Cursor at = begin(); at; at = upper_bound(at->first)) found = at;
  return found;
}

}  // namespace shardkeep::fleet
