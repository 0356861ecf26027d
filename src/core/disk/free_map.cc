#include "core/disk/free_map.h"

#include <optional>

#include "base/check.h"
#include "core/disk/disk.h"

namespace shardkeep::disk {
namespace {

uint64_t first_page_of(Range hole) {
  return (hole.start + kDiskPageBytes - 1) / kDiskPageBytes * kDiskPageBytes;
}

uint64_t bytes_in_pages(Range hole) {
  const uint64_t end = hole.end / kDiskPageBytes * kDiskPageBytes;
  return end - std::min(end, first_page_of(hole));
}

}  // namespace

std::vector<Range> FreeMap::take(uint64_t bytes) {
  check(bytes % kDiskPageBytes == 0 && bytes <= free_bytes_, "pages were reserved for a commit");
  std::vector<Range> taken;
  while (bytes > 0) {
    const auto fit = by_pages_.lower_bound({bytes, 0});
    const auto [size, start] = fit == by_pages_.end() ? *by_pages_.rbegin() : *fit;
    const Range hole{start, ends_.at(start)};
    const Range part{first_page_of(hole), first_page_of(hole) + std::min(size, bytes)};
    remove(hole);
    add({hole.start, part.start});
    add({part.end, hole.end});
    taken.push_back(part);
    bytes -= part.end - part.start;
  }
  return taken;
}

bool FreeMap::give_back(Range range) {
  const auto next = ends_.lower_bound(range.start);
  const auto hole_at = [](auto entry) {
    return std::optional<Range>({entry->first, entry->second});
  };
  const auto above = next == ends_.end() ? std::nullopt : hole_at(next);
  const auto below = next == ends_.begin() ? std::nullopt : hole_at(std::prev(next));
  if ((above && above->start < range.end) || (below && below->end > range.start)) return false;
  if (above && above->start == range.end) {
    remove(*above);
    range.end = above->end;
  }
  if (below && below->end == range.start) {
    remove(*below);
    range.start = below->start;
  }
  add(range);
  return true;
}

void FreeMap::add(Range hole) {
  if (hole.start == hole.end) return;
  changes_[hole.start] = ends_[hole.start] = hole.end;
  by_pages_.emplace(bytes_in_pages(hole), hole.start);
  free_bytes_ += bytes_in_pages(hole);
}

void FreeMap::remove(Range hole) {
  changes_[hole.start] = 0;
  ends_.erase(hole.start);
  by_pages_.erase({bytes_in_pages(hole), hole.start});
  free_bytes_ -= bytes_in_pages(hole);
}

}  // namespace shardkeep::disk
