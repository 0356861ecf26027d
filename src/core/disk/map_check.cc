// Each byte of the file is free, lent to the index, or one fragment's. Bad memory can put a false
// entry behind a good checksum, so a map that breaks this rule is drawn again from the records.
#include "core/disk/disk_store.h"

namespace shardkeep::disk {

bool DiskStore::is_in_the_file(Range range) const {
  return range.start < range.end && range.end <= label_.file_bytes();
}

// Nothing is lent before the whole map has passed, since that erases the pages.
void DiskStore::read_free_map() {
  FreeMap both;
  bool is_false = false;
  uint64_t bytes = sums_.file_bytes;
  for (const auto& [prefix, map] : {std::pair(kHolePrefix, &free_map_), {kLentPrefix, &lent_}}) {
    disk_->scan(prefix, [&, map = map](auto key, auto value) {
      const Range range = hole_in(key, value);
      is_false |= !is_in_the_file(range) || !both.give_back(range) || !map->give_back(range);
      bytes += range.end - range.start;
    });
    map->take_changes();
  }
  is_false |= bytes != label_.file_bytes();
  free_map_.give_back({label_.file_bytes(), disk_->file_bytes()});
  label_.set_file_bytes(disk_->file_bytes());
  if (is_false) {
    lent_ = {};
    return redraw_free_map();
  }
  // A crash, or a copy of the folder, may have left those pages their space.
  for (const auto& [start, end] : lent_.ranges()) disk_->lend(start, end - start);
}

// It reads all records, and blocks meanwhile. No commit may be on its way to the disk.
void DiskStore::redraw_free_map() {
  runtime_.counters.add("disk.false_maps");
  std::vector<std::pair<Range, FragmentName>> used;
  for (auto& [key, holding] : holdings_) {
    const bool was_loaded = holding.records.has_value();
    for (const auto& [id, record] : records_of(key)) {
      for (const Range range : record.ranges) used.emplace_back(range, FragmentName{key, id});
    }
    if (!was_loaded) unload_records(holding);
  }
  std::ranges::stable_sort(used, {}, [](const auto& one) { return one.first.start; });

  // Of two fragments in one place either may be the true one, so repair replaces both.
  std::set<FragmentName> misplaced;
  const std::pair<Range, FragmentName>* furthest = nullptr;
  for (const auto& one : used) {
    if (!is_in_the_file(one.first)) {
      misplaced.insert(one.second);
      continue;
    }
    if (furthest && furthest->first.end > one.first.start)
      misplaced.insert({one.second, furthest->second});
    if (!furthest || furthest->first.end < one.first.end) furthest = &one;
  }
  for (const auto& [key, id] : misplaced) {
    runtime_.counters.add("store.corrupt_fragments");
    note_damage(key);
    drop_fragment(key, id);
  }

  for (const auto& [start, end] : lent_.ranges()) disk_->take_back(start, end - start);
  for (const std::string_view prefix : {kHolePrefix, kLentPrefix})
    disk_->scan(prefix, [this](auto key, auto /*value*/) { changes_[std::string(key)].reset(); });
  free_map_ = lent_ = {};
  released_.clear();
  uint64_t end = 0;
  for (const auto& [range, name] : used) {
    if (!misplaced.contains(name))
      free_map_.give_back({std::exchange(end, range.end), range.start});
  }
  free_map_.give_back({end, label_.file_bytes()});
}

}  // namespace shardkeep::disk
