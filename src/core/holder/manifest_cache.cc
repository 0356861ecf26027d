#include "core/holder/manifest_cache.h"

#include <algorithm>

#include "core/catalog/share.h"
#include "core/holder/tuning.h"
#include "wire/extent.h"

namespace shardkeep {

ManifestCache::ManifestCache(Runtime runtime, const Storage& store, Manifests& manifests,
                             const Membership& membership)
    : runtime_(runtime), store_(store), manifests_(manifests), membership_(membership) {
  sweep_after(kFirstRefreshDelay);
}

const ManifestRead* ManifestCache::find(const std::string& session) const {
  const auto found = known_.find(session);
  return found == known_.end() ? nullptr : &found->second;
}

Revision ManifestCache::latest_change(const std::string& session) const {
  const auto found = latest_changes_.find(session);
  return found == latest_changes_.end() ? 0 : found->second;
}

Pending ManifestCache::on_change(std::function<void(const std::string&)> changed) {
  return subscribers_.add(std::move(changed));
}

void ManifestCache::learn(const std::string& session, const ManifestRead& read) {
  if (!store_.sessions().contains(session)) return;
  if (read.manifest && shardkeep::awaits_recovery(*read.manifest)) return;
  if (awaits_recovery(session)) unreadable_.erase(session);
  // A manifest that is older than a known change means that etcd was restored. A steward that used
  // it would roll an extent a second time.
  const Revision latest = latest_change(session);
  if (read.manifest && read.changed_at < latest && latest <= read.as_of) {
    std::ignore = manifests_.lost_change(latest);
    return;
  }
  latest_changes_[session] = std::max(latest, read.changed_at);
  const auto [entry, first] = known_.try_emplace(session);
  ManifestRead& known = entry->second;
  if (read.as_of < known.as_of) return;
  known.as_of = read.as_of;
  if (!first && read.changed_at == known.changed_at) return;
  known = read;
  subscribers_.notify(session);
}

void ManifestCache::take(const std::vector<std::string>& sessions, const ManifestReads& reads,
                         std::optional<Time> current_at) {
  for (size_t i = 0; i < sessions.size(); ++i) {
    const std::string& session = sessions[i];
    if (!store_.sessions().contains(session)) continue;
    if (!reads[i]) {
      // A stale copy of etcd may still show the time before the recovery.
      if (reads[i].is(ErrorCode::kLostForNow) && known_.contains(session)) continue;
      unreadable_[session] = {reads[i].error().code, runtime_.clock.now() + kRetryUnreadableAfter};
      continue;
    }
    unreadable_.erase(session);
    learn(session, *reads[i]);
    if (!current_at || !known_.contains(session)) continue;
    Time& at = current_at_.try_emplace(session, *current_at).first->second;
    at = std::max(at, *current_at);
  }
}

bool ManifestCache::is_damaged(const std::string& session) const {
  const auto found = unreadable_.find(session);
  return found != unreadable_.end() && found->second.why == ErrorCode::kLost;
}

bool ManifestCache::awaits_recovery(const std::string& session) const {
  const auto found = unreadable_.find(session);
  return found != unreadable_.end() && found->second.why == ErrorCode::kLostForNow;
}

bool ManifestCache::does_any_await_recovery() const {
  return std::ranges::any_of(
      unreadable_, [](const auto& entry) { return entry.second.why == ErrorCode::kLostForNow; });
}

bool ManifestCache::is_current_as_of(const std::string& session, Time time) const {
  const auto found = current_at_.find(session);
  return found != current_at_.end() && found->second >= time;
}

bool ManifestCache::hear(const wire::ManifestChanged& hint) {
  const auto held = store_.sessions().find(hint.session());
  if (held == store_.sessions().end() || !is_well_formed(hint.manifest()) ||
      hint.manifest().name() != hint.session() || hint.revision() <= 0) {
    return false;
  }
  const bool ours = std::ranges::any_of(held->second, [&](HoldingKey key) {
    return store_.find(key)->state.session_id() == hint.manifest().id();
  });
  if (ours)
    learn(hint.session(),
          {share(hint.manifest(), hint.revision()), hint.revision(), hint.revision()});
  return ours;
}

void ManifestCache::add_later_manifest(const wire::Peek& peek, wire::Reply& reply) const {
  const HoldingView* holding = store_.find({ExtentId{peek.slot().extent()}, peek.slot().slot()});
  const ManifestRead* read = holding ? find(holding->state.session()) : nullptr;
  if (!read || !read->manifest || read->changed_at <= peek.notice().revision()) return;
  *reply.mutable_later_manifest() = hint_of(holding->state.session(), *read).manifest_changed();
}

void ManifestCache::refresh(std::vector<std::string> sessions) {
  if (refresh_ || sessions.empty()) return;
  sessions.resize(std::min(sessions.size(), kManifestsPerRefresh));
  const Time began = runtime_.clock.now();
  refresh_ = manifests_.get_many(sessions, Consistency::kLinearizable, [=, this](auto reads) {
    const Pending finished = std::move(refresh_);
    if (reads) take(sessions, *reads, began);
  });
}

void ManifestCache::forget_unless_held(const std::string& session) {
  if (store_.sessions().contains(session)) return;
  latest_changes_.erase(session);
  current_at_.erase(session);
  unreadable_.erase(session);
  if (known_.erase(session) > 0) subscribers_.notify(session);
}

size_t ManifestCache::index_bytes() const {
  constexpr size_t kParsedSlotBytes = 160;
  size_t bytes = 0;
  for (const auto& [session, read] : known_) {
    bytes += sizeof read + 2 * session.size();
    if (!read.manifest) continue;
    for (const auto& extent : read.manifest->extents()) {
      bytes += (extent.slots_size() + 2) * kParsedSlotBytes;
    }
  }
  return bytes;
}

// Unknown sessions are read first, and from any copy, which needs no quorum. A node that has just
// started knows no manifest, and cannot act as a steward until it does.
void ManifestCache::sweep() {
  if (auto unknown = unknown_sessions(); !unknown.empty()) {
    const bool catching_up = unknown.size() == catch_up_batch();
    read(std::move(unknown), Consistency::kAnyCopy, catching_up);
  } else if (auto next = next_sessions(); !next.empty()) {
    read(std::move(next), Consistency::kLinearizable, false);
  } else {
    sweep_after(std::max(usual_pause(), kRefreshSweepPause));
  }
}

void ManifestCache::read(std::vector<std::string> sessions, Consistency consistency,
                         bool catching_up) {
  runtime_.counters.add("manifest_cache.reads");
  const Time began = runtime_.clock.now();
  step_ = manifests_.get_many(sessions, consistency, [=, this](auto reads) {
    if (!reads) return sweep_after(std::max(usual_pause(), kRefreshSweepPause));
    take(sessions, *reads,
         consistency == Consistency::kAnyCopy ? std::nullopt : std::optional(began));
    // Even while catching up, a node waits ten times as long as etcd took, so that a cluster that
    // starts all at once slows down when etcd does.
    sweep_after(catching_up ? 10 * (runtime_.clock.now() - began) + 10ms : usual_pause());
  });
}

void ManifestCache::sweep_after(Duration pause) {
  step_ = runtime_.clock.after(runtime_.random.around(pause), [this] { sweep(); });
}

Duration ManifestCache::usual_pause() const {
  return kRefreshPausePerMember *
         std::max<int64_t>(std::ssize(membership_.member_list().by_name()), kMinMembersForPacing);
}

size_t ManifestCache::catch_up_batch() const {
  if (!membership_.ready()) return kManifestsPerRefresh;
  const size_t members = membership_.member_list().by_name().size();
  return std::max(kManifestsPerRefresh,
                  kManifestsPerCatchUpOfAll / std::max<size_t>(members, kMinMembersForPacing));
}

std::vector<std::string> ManifestCache::unknown_sessions() const {
  const size_t batch = catch_up_batch();
  std::vector<std::string> unknown;
  for (const auto& [session, holdings] : store_.sessions()) {
    if (known_.contains(session)) continue;
    const auto tried = unreadable_.find(session);
    if (tried == unreadable_.end() || tried->second.retry_at <= runtime_.clock.now())
      unknown.push_back(session);
    if (unknown.size() == batch) break;
  }
  return unknown;
}

std::vector<std::string> ManifestCache::next_sessions() {
  std::vector<std::string> next;
  auto at = known_.upper_bound(swept_up_to_);
  for (; at != known_.end() && next.size() < kManifestsPerRefresh; ++at) next.push_back(at->first);
  swept_up_to_ = next.empty() ? "" : next.back();
  for (const auto& session : next) forget_unless_held(session);
  return next;
}

}  // namespace shardkeep
