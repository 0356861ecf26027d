// Joins small holes into one that takes a new fragment, by moving the fragments between them.
#include <algorithm>
#include <vector>

#include "core/store/store.h"

namespace shardkeep {
namespace {

// Bounds the time for a stretch of tiny fragments. The next attempt profits from what was done.
constexpr size_t kMostMovedFragments = 16'384;

}  // namespace

Bytes Store::receive_buffer(size_t size, Purpose purpose) {
  if (Bytes buffer = arena_.receive_buffer(size, purpose); buffer.size() > 0) return buffer;
  const auto stretch = arena_.find_stretch(size, purpose);
  if (!stretch) return {};
  pack(*stretch);
  return arena_.receive_buffer(size, purpose);
}

// Slides the fragments to the upper end. One that would overlap its own copy goes by way of another
// place, so that a crash always finds it whole. The reserve for repair has room for that.
void Store::pack(FreeSpace::Range stretch) {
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
bool Store::move_fragment(HeldRecord& record, std::optional<uint64_t> below) {
  auto entry = arena_.entry_at(record.fragment_entry);
  const auto copy = entry ? arena_.copy_fragment(record.fragment, below) : std::nullopt;
  if (!copy) return false;
  entry->mutable_fragment()->set_offset(copy->offset());
  const auto added = arena_.add_entry(*entry, Purpose::kRepair);
  if (!added) {
    arena_.remove_fragment(*copy);
    return false;
  }
  arena_.remove_entry(std::exchange(record.fragment_entry, *added));
  arena_.remove_fragment(std::exchange(record.fragment, *copy));
  runtime_.counters.add("store.moved_bytes", copy->size());
  return true;
}

}  // namespace shardkeep
