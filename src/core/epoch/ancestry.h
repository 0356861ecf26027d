// Which extents lead up to a session's newest one (R8). Nodes may also hold extents that a recovery
// has given up. Histories part only at a recovery or a rollback, and both change the count of
// recoveries. So the newest extent's cuts say which count the log has in each position.
#pragma once

#include "core/epoch/findings.h"

namespace shardkeep::epoch {

// It includes and excludes nothing if no extent has a past that goes on from the snapshot.
class Ancestry {
 public:
  Ancestry(const wire::Manifest& snapshot, const Traces& traces);

  bool includes(const Trace& trace) const { return has(trace.position, trace.recoveries); }
  bool excludes(const Trace& trace) const { return !includes(trace) && lacks(trace.position); }

 private:
  // Returns the extent that knows the earlier cuts, if this past had no room for all.
  const Trace* add_cuts(const wire::Past& past, const Traces& traces);
  bool has(uint64_t position, uint32_t recoveries) const;
  bool lacks(uint64_t position) const;

  std::map<uint64_t, uint32_t> counts_;  // By the last position that has each.
  RangeSet missing_;
};

}  // namespace shardkeep::epoch
