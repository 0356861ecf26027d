#include "core/repair/steward/remains_watch.h"

#include "core/repair/context/stewardship.h"
#include "core/repair/steward/safety.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {

RemainsWatch::RemainsWatch(RepairContext& ctx)
    : ctx_(ctx), subscription_(ctx.cache.on_change([this](const std::string& session) {
        const ManifestRead* read = ctx_.cache.find(session);
        if (read && is_beyond_repair(read->manifest.get())) {
          sessions_.insert(session);
        } else {
          sessions_.erase(session);
        }
      })) {}

// A rollback's own rules cover a session that has vanished (holder/sparing.h).
bool RemainsWatch::is_beyond_repair(const wire::Manifest* manifest) const {
  return manifest && !manifest->evictable() && !has_vanished(*manifest) &&
         !may_regain_a_majority(open_extent(*manifest), ctx_.membership);
}

bool RemainsWatch::has_records_of(const wire::Manifest& manifest) const {
  const auto held = ctx_.store.sessions().find(manifest.name());
  return held != ctx_.store.sessions().end() &&
         std::ranges::any_of(held->second, [&](HoldingKey key) {
           const HoldingView& holding = *ctx_.store.find(key);
           return holding.state.session_id() == manifest.id() && holding.last_record();
         });
}

void RemainsWatch::look_at_all() {
  found_at_ = ctx_.now();
  sessions_.clear();
  for (const std::string& session : ctx_.cache.sessions_with_lost_votes()) {
    if (is_beyond_repair(ctx_.cache.glance_at(session).get())) sessions_.insert(session);
  }
}

void RemainsWatch::judge(wire::Safety& safety) {
  const std::pair members(view_of(ctx_.membership),
                          ctx_.membership.member_list().members_version());
  if (std::exchange(found_in_, members) != members) look_at_all();
  // The hint of a roll, a recovery or a deletion may have been lost.
  std::vector<std::string> to_read;
  int named = 0;
  for (auto at = sessions_.begin(); at != sessions_.end() && named < kMaxNamedInRefusal; ++at) {
    const auto manifest = ctx_.cache.glance_at(*at);
    if (!manifest || !has_records_of(*manifest)) continue;
    ctx_.cache.is_current_as_of(*at, found_at_) ? add_remains(*at, safety)
                                                : add_unread(*at, safety);
    ++named;
    if (!ctx_.cache.is_current_as_of(*at, std::max(found_at_, ctx_.now() - kRetryManifestsAfter)))
      to_read.push_back(*at);
  }
  ctx_.cache.refresh(std::move(to_read));
}

}  // namespace shardkeep::repair
