#include "core/repair/scan/block_table.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "core/paxos/snapshots.h"

namespace shardkeep::repair {

template <typename Counted>
void BlockTable::add_to_counts(const Counted& entry, int times) {
  if (!entry.counted) return;
  (entry.margin < 0 ? counts_.lost : counts_.by_margin.at(entry.margin)) += times;
  if (entry.degraded) counts_.degraded += times;
}

void BlockTable::begin(const wire::Manifest& manifest, const wire::Mark& mark) {
  inherited_ = inherited_blocks(manifest);
  if (manifest.has_forkable())
    shared_.emplace(manifest.forkable(), moment_of(open_extent(manifest).position(), mark));
}

void BlockTable::enter_older(uint64_t position, const KeptRecords::IsInLog& is_in_log) {
  if (shared_) shared_->walk().enter(position, is_in_log);
}

void BlockTable::weigh(const wire::RecordHeader& header) {
  ++weighed_;
  weighed_bytes_ += header.block().size();
}

void BlockTable::resize(uint32_t blocks) {
  if (shared_ && shared_->walk().has_only_snapshots()) blocks = 0;
  if (std::exchange(size_, blocks) <= blocks) return;
  entries_.for_each(blocks, [this](uint32_t /*index*/, const Entry& entry) {
    add_to_counts(entry, -1);
    if (entry.certain) --certain_blocks_;
    if (shared_ && entry.has_record) ++superseded_;
  });
  entries_.erase_from(blocks);
}

void BlockTable::learn_older(ExtentId extent, const wire::RecordHeader& header) {
  has_a_truncation_ |= !header.has_block() && !header.has_demotes();
  if (header.has_demotes() && header.demotes() < size_)
    entries_[header.demotes()].is_demoted = true;
  if (shared_ && header.has_block()) {
    const auto fate = shared_->at(extent, header.number()).fate = shared_->walk().fate_of(header);
    const uint32_t index = header.block().index();
    if (fate == KeptRecords::Fate::kKept && (index >= size_ || place_of(index))) ++superseded_;
    weigh(header);
  }
  if (!header.has_block() || header.block().index() >= size_) return;
  Entry& entry = entries_[header.block().index()];
  if (entry.has_record) return;
  set_record(entry, extent, header.number(),
             header.block().index() < hidden_from_.value_or(UINT32_MAX));
  entry.is_pinned = header.block().tier() == wire::RecordHeader::PINNED && !entry.is_demoted;
}

void BlockTable::note_gap(uint32_t lowest_block, uint32_t number) {
  if (shared_ && !hides_a_snapshots_block_)
    hides_a_snapshots_block_ = shared_->walk().may_hide_a_snapshots_block(number, lowest_block);
  hidden_from_ = std::min(lowest_block, hidden_from_.value_or(lowest_block));
}

uint32_t BlockTable::inherited_between(uint32_t from, uint32_t end) const {
  end = std::min({end, inherited_, size_, hidden_from_.value_or(UINT32_MAX)});
  if (from >= end) return 0;
  uint32_t blocks = end - from;
  entries_.for_each(from, [&](uint32_t index, const Entry& entry) {
    if (index < end && entry.has_record) --blocks;
  });
  return blocks;
}

uint32_t BlockTable::untraced_blocks() const {
  return std::max(size_ - certain_blocks_ - inherited_between(0, size_),
                  hides_a_snapshots_block_ ? 1U : 0U);
}

void BlockTable::learn_newer(ExtentId extent, const wire::RecordHeader& header) {
  if (shared_ && header.has_block()) {
    if (header.block().index() >= size_ || place_of(header.block().index())) ++superseded_;
    weigh(header);
  }
  if (header.has_block() && header.block().index() < size_) {
    Entry& entry = entries_[header.block().index()];
    set_record(entry, extent, header.number(), true);
    entry.is_pinned = header.block().tier() == wire::RecordHeader::PINNED;
    entry.is_protected = header.block().tier() != wire::RecordHeader::BULK;  // By R2.
  }
  if (header.has_demotes() && header.demotes() < size_)
    entries_[header.demotes()].is_pinned = false;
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
  if (!shared_) return is_current(extent, header);
  return header.has_block() && !shared_->is_dead(extent, header.number());
}

bool BlockTable::is_current(ExtentId extent, const wire::RecordHeader& header) const {
  const auto place = header.has_block() ? place_of(header.block().index()) : std::nullopt;
  return place && place->extent == extent && place->number == header.number();
}

bool BlockTable::is_critical(uint32_t index) const {
  const Entry* entry = entries_.find(index);
  return shared_ || is_critical_block(entry && entry->is_pinned, index, size_, window_);
}

// It visits only the entries that exist, because a forged mark may claim millions of blocks.
WindowState BlockTable::window_state() const {
  const uint32_t last = size_ - std::min(size_, window_.last);
  uint32_t unprotected = std::min(window_.first, last) + size_ - last;
  unprotected -=
      inherited_between(0, std::min(window_.first, last)) + inherited_between(last, size_);
  bool is_short = false;
  entries_.for_each(window_.first > 0 ? 0 : last, [&](uint32_t index, const Entry& entry) {
    if (index >= size_ || !is_in_window(index) || !entry.certain) return;
    unprotected -= entry.is_protected ? 1 : 0;
    is_short |= !entry.is_protected && (!entry.counted || entry.margin >= 0);
  });
  if (unprotected == 0) return WindowState::kProtected;
  return is_short ? WindowState::kShort : WindowState::kOnlyLost;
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

void BlockTable::count_shared(ExtentId extent, uint32_t number, int margin, bool degraded) {
  SharedRecords::Entry& entry = shared_->at(extent, number);
  add_to_counts(entry, -1);
  entry.counted = entry.fate == KeptRecords::Fate::kInSnapshot;
  entry.margin = static_cast<int8_t>(margin);
  entry.degraded = degraded;
  add_to_counts(entry, 1);
}

}  // namespace shardkeep::repair
