#include "core/repair/context/catalog_backlog.h"

#include <algorithm>

#include "core/catalog/fleet_pace.h"
#include "wire/extent.h"

namespace shardkeep::repair {

void CatalogBacklog::on_health(const std::set<NodeId>& nodes) {
  int64_t failed_or_returned = 0;
  Time since = clock_.now();
  for (const NodeId node : nodes) {
    if (membership_.is_up(node) ? down_.erase(node) == 0 : !down_.insert(node).second) continue;
    ++failed_or_returned;
    since = std::min(since, health_.down_since(node).value_or(since));
  }
  std::erase_if(down_, [&](NodeId node) { return !membership_.find(node); });
  if (failed_or_returned == 0) return;

  const int width = cache_.widest_open_extent();
  constexpr Duration kTimePerSession = kWritesPerRepair * kCatalogTimePerWrite;
  const Duration for_one_node = cache_.open_slots() * kTimePerSession;
  ends_ = std::max(ends_, since);
  // However many nodes fail, no more sessions are damaged than there are.
  const auto members = static_cast<int64_t>(membership_.member_list().by_name().size());
  const Duration for_all_sessions = members * for_one_node / width;
  ends_ = std::min(ends_ + failed_or_returned * for_one_node, clock_.now() + for_all_sessions);
  if (ends_ - clock_.now() >= members * kSessionsForGroups * kTimePerSession) large_until_ = ends_;
}

Time CatalogBacklog::turn_to_rebuild(SessionId session) const {
  const Time now = clock_.now();
  const Duration period = (std::max(ends_, now) - now) / (is_large() ? kSpeedupOfGroups : 1);
  return now + place_within(period, raw(session));
}

}  // namespace shardkeep::repair
