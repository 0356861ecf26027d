#include "core/repair/eviction/draft_sweeper.h"

#include "core/paxos/rounds.h"
#include "core/repair/context/stewardship.h"
#include "core/repair/tuning.h"
#include "core/session/sessions.h"
#include "wire/draft.h"

namespace shardkeep::repair {

DraftSweeper::DraftSweeper(RepairContext& ctx)
    : ctx_(ctx),
      subscription_(
          ctx.cache.on_change([this](const std::string& session) { on_manifest(session); })) {}

const ManifestRead* DraftSweeper::find_unfinished(const std::string& session) const {
  const ManifestRead* read = ctx_.cache.find(session);
  if (!read || !read->manifest) return nullptr;
  return is_unpublished(*read->manifest) || read->manifest->heir() != 0 ? read : nullptr;
}

void DraftSweeper::on_manifest(const std::string& session) {
  const ManifestRead* read = find_unfinished(session);
  // A draft that has been published may get an heir before this node has heard of either.
  if (read && read->manifest->heir() != 0) return visit_after(session, kHeirWaitsForItsOwner);
  if (!read) watched_.erase(session);
  if (read && !watched_.contains(session)) visit_after(session, kDraftAbandonedAfter);
}

void DraftSweeper::visit_after(const std::string& session, Duration pause) {
  watched_[session].timer = ctx_.runtime.clock.after(pause, [this, session] { visit(session); });
}

void DraftSweeper::visit(const std::string& session) {
  watched_.erase(session);
  const ManifestRead* read = find_unfinished(session);
  if (!read) return;
  visit_after(session, kDraftVisitPeriod);
  const wire::Manifest& manifest = *read->manifest;
  if (!ctx_.membership.ready() || steward_of(manifest, ctx_.membership) != ctx_.self()) return;
  Watch& watch = watched_[session];
  if (manifest.heir() != 0) {
    ctx_.runtime.counters.add("drafts.replacements_taken_on");
    watch.step =
        delete_session(ctx_.client, view_of(ctx_, *read), kDraftVisitPeriod, [](const Status&) {});
    return;
  }
  const auto discard = [this, &watch, session, id = SessionId{manifest.id()}] {
    ctx_.runtime.counters.add("drafts.abandoned");
    watch.step = ctx_.manifests.discard(
        session, id, [this, session](const auto&) { ctx_.cache.refresh({session}); });
  };
  if (!may_regain_a_majority(open_extent(manifest), ctx_.membership)) return discard();
  watch.slots = std::make_unique<Slots>(ctx_.client.peers, view_of(ctx_, *read));
  watch.step = peek_round(*watch.slots, [discard](const Tally& tally) {
    const bool is_idle = tally.untouched_ms >= static_cast<uint64_t>(kDraftAbandonedAfter / 1ms);
    if (tally.outcome == Tally::Outcome::kMajority && is_idle) discard();
  });
}

}  // namespace shardkeep::repair
