#include "core/session/records/log_cache.h"

#include <algorithm>

#include "core/paxos/mark.h"
#include "core/session/tuning.h"

namespace shardkeep {
namespace {

size_t size_in_records(const Log& log) {
  size_t records = length_of(log.mark());
  for (const wire::Extent& extent : log.manifest().extents()) {
    records += kCachedRecordsPerExtent + length_of(extent.mark());
  }
  return records;
}

}  // namespace

// A log with a gap is not kept, because its next owner has to wait for the missing headers anew.
void LogCache::keep(std::shared_ptr<const Log> log) {
  take(log->manifest());
  const size_t records = size_in_records(*log);
  if (records > max_records_ || log->last_gap()) return;
  for (records_ += records; records_ > max_records_; entries_.pop_front()) {
    records_ -= entries_.front().records;
  }
  entries_.push_back({std::move(log), records});
}

std::shared_ptr<const Log> LogCache::take(const wire::Manifest& manifest) {
  const auto found = std::ranges::find(
      entries_, manifest.id(), [](const Entry& entry) { return entry.log->manifest().id(); });
  if (found == entries_.end()) return nullptr;
  std::shared_ptr<const Log> log = std::move(found->log);
  records_ -= found->records;
  entries_.erase(found);
  return has_same_extents(log->manifest(), manifest) ? log : nullptr;
}

Pending LogCache::lend(const Log& log) {
  return on_destruction(
      [this, entry = lent_.emplace(log.manifest().id(), &log)] { lent_.erase(entry); });
}

const Log* LogCache::find_lent(const wire::Manifest& manifest) const {
  for (auto [at, end] = lent_.equal_range(manifest.id()); at != end; ++at) {
    const Log& log = *at->second;
    if (log.manifest().recoveries() == manifest.recoveries() && !log.last_gap()) return &log;
  }
  return nullptr;
}

void LogCache::share_base(Log& log, const wire::SessionView& view) {
  const auto base_of = [](const auto& of) { return of.manifest().bases().rbegin()->snapshot(); };
  const auto& extents = view.manifest().extents();
  if (view.ancestors().empty() || std::ranges::any_of(extents, is_unknown_ancestor)) return;
  if (const auto found = base_by_snapshot_.find(base_of(view)); found != base_by_snapshot_.end()) {
    bases_.splice(bases_.end(), bases_, found->second);
    const std::shared_ptr<Log>& known = found->second->log;
    return known->last_gap() ? log.teach(known) : log.copy_headers_of(*known);
  }
  const auto base = std::make_shared<Log>();
  base->begin_at_base(view);
  const size_t records = size_in_records(*base);
  if (records > max_records_) return;
  for (records_of_bases_ += records; records_of_bases_ > max_records_; bases_.pop_front()) {
    records_of_bases_ -= bases_.front().records;
    base_by_snapshot_.erase(base_of(*bases_.front().log));
  }
  base_by_snapshot_[base_of(view)] = bases_.insert(bases_.end(), {base, records});
  log.teach(base);
}

bool has_same_extents(const wire::Manifest& a, const wire::Manifest& b) {
  return std::ranges::equal(a.extents(), b.extents(), {}, &wire::Extent::id, &wire::Extent::id);
}

}  // namespace shardkeep
