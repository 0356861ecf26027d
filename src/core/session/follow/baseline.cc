#include "core/session/follow/baseline.h"

#include <algorithm>

#include "core/paxos/mark.h"
#include "core/paxos/ttl.h"
#include "wire/ownership.h"

namespace shardkeep {

Baseline::Baseline(const Log& log)
    : end_(log.end()),
      length_(log.table().size()),
      generation_(generation_of(log.manifest(), log.mark())),
      label_(log.mark().ownership().label()),
      ttl_ms_(ttl_of(log.manifest(), log.mark()).ms()) {}

std::optional<Changes> Baseline::changes_in(const Log& log) const {
  const Baseline now(log);
  const bool has_records = now.end_ != end_;
  Changes changes{now.length_, has_records ? blocks_written_in(log) : std::vector<uint32_t>()};
  const bool has_changed = !changes.indexes.empty() || now.length_ != length_ ||
                           now.generation_ != generation_ || now.label_ != label_ ||
                           now.ttl_ms_ != ttl_ms_ || (has_records && has_a_demotion_in(log));
  return has_changed ? std::optional(std::move(changes)) : std::nullopt;
}

bool Baseline::is_recent(const wire::Extent& extent) const {
  return !is_inherited(extent) && extent.position() >= end_.position;
}

// A block that a new gap hides counts as written, so that its reader learns of the loss.
std::vector<uint32_t> Baseline::blocks_written_in(const Log& log) const {
  RangeSet candidates;
  for (const wire::Extent& extent : log.manifest().extents()) {
    if (is_recent(extent)) candidates.add(log.blocks_maybe_written_in(extent));
  }
  candidates = candidates.below(log.table().size());
  std::vector<Gap> new_gaps = log.gaps();
  std::erase_if(new_gaps, [this](const Gap& gap) { return gap.last < end_; });
  std::vector<uint32_t> written;
  for (const auto [start, end] : candidates.ranges()) {
    for (uint32_t index = start; index < end; ++index) {
      const Version* version = log.table().version(index);
      const auto hides_it = [&](const Gap& gap) { return gap.may_hide(index, version); };
      const bool is_new = version && version->place >= end_ && log.table().origin(index) >= end_;
      if (is_new || std::ranges::any_of(new_gaps, hides_it)) written.push_back(index);
    }
  }
  return written;
}

bool Baseline::has_a_demotion_in(const Log& log) const {
  uint32_t lowest = log.table().size();
  for (const wire::Extent& extent : log.manifest().extents()) {
    const wire::Mark& mark = extent.mark().closed() ? extent.mark() : log.mark();
    if (is_recent(extent) && length_of(mark) > 0) lowest = std::min(lowest, mark.unchanged_below());
  }
  for (uint32_t index = lowest; index < log.table().size(); ++index) {
    if (log.table().demotion(index) >= end_) return true;
  }
  return false;
}

}  // namespace shardkeep
