#include "core/store/free_space.h"

#include <limits>

#include "base/check.h"

namespace shardkeep {

std::optional<uint64_t> FreeSpace::take(uint64_t size, uint64_t max_end) {
  const auto fit = by_fit_.lower_bound({0, size, std::numeric_limits<uint64_t>::max()});
  if (fit != by_fit_.end()) {
    const uint64_t start = fit->start;
    take_at(start, size);
    return start;
  }
  if (end_ + size > max_end) return std::nullopt;
  const uint64_t start = end_;
  claim(start, size);
  return start;
}

void FreeSpace::take_at(uint64_t start, uint64_t size) {
  if (start == end_) return void(claim(start, size));
  const Hole hole = by_start_.at(start);
  check(size <= hole.size, "only what is free is taken");
  remove_hole(hole);
  add_hole(hole.start + size, hole.size - size);
  used_bytes_ += size;
}

void FreeSpace::give_back(uint64_t start, uint64_t size) {
  uint64_t stop = start + size;
  check(stop <= end_ && size <= used_bytes_, "only what was taken is given back");
  used_bytes_ -= size;

  if (const auto after = by_start_.find(stop); after != by_start_.end()) {
    stop += after->second.size;
    remove_hole(after->second);
  }
  if (const auto next = by_start_.lower_bound(stop); next != by_start_.begin()) {
    const Hole before = std::prev(next)->second;
    check(before.start + before.size <= start, "nothing is given back twice");
    if (before.start + before.size == start) {
      start = before.start;
      remove_hole(before);
    }
  }
  if (stop == end_) {
    end_ = start;
  } else {
    add_hole(start, stop - start);
  }
}

bool FreeSpace::claim(uint64_t start, uint64_t size) {
  if (start < end_) return false;
  add_hole(end_, start - end_);
  end_ = start + size;
  used_bytes_ += size;
  return true;
}

std::optional<FreeSpace::Range> FreeSpace::hole_from(uint64_t start) const {
  const auto found = by_start_.lower_bound(start);
  if (found == by_start_.end()) return std::nullopt;
  return Range{found->first, found->first + found->second.size};
}

uint64_t FreeSpace::bytes_in_holes_below(uint64_t size) const {
  uint64_t bytes = 0;
  for (const auto& [hole_size, holes] : holes_by_size_) {
    if (hole_size >= size) break;
    bytes += hole_size * holes;
  }
  return bytes;
}

size_t FreeSpace::index_bytes() const {
  constexpr size_t kTwoTreeNodesBytes = 80 + 64;
  return by_start_.size() * kTwoTreeNodesBytes;
}

void FreeSpace::add_hole(uint64_t start, uint64_t size) {
  if (size == 0) return;
  const Hole hole{start, size, ++holes_made_};
  by_start_.emplace(start, hole);
  by_fit_.insert(hole);
  ++holes_by_size_[size];
}

void FreeSpace::remove_hole(Hole hole) {
  by_start_.erase(hole.start);
  by_fit_.erase(hole);
  if (--holes_by_size_[hole.size] == 0) holes_by_size_.erase(hole.size);
}

}  // namespace shardkeep
