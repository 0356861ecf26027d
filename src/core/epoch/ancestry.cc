#include "core/epoch/ancestry.h"

#include <algorithm>
#include <utility>

#include "core/paxos/mark.h"
#include "wire/extent.h"
#include "wire/lineage.h"

namespace shardkeep::epoch {

Ancestry::Ancestry(const wire::Manifest& snapshot, const Traces& traces) {
  const Trace* newest = nullptr;
  auto latest = std::pair(snapshot.recoveries(), open_extent(snapshot).position());
  for (const auto& [id, trace] : traces) {
    if (!trace.past || std::pair(trace.recoveries, trace.position) <= latest) continue;
    latest = {trace.recoveries, trace.position};
    newest = &trace;
  }
  if (!newest) return;
  missing_ = numbers_in(newest->past->missing());
  if (const wire::Mark* cut = newest->cut_at(newest->position - 1); cut && length_of(*cut) == 0)
    missing_.add(newest->position - 1, newest->position);
  counts_[UINT64_MAX] = newest->recoveries;
  for (const Trace* next = newest; next;) next = add_cuts(*next->past, traces);

  // An earlier rollback, to another snapshot, may have given up extents of this one.
  // Those that release 0.3.0 placed state no count, but such a rollback's are above the snapshot's.
  const bool goes_on_from_it = std::ranges::all_of(snapshot.extents(), [&](const auto& extent) {
    const uint32_t count = counts_.lower_bound(extent.position())->second;
    return lacks(extent.position()) || (extent.has_recoveries() ? count == extent.recoveries()
                                                                : count <= snapshot.recoveries());
  });
  if (goes_on_from_it) return;
  counts_.clear();
  missing_ = {};
}

const Trace* Ancestry::add_cuts(const wire::Past& past, const Traces& traces) {
  const uint64_t known_from = counts_.begin()->first;
  for (const wire::Cut& cut : past.cuts()) counts_.emplace(cut.position(), cut.recoveries());
  const auto [position, recoveries] = *counts_.begin();
  if (past.cuts_size() < kMaxCuts || position == known_from) return nullptr;
  for (const auto& [id, trace] : traces) {
    if (trace.past && trace.position == position && trace.recoveries == recoveries) return &trace;
  }
  return nullptr;
}

bool Ancestry::has(uint64_t position, uint32_t recoveries) const {
  return !counts_.empty() && counts_.lower_bound(position)->second == recoveries;
}

bool Ancestry::lacks(uint64_t position) const {
  return position < UINT32_MAX && missing_.contains(position);
}

}  // namespace shardkeep::epoch
