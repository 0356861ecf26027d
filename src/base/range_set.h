// A set of numbers that is stored as ranges, for sets that consist mostly of consecutive numbers.
#pragma once

#include <cstdint>
#include <vector>

namespace shardkeep {

// Memory depends on the number of ranges and not on their length, so a false range from another
// process costs nothing. Adding in rising order takes constant time.
class RangeSet {
 public:
  // From `start` up to, but not including, `end`.
  struct Range {
    uint32_t start = 0;
    uint32_t end = 0;
    bool operator==(const Range&) const = default;
  };

  RangeSet() = default;
  RangeSet(uint32_t start, uint32_t end) { add(start, end); }

  // In rising order. None is empty, and no two touch.
  const std::vector<Range>& ranges() const { return ranges_; }
  bool empty() const { return ranges_.empty(); }
  bool contains(uint32_t number) const;
  bool operator==(const RangeSet&) const = default;

  void add(uint32_t start, uint32_t end);
  void add(const RangeSet& other);
  RangeSet without(const RangeSet& other) const;
  RangeSet below(uint32_t end) const { return without({end, UINT32_MAX}); }
  // The `count` lowest numbers, or all if there are fewer.
  RangeSet lowest(uint32_t count) const;

 private:
  std::vector<Range> ranges_;
};

}  // namespace shardkeep
