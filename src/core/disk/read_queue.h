// The reads that wait for a disk. Each kind has a lane, and the lanes that have reads share the
// disk's bytes by their weights, so that no load starves any of them. A lane that has used less
// than its share goes first, and saves nothing up while it is empty.
#pragma once

#include <algorithm>
#include <deque>

#include "base/check.h"
#include "core/disk/tuning.h"

namespace shardkeep::disk {

// The most urgent comes first.
enum class Lane : uint8_t {
  kCritical,  // A resume's critical blocks.
  kWorking,   // A client's other calls.
  kNoMargin,  // The rebuilding of blocks that the next failure may destroy.
  kListing,   // What a steward verifies while a slot moves.
  kStream,
  kCriticalRepair,
  kBulkRepair,
  kMove,  // Drains and rebalancing.
  kTrim,
  kScrub,
};
static_assert(static_cast<size_t>(Lane::kScrub) + 1 == kLaneWeights.size());

template <typename Read>
class ReadQueue {
 public:
  bool empty() const { return std::ranges::all_of(lines_, &Line::is_empty); }

  void push(Lane lane, Read read) {
    lines_[static_cast<size_t>(lane)].reads.push_back(std::move(read));
  }

  // `bytes_of` says what the read costs its lane.
  template <typename BytesOf>
  Read pop(BytesOf bytes_of) {
    const auto next = std::ranges::min_element(
        lines_, {}, [](const Line& line) { return std::pair(line.is_empty(), line.ahead); });
    check(!next->is_empty(), "a read is taken only if one waits");
    const uint64_t passed = next->ahead;
    for (Line& line : lines_) line.ahead -= std::min(line.ahead, passed);
    Read read = std::move(next->reads.front());
    next->reads.pop_front();
    next->ahead = bytes_of(read) / kLaneWeights[next - lines_.begin()];
    return read;
  }

 private:
  struct Line {
    bool is_empty() const { return reads.empty(); }

    std::deque<Read> reads;
    uint64_t ahead = 0;  // Of its share, in bytes for each unit of weight.
  };

  std::array<Line, kLaneWeights.size()> lines_;
};

}  // namespace shardkeep::disk
