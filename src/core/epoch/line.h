// Which extents a session's log went on in after the snapshot (R8). These are pure functions.
#pragma once

#include <vector>

#include "core/epoch/findings.h"

namespace shardkeep::epoch {

struct Link {
  Trace trace;
  wire::Extent extent;  // As it was placed, as far as that is known.
};

struct Line {
  // The snapshot's open extent, and those after it. Each but the last has its final mark or is
  // `gone`, and so is every position between them.
  std::vector<Link> links;
  RangeSet gone;  // Positions whose extents were empty, or have been dropped.
  wire::TimeToLive ttl;
  bool is_cut_short = false;     // The log may have gone on beyond the last link's mark.
  bool strands_records = false;  // Nodes have some of what came then.
  // By empty extents of later recoveries that could not be joined. A newer snapshot may name them.
  uint64_t last_position_taken = 0;
};

Line find_line(const wire::Manifest& snapshot, const Traces& traces);

}  // namespace shardkeep::epoch
