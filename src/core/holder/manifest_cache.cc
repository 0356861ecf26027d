#include "core/holder/manifest_cache.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>

#include "base/check.h"
#include "core/catalog/share.h"
#include "core/holder/tuning.h"
#include "wire/extent.h"
#include "wire/packed.h"

namespace shardkeep {
namespace {

int64_t parsed_bytes(const wire::Manifest& manifest) {
  constexpr int64_t kParsedSlotBytes = 160;
  int64_t bytes = 0;
  for (const auto& extent : manifest.extents())
    bytes += kParsedSlotBytes * (extent.slots_size() + 2);
  return bytes;
}

std::vector<ExtentSize> sizes_in(const wire::Manifest& manifest) {
  std::vector<ExtentSize> sizes;
  for (const wire::Extent& extent : manifest.extents()) {
    sizes.push_back({extent.id(), static_cast<uint32_t>(extent.ByteSizeLong()),
                     static_cast<uint16_t>(extent.slots_size()), extent.mark().closed()});
  }
  return sizes;
}

std::vector<NodeId> nodes_in_log(const wire::Manifest& manifest) {
  boost::container::flat_set<NodeId> nodes;
  for (const wire::Extent& extent : manifest.extents()) {
    for (const wire::Slot& slot : extent.slots()) {
      for (const wire::Holder* holder : named_in(slot)) nodes.insert(NodeId{holder->node()});
    }
  }
  return {nodes.begin(), nodes.end()};
}

}  // namespace

ManifestCache::ManifestCache(Runtime runtime, const Storage& store, Manifests& manifests,
                             const Membership& membership)
    : runtime_(runtime), store_(store), manifests_(manifests), membership_(membership) {
  for (const auto& [session, keys] : store.sessions()) unsettled_.insert(unsettled_.end(), session);
  sweep_after(kFirstRefreshDelay);
}

const ManifestRead* ManifestCache::find(const std::string& session) const {
  const auto found = known_.find(session);
  if (found == known_.end()) return nullptr;
  Entry& entry = found->second;
  if (!entry.shelved.empty()) {
    runtime_.counters.add("manifest_cache.unshelved");
    google::protobuf::Arena arena;
    auto& manifest = *google::protobuf::Arena::CreateMessage<wire::Manifest>(&arena);
    check(manifest.ParseFromString(entry.shelved), "a shelved manifest can be parsed");
    unpack(manifest);
    entry.read.manifest = share(manifest, entry.read.changed_at);
    index_bytes_ += parsed_bytes(manifest) - std::ssize(entry.shelved);
    std::string().swap(entry.shelved);
  }
  note_use(session, entry);
  return &entry.read;
}

void ManifestCache::note_use(const std::string& session, Entry& entry) const {
  entry.used_at = runtime_.clock.now();
  const wire::Manifest* manifest = entry.read.manifest.get();
  if (entry.is_listed || !manifest || manifest->extents_size() > kMaxShelvedExtents) return;
  entry.is_listed = true;
  in_use_.emplace_back(entry.used_at + kShelveManifestAfter, session);
  if (!shelving_) shelving_ = runtime_.clock.after(kShelveManifestAfter, [this] { shelve_some(); });
}

void ManifestCache::shelve_some() const {
  const Time now = runtime_.clock.now();
  for (size_t left = kManifestsShelvedPerStep;
       left > 0 && !in_use_.empty() && in_use_.front().first <= now; --left) {
    const auto found = known_.find(in_use_.front().second);
    in_use_.pop_front();
    if (found == known_.end()) continue;
    Entry& entry = found->second;
    entry.is_listed = false;
    if (now - entry.used_at < kShelveManifestAfter / 2) {
      note_use(found->first, entry);
    } else if (entry.read.manifest.use_count() == 1) {  // Otherwise nothing would be freed.
      wire::Manifest manifest = *std::exchange(entry.read.manifest, nullptr);
      index_bytes_ -= parsed_bytes(manifest);
      pack(manifest);
      entry.shelved = manifest.SerializeAsString();
      index_bytes_ += std::ssize(entry.shelved);
    }
  }
  shelving_ = in_use_.empty() ? nullptr
                              : runtime_.clock.after(
                                    in_use_.front().first <= now ? 0s : kShelveManifestAfter / 8,
                                    [this] { shelve_some(); });
}

std::span<const ExtentSize> ManifestCache::extents_of(const std::string& session) const {
  const auto found = known_.find(session);
  if (found == known_.end()) return {};
  return found->second.extents;
}

std::vector<std::string> ManifestCache::sessions_naming(const std::set<NodeId>& nodes) const {
  std::vector<std::string> sessions;
  for (const auto& [session, entry] : known_) {
    if (std::ranges::any_of(entry.nodes, [&](NodeId node) { return nodes.contains(node); }))
      sessions.push_back(session);
  }
  return sessions;
}

std::vector<std::string> ManifestCache::sessions_that_may_lack_voters() const {
  const auto votes = [this](const std::pair<NodeId, uint64_t>& voter) {
    const KnownMember* known = membership_.find(voter.first);
    return known && known->up && known->member().incarnation() == voter.second;
  };
  std::vector<std::string> sessions;
  for (const auto& [session, entry] : known_) {
    if (std::ranges::none_of(entry.first_voters, votes)) sessions.push_back(session);
  }
  return sessions;
}

Revision ManifestCache::latest_change(const std::string& session) const {
  const auto found = known_.find(session);
  return found == known_.end() ? 0 : found->second.latest_change;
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
  const auto [place, first] = known_.try_emplace(session);
  Entry& entry = place->second;
  entry.latest_change = std::max(latest, read.changed_at);
  const bool is_news =
      first || (read.as_of >= entry.read.as_of && read.changed_at != entry.read.changed_at);
  entry.read.as_of = std::max(entry.read.as_of, read.as_of);
  if (is_news) {
    if (!first) count(session, -1);
    entry.read = read;
    entry.nodes = read.manifest ? nodes_in_log(*read.manifest) : std::vector<NodeId>();
    entry.extents = read.manifest ? sizes_in(*read.manifest) : std::vector<ExtentSize>();
    entry.first_voters = {};
    if (read.manifest) {
      const auto& slots = open_extent(*read.manifest).slots();
      for (int i = 0; i < std::min<ptrdiff_t>(slots.size(), std::ssize(entry.first_voters)); ++i)
        entry.first_voters[i] = {NodeId{slots[i].holder().node()}, slots[i].holder().incarnation()};
    }
    count(session, 1);
  }
  if (is_news || unsettled_.contains(session)) note_whether_settled(session);
  if (is_news) subscribers_.notify(session);
}

void ManifestCache::count(const std::string& session, int sign) {
  const wire::Manifest* manifest = find(session)->manifest.get();
  index_bytes_ += sign * static_cast<int64_t>(sizeof(Entry) + 2 * session.size());
  if (!manifest) return;
  index_bytes_ += sign * parsed_bytes(*manifest);
  const auto& slots = open_extent(*manifest).slots();
  open_slots_ += sign * std::ranges::count(slots, membership_.self().node(),
                                           [](const auto& slot) { return slot.holder().node(); });
  widest_open_extent_ = std::max(widest_open_extent_, slots.size());
}

void ManifestCache::note_whether_settled(const std::string& session) {
  const ManifestRead* read = find(session);
  const auto is_covered = [&](HoldingKey key) {
    const wire::StoredHolding& state = store_.find(key)->state;
    return state.session_id() == read->manifest->id() &&
           state.position() <= open_extent(*read->manifest).position();
  };
  const bool is_settled = read && read->manifest && !unreadable_.contains(session) &&
                          std::ranges::all_of(store_.sessions().at(session), is_covered);
  is_settled ? void(unsettled_.erase(session)) : void(unsettled_.insert(session));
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
      unsettled_.insert(session);
      continue;
    }
    unreadable_.erase(session);
    learn(session, *reads[i]);
    if (!current_at || !known_.contains(session)) continue;
    std::optional<Time>& at = known_.at(session).current_at;
    at = std::max(at, current_at);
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
  const auto found = known_.find(session);
  return found != known_.end() && found->second.current_at >= time;
}

