#include "base/range_set.h"

#include <algorithm>

namespace shardkeep {

bool RangeSet::contains(uint32_t number) const {
  const auto found = std::ranges::upper_bound(ranges_, number, {}, &Range::end);
  return found != ranges_.end() && found->start <= number;
}

void RangeSet::add(uint32_t start, uint32_t end) {
  if (start >= end) return;
  if (ranges_.empty() || ranges_.back().end < start) return ranges_.push_back({start, end});
  const auto first = std::ranges::lower_bound(ranges_, start, {}, &Range::end);
  const auto last = std::ranges::upper_bound(ranges_, end, {}, &Range::start);
  if (first == last) {
    ranges_.insert(first, {start, end});
    return;
  }
  *first = {std::min(start, first->start), std::max(end, (last - 1)->end)};
  ranges_.erase(first + 1, last);
}

void RangeSet::add(const RangeSet& other) {
  for (const Range& range : other.ranges_) add(range.start, range.end);
}

RangeSet RangeSet::without(const RangeSet& other) const {
  RangeSet rest;
  for (auto [start, end] : ranges_) {
    auto cut = std::ranges::upper_bound(other.ranges_, start, {}, &Range::end);
    for (; cut != other.ranges_.end() && cut->start < end; ++cut) {
      rest.add(start, cut->start);
      start = cut->end;
    }
    rest.add(start, end);
  }
  return rest;
}

RangeSet RangeSet::lowest(uint32_t count) const {
  RangeSet lowest;
  for (auto range = ranges_.begin(); range != ranges_.end() && count > 0; ++range) {
    const uint32_t taken = std::min(count, range->end - range->start);
    lowest.add(range->start, range->start + taken);
    count -= taken;
  }
  return lowest;
}

}  // namespace shardkeep
