// Joins small holes into one that takes a new fragment, by moving the fragments between them.
// Also moves the border between the table and the fragments, when one side has the other's memory.
#include <algorithm>
#include <queue>
#include <vector>

#include "core/store/store.h"

namespace shardkeep {
namespace {

// Bounds the time for a stretch of tiny fragments. The next attempt profits from what was done.
constexpr size_t kMostMovedFragments = 16'384;
// Finding what to move takes a walk over the index, so the table is lowered by more than is needed.
constexpr uint64_t kExtraTableBytesFreed = 128 * kKiB;
// The same bound for entries, beyond those that the fragment's own size takes.
constexpr uint64_t kMostTableBytesFreed = kMiB;
// The fragments that begin within so many bytes of the lowest are raised together.
constexpr uint64_t kRaisedBytes = 64 * kKiB;

}  // namespace

Bytes Store::receive_buffer(size_t size, Purpose purpose) {
  if (Bytes buffer = arena_.receive_buffer(size, purpose); buffer.size() > 0) return buffer;
  if (const auto stretch = arena_.find_stretch(size, purpose)) {
    pack(*stretch);
  } else if (const auto end = arena_.table_in_the_way(size, purpose)) {
    lower_table(*end, size);
  }
  return arena_.receive_buffer(size, purpose);
}

// A truncation takes an entry and frees fragments. If the table could not have their memory, a full
// node would soon take no more truncations.
std::optional<Place> Store::add_entry(const wire::StoredEntry& entry, Purpose purpose) {
  if (const auto place = arena_.add_entry(entry, purpose)) return place;
  if (purpose == Purpose::kNewData || !raise_fragments()) return std::nullopt;
  return arena_.add_entry(entry, purpose);
}

// Moves the lowest fragments into holes. Returns whether that has made room for the table.
bool Store::raise_fragments() {
  const uint64_t lowest = arena_.lowest_fragment();
  const auto fits = [this](Place place) { return place.size() <= arena_.largest_fragment_hole(); };
  if (arena_.largest_fragment_hole() == 0 || (unraised_.offset() == lowest && !fits(unraised_)))
    return false;
  std::vector<HeldRecord*> records = records_within({lowest, lowest + kRaisedBytes});
  std::ranges::reverse(records);
  for (HeldRecord* record : records) {
    if (record->fragment.offset() != arena_.lowest_fragment()) break;
    if (!fits(record->fragment)) unraised_ = record->fragment;
    if (!fits(record->fragment) || !move_fragment(*record, std::nullopt)) break;
  }
  return arena_.lowest_fragment() > lowest;
}

template <typename Visit>
void Store::for_each_entry(Visit visit) {
  if (!anchor_entry_.empty()) visit(anchor_entry_);
  for (auto& [key, holding] : holdings_) {
    visit(holding.entry);
    for (auto& [id, record] : holding.records) {
      visit(record.header_entry);
      if (record.has_fragment()) visit(record.fragment_entry);
    }
  }
}

// Always moves the highest entry, so every move lowers the table by at least that entry's size. If
// no hole fits it, the entries after the first hole are moved away, which makes that one grow.
void Store::lower_table(uint64_t end, uint64_t least_bytes) {
  const uint64_t bytes = least_bytes + kMostTableBytesFreed;
  const uint64_t from = std::max(end - std::min(end, kExtraTableBytesFreed),
                                 arena_.table_end() - std::min(arena_.table_end(), bytes));
  const uint64_t first_hole = arena_.first_table_hole();
  const auto is_lower = [](const Place* a, const Place* b) { return a->offset() < b->offset(); };
  std::priority_queue<Place*, std::vector<Place*>, decltype(is_lower)> highest(is_lower);
  std::vector<Place*> lowest;
  for_each_entry([&](Place& entry) {
    if (entry.offset() + entry.size() > from) {
      highest.push(&entry);
    } else if (first_hole < entry.offset() && entry.offset() < first_hole + bytes) {
      lowest.push_back(&entry);
    }
  });
  std::ranges::sort(lowest, is_lower);
  const auto move = [&](Place* entry) {
    if (!arena_.move_entry(*entry)) return false;
    runtime_.counters.add("store.moved_entries");
    if (entry->offset() + entry->size() > from) highest.push(entry);
    return true;
  };
  for (auto next = lowest.begin(); !highest.empty();) {
    Place* top = highest.top();
    highest.pop();
    if (move(top)) continue;
    if (next == lowest.end()) return;
    highest.push(top);
    move(*next++);
  }
}

// Those whose fragments begin there, the highest first.
std::vector<HeldRecord*> Store::records_within(FreeSpace::Range stretch) {
  std::vector<HeldRecord*> records;
  for (auto& [key, holding] : holdings_) {
    for (auto& [id, record] : holding.records) {
      const uint64_t offset = record.fragment.offset();
      if (!record.fragment.empty() && stretch.start <= offset && offset < stretch.end)
        records.push_back(&record);
    }
  }
  std::ranges::sort(records, std::greater(),
                    [](const HeldRecord* record) { return record->fragment.offset(); });
  return records;
}

// Slides the fragments to the upper end. One that would overlap its own copy goes by way of another
// place, so that a crash always finds it whole. The reserve for repair has room for that.
void Store::pack(FreeSpace::Range stretch) {
  std::vector<HeldRecord*> records = records_within(stretch);
  records.resize(std::min(records.size(), kMostMovedFragments));
  uint64_t below = stretch.end;
  for (HeldRecord* record : records) {
    const uint64_t cell = round_up(record->fragment.size(), kFragmentAlignment);
    const bool would_overlap = record->fragment.offset() + 2 * cell > below;
    if (would_overlap && !move_fragment(*record, std::nullopt)) return;
    if (!move_fragment(*record, below)) return;
    below -= cell;
  }
}

// The checksum is carried over, so damage stays visible. A start that finds both entries keeps one.
// As with a vote, the new entry only replaces another, and does not stay in the reserve.
bool Store::move_fragment(HeldRecord& record, std::optional<uint64_t> below) {
  auto entry = arena_.entry_at(record.fragment_entry);
  const auto copy = entry ? arena_.copy_fragment(record.fragment, below) : std::nullopt;
  if (!copy) return false;
  entry->mutable_fragment()->set_offset(copy->offset());
  const auto added = arena_.add_entry(*entry, Purpose::kVote);
  if (!added) {
    arena_.remove_fragment(*copy);
    return false;
  }
  arena_.remove_entry(std::exchange(record.fragment_entry, *added));
  if (added->offset() + round_up(added->size(), kEntryAlignment) == arena_.table_end())
    arena_.move_entry(record.fragment_entry);
  arena_.remove_fragment(std::exchange(record.fragment, *copy));
  runtime_.counters.add("store.moved_bytes", copy->size());
  return true;
}

}  // namespace shardkeep