bool ManifestCache::hear(const wire::ManifestChanged& hint) {
  const auto held = store_.sessions().find(hint.session());
  google::protobuf::Arena arena;
  auto& manifest = *google::protobuf::Arena::CreateMessage<wire::Manifest>(&arena);
  unpack(manifest = hint.manifest());
  if (held == store_.sessions().end() || !is_well_formed(manifest) ||
      hint.manifest().name() != hint.session() || hint.revision() <= 0) {
    return false;
  }
  const bool ours = std::ranges::any_of(held->second, [&](HoldingKey key) {
    return store_.find(key)->state.session_id() == hint.manifest().id();
  });
  if (ours)
    learn(hint.session(), {share(manifest, hint.revision()), hint.revision(), hint.revision()});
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
  unsettled_.erase(session);
  unreadable_.erase(session);
  const auto found = known_.find(session);
  if (found == known_.end()) return;
  count(session, -1);
  known_.erase(found);
  subscribers_.notify(session);
}

// Unknown sessions are read first, and from any copy, which needs no quorum. A node that has just
// started knows no manifest, and cannot act as a steward until it does.
void ManifestCache::sweep() {
  catch_up_batch_ = std::max(catch_up_batch_, least_catch_up_batch());
  if (auto unknown = unknown_sessions(); !unknown.empty()) {
    const bool catching_up = unknown.size() == catch_up_batch_;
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
    if (!reads || !catching_up) catch_up_batch_ = 0;
    if (!reads) return sweep_after(std::max(usual_pause(), kRefreshSweepPause));
    take(sessions, *reads,
         consistency == Consistency::kAnyCopy ? std::nullopt : std::optional(began));
    sweep_after(catching_up ? pace_catch_up(runtime_.clock.now() - began) : usual_pause());
  });
}

