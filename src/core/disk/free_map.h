// The ranges of a disk's file that no fragment has. It gives out only whole pages, so no write ever
// touches a page that has a part of another fragment.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "core/store/free_space.h"

namespace shardkeep::disk {

using Range = FreeSpace::Range;

class FreeMap {
 public:
  // Takes the smallest hole that fits, and the largest ones until one does. `bytes` is a multiple
  // of the page, and no more than is free.
  std::vector<Range> take(uint64_t bytes);
  // Returns false, and changes nothing, if a part of the range is free already.
  bool give_back(Range range);

  uint64_t free_bytes() const { return free_bytes_; }  // In whole pages.
  const std::map<uint64_t, uint64_t>& ranges() const { return ends_; }
  // The holes that have changed since the last call: each start with its end, or with 0 if no hole
  // starts there any more.
  std::map<uint64_t, uint64_t> take_changes() { return std::exchange(changes_, {}); }

 private:
  void add(Range hole);
  void remove(Range hole);

  std::map<uint64_t, uint64_t> ends_;                 // By start. No two holes touch.
  std::set<std::pair<uint64_t, uint64_t>> by_pages_;  // The bytes in whole pages, and the start.
  std::map<uint64_t, uint64_t> changes_;
  uint64_t free_bytes_ = 0;
};

}  // namespace shardkeep::disk
