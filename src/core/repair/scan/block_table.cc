#include "core/repair/scan/block_table.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace shardkeep::repair {

void BlockTable::resize(uint32_t blocks) {
  if (std::exchange(size_, blocks) <= blocks) return;
  entries_.for_each(blocks, [this](uint32_t /*index*/, const Entry& entry) {
    add_to_counts(entry, -1);
    if (entry.certain) --certain_blocks_;
  });
  entries_.erase_from(blocks);
}

void BlockTable::set_window(uint32_t critical_first, uint32_t critical_last) {
  critical_first_ = critical_first;
  critical_last_ = critical_last;
}

void BlockTable::learn_older(ExtentId extent, const wire::RecordHeader& header) {
  if (header.has_departs()) departed_ = std::max(departed_.value_or(0), header.departs());
  const auto note_request = [&](Entry& entry, uint32_t index) {
    entry.on_request = header.bulk_on_request();
    entry.has_departed = index <= departed_;
  };
  if (header.has_demotes() && header.demotes() < size_) {
    Entry& demoted = entries_[header.demotes()];
    if (!demoted.has_record && !demoted.bulk) note_request(demoted, header.demotes());
    if (!demoted.has_record) demoted.bulk = true;
  }
  if (!header.has_block() || header.block().index() >= size_) return;
  Entry& entry = entries_[header.block().index()];
  if (entry.has_record) return;
  set_record(entry, extent, header.number(),
             header.block().index() < hidden_from_.value_or(UINT32_MAX));
  if (!entry.bulk) note_request(entry, header.block().index());
  if (header.block().tier() == wire::RecordHeader::BULK) entry.bulk = true;
}

void BlockTable::note_gap(uint32_t lowest_block) {
  hidden_from_ = std::min(lowest_block, hidden_from_.value_or(lowest_block));
}

void BlockTable::learn_newer(ExtentId extent, const wire::RecordHeader& header) {
  if (header.has_block() && header.block().index() < size_) {
    Entry& entry = entries_[header.block().index()];
    set_record(entry, extent, header.number(), true);
    entry.bulk = header.block().tier() == wire::RecordHeader::BULK;
    entry.on_request = header.bulk_on_request();
    entry.has_departed = false;
  }
  if (header.has_demotes() && header.demotes() < size_) {
    Entry& demoted = entries_[header.demotes()];
    demoted.bulk = true;
    demoted.on_request = header.bulk_on_request();
    demoted.has_departed = false;
  }
  if (!header.has_departs()) return;
  departed_ = std::max(departed_.value_or(0), header.departs());
  // None of the newer records is missing, so each block that leaves has one of its own.
  if (header.departs() < size_) entries_[header.departs()].has_departed = true;
}

// Records arrive extent by extent, so an extent is added to `extents_` once, or a few times if it
// is the open one.
void BlockTable::set_record(Entry& entry, ExtentId extent, uint32_t number, bool certain) {
  if (extents_.empty() || extents_.back() != extent) extents_.push_back(extent);
  check(extents_.size() <= UINT16_MAX, "a table does not outlive so many extents");
  if (certain && !entry.certain) ++certain_blocks_;
  entry.number = number;
  entry.extent = static_cast<uint16_t>(extents_.size() - 1);
  entry.has_record = true;
  entry.certain = certain;
}

std::optional<BlockTable::Place> BlockTable::place_of(uint32_t index) const {
  const Entry* entry = entries_.find(index);
  if (!entry || !entry->has_record) return std::nullopt;
  return Place{extents_[entry->extent], entry->number};
}

bool BlockTable::is_live(ExtentId extent, const wire::RecordHeader& header) const {
  const auto place = header.has_block() ? place_of(header.block().index()) : std::nullopt;
  return place && place->extent == extent && place->number == header.number();
}

bool BlockTable::is_critical(uint32_t index) const {
  const Entry* entry = entries_.find(index);
  if (!entry || !entry->has_record) return false;
  const bool stays_bulk = entry->on_request && (index < critical_first_ || !entry->has_departed);
  return !entry->bulk || (size_ - index <= critical_last_ && !stays_bulk);
}

void BlockTable::count(uint32_t index, int margin, bool degraded) {
  Entry& entry = entries_[index];
  add_to_counts(entry, -1);
  entry.counted = entry.certain;
  entry.margin = static_cast<int8_t>(margin);
  entry.degraded = degraded;
  add_to_counts(entry, 1);
}

void BlockTable::count_header(int margin) {
  counts_.header_margin = std::min(counts_.header_margin, margin);
}

void BlockTable::add_to_counts(const Entry& entry, int times) {
  if (!entry.counted) return;
  (entry.margin < 0 ? counts_.lost : counts_.by_margin.at(entry.margin)) += times;
  if (entry.degraded) counts_.degraded += times;
}

}  // namespace shardkeep::repair