// A node asks for ever more while etcd is quick. Otherwise it waits ten times as long as etcd took,
// so that a cluster that starts all at once slows down when etcd does.
Duration ManifestCache::pace_catch_up(Duration took) {
  const bool is_quick = took < kQuickCatchUpRead;
  catch_up_batch_ = is_quick ? std::min(2 * catch_up_batch_, Catalog::kMaxKeysPerGet) : 0;
  return is_quick ? took : 10 * took;
}

void ManifestCache::sweep_after(Duration pause) {
  step_ = runtime_.clock.after(runtime_.random.around(pause), [this] { sweep(); });
}

Duration ManifestCache::usual_pause() const {
  return kRefreshPausePerMember *
         std::max<int64_t>(std::ssize(membership_.member_list().by_name()), kMinMembersForPacing);
}

size_t ManifestCache::least_catch_up_batch() const {
  if (!membership_.ready()) return kManifestsPerRefresh;
  const size_t members = membership_.member_list().by_name().size();
  return std::max(kManifestsPerRefresh,
                  kManifestsPerCatchUpOfAll / std::max<size_t>(members, kMinMembersForPacing));
}

std::vector<std::string> ManifestCache::unknown_sessions() {
  std::vector<std::string> unknown;
  for (auto next = unsettled_.begin();
       next != unsettled_.end() && unknown.size() < catch_up_batch_;) {
    runtime_.counters.add("manifest_cache.sessions_examined");
    const std::string session = *next++;
    if (known_.contains(session)) continue;
    if (!store_.sessions().contains(session)) {
      forget_unless_held(session);
      continue;
    }
    const auto tried = unreadable_.find(session);
    if (tried == unreadable_.end() || tried->second.retry_at <= runtime_.clock.now())
      unknown.push_back(session);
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
