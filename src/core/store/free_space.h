// Allocates ranges of a region that grows from zero. It touches none of the memory, and its state
// is not stored: a restart rebuilds it from the ranges that are in use.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

namespace shardkeep {

class FreeSpace {
 public:
  struct Range {
    uint64_t start = 0;
    uint64_t end = 0;
  };

  // Takes from the smallest hole that fits, and among equals from the one freed last, which is the
  // likeliest to be in a cache. Only if none fits does the region grow, up to `max_end`.
  std::optional<uint64_t> take(uint64_t size, uint64_t max_end);
  // Takes from the hole that begins at `start`, which must be large enough, or from the end.
  void take_at(uint64_t start, uint64_t size);
  void give_back(uint64_t start, uint64_t size);

  // For a restart: marks a range as used, unless it starts before `end()`.
  bool claim(uint64_t start, uint64_t size);

  uint64_t end() const { return end_; }
  uint64_t used_bytes() const { return used_bytes_; }
  uint64_t largest_hole() const { return by_fit_.empty() ? 0 : by_fit_.rbegin()->size; }
  // The first hole that begins at `start` or later.
  std::optional<Range> hole_from(uint64_t start) const;
  // The bytes in holes that are too small for `size`.
  uint64_t bytes_in_holes_below(uint64_t size) const;
  size_t index_bytes() const;

 private:
  struct Hole {
    uint64_t start;
    uint64_t size;
    uint64_t freed_at;
    bool operator<(const Hole& other) const {
      return size != other.size ? size < other.size : freed_at > other.freed_at;
    }
  };

  void add_hole(uint64_t start, uint64_t size);
  void remove_hole(Hole hole);

  std::map<uint64_t, Hole> by_start_;  // No two touch, and none touches the end.
  std::set<Hole> by_fit_;
  std::map<uint64_t, uint64_t> holes_by_size_;  // How many there are of each size.
  uint64_t end_ = 0;
  uint64_t used_bytes_ = 0;
  uint64_t holes_made_ = 0;
};

}  // namespace shardkeep
