#include "core/holder/manifest_cache.h"

#include <algorithm>
#include <limits>

#include "core/holder/sparing.h"
#include "core/holder/tuning.h"
#include "core/manifests/share.h"
#include "core/membership/voter.h"
#include "wire/extent.h"
#include "wire/packed.h"

namespace shardkeep {
namespace {

int64_t parsed_bytes(const ManifestRead& read) {
  constexpr int64_t kParsedSlotBytes = 160;
  if (!read.manifest) return 0;
  int64_t bytes = 0;
  for (const auto& extent : read.manifest->extents())
    bytes += kParsedSlotBytes * (extent.slots_size() + 2);
  return bytes;
}

}  // namespace

ManifestCache::ManifestCache(Runtime runtime, const Storage& store, Manifests& manifests,
                             const Membership& membership, Duration least_sweep_period)
    : runtime_(runtime),
      store_(store),
      manifests_(manifests),
      membership_(membership),
      least_sweep_period_(least_sweep_period) {
  for (const auto& [session, keys] : store.sessions()) unsettled_.insert(unsettled_.end(), session);
  sweep_after(kFirstRefreshDelay);
}

const ManifestRead* ManifestCache::find(const std::string& session) const {
  if (const auto parsed = parsed_.find(session); parsed != parsed_.end()) {
    parsed->second.used_at = runtime_.clock.now();
    return &parsed->second.read;
  }
  const auto found = known_.find(session);
  if (found == known_.end()) return nullptr;
  const Entry& entry = found->second;
  ManifestRead read{.changed_at = entry.changed_at, .as_of = entry.as_of};
  if (!entry.manifest.bytes.empty()) {
    runtime_.counters.add("manifest_cache.unshelved");
    google::protobuf::Arena arena;
    auto& manifest = *google::protobuf::Arena::CreateMessage<wire::Manifest>(&arena);
    shelf_.unpack(entry.manifest, manifest);
    read.manifest = share(manifest, entry.changed_at);
  }
  return &keep_parsed(session, read).read;
}

std::shared_ptr<const wire::Manifest> ManifestCache::glance_at(const std::string& session) const {
  if (const auto parsed = parsed_.find(session); parsed != parsed_.end())
    return parsed->second.read.manifest;
  const auto found = known_.find(session);
  if (found == known_.end() || found->second.manifest.bytes.empty()) return nullptr;
  const auto arena = std::make_shared<google::protobuf::Arena>();
  auto* manifest = google::protobuf::Arena::CreateMessage<wire::Manifest>(arena.get());
  shelf_.unpack(found->second.manifest, *manifest);
  return {arena, manifest};
}

ManifestCache::Parsed& ManifestCache::keep_parsed(const std::string& session,
                                                  const ManifestRead& read) const {
  Parsed& parsed = parsed_[session];
  index_bytes_ += parsed_bytes(read) - parsed_bytes(parsed.read);
  // A failure or a survey looks at thousands in a row, and the heap would never shrink again.
  if (++parsed_since_dropping_ == kManifestsDroppedPerStep)
    dropping_ = runtime_.clock.after({}, [this] { drop_some_parsed(); });
  if (!dropping_)
    dropping_ = runtime_.clock.after(kParsedManifestKeptFor, [this] { drop_some_parsed(); });
  return parsed = {read, runtime_.clock.now()};
}

void ManifestCache::drop_parsed(const std::string& session) const {
  if (const auto dropped = parsed_.extract(session))
    index_bytes_ -= parsed_bytes(dropped.mapped().read);
}

void ManifestCache::drop_some_parsed() const {
  const bool are_many = parsed_since_dropping_ >= kManifestsDroppedPerStep;
  const Time unused_since = runtime_.clock.now() - (are_many ? 0s : kParsedManifestKeptFor / 2);
  auto next = parsed_.upper_bound(dropped_up_to_);
  for (size_t left = kManifestsDroppedPerStep; left > 0 && next != parsed_.end(); --left) {
    const auto& [session, parsed] = *next++;
    dropped_up_to_ = session;
    const bool is_long = parsed.read.manifest && ManifestShelf::is_long(*parsed.read.manifest);
    if (parsed.used_at <= unused_since && !is_long) drop_parsed(dropped_up_to_);
  }
  if (next == parsed_.end()) {
    dropped_up_to_.clear();
    parsed_since_dropping_ = 0;
  }
  dropping_ = parsed_.empty()
                  ? nullptr
                  : runtime_.clock.after(next == parsed_.end() ? kParsedManifestKeptFor : 0s,
                                         [this] { drop_some_parsed(); });
}

std::vector<ExtentSize> ManifestCache::extents_of(const std::string& session) const {
  const auto found = known_.find(session);
  if (found == known_.end()) return {};
  return ManifestShelf::extents_of(found->second.manifest);
}

std::vector<std::string> ManifestCache::sessions_naming(const std::set<NodeId>& nodes) const {
  return sessions_whose_manifest(
      shelf_.has_in_its_log([&](NodeId node, uint64_t) { return nodes.contains(node); }));
}

std::vector<std::string> ManifestCache::sessions_with_cold_votes() const {
  const auto is_cold = [this](NodeId node, uint64_t incarnation) {
    const KnownMember* known = membership_.find(node);
    return known && has_cold_votes_of(known->member(), incarnation);
  };
  return sessions_whose_manifest(shelf_.has_in_its_open_extent(is_cold));
}

std::vector<std::string> ManifestCache::sessions_with_lost_votes() const {
  const auto is_lost = [this](NodeId node, uint64_t incarnation) {
    const KnownMember* known = membership_.find(node);
    return !known || !has_votes_of(known->member(), incarnation);
  };
  return sessions_whose_manifest(shelf_.has_in_its_open_extent(is_lost));
}

std::vector<std::string> ManifestCache::sessions_whose_manifest(
    const ManifestShelf::ItemTest& passes) const {
  std::vector<std::string> sessions;
  for (const auto& [session, entry] : known_) {
    if (!entry.manifest.bytes.empty() && passes(entry.manifest)) sessions.push_back(session);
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
  // A manifest that is older than a known change means that etcd was rolled back. A steward that
  // used it would roll an extent a second time.
  const Revision latest = latest_change(session);
  if (read.manifest && read.changed_at < latest && latest <= read.as_of) {
    std::ignore = manifests_.lost_change(latest);
    return;
  }
  const auto [place, first] = known_.try_emplace(session);
  Entry& entry = place->second;
  entry.latest_change = std::max(latest, read.changed_at);
  const bool is_news = first || (read.as_of >= entry.as_of && read.changed_at != entry.changed_at);
  entry.as_of = std::max(entry.as_of, read.as_of);
  if (is_news) {
    if (!first) count(session, -1);
    replace(session, entry, read);
    count(session, 1);
  } else if (const auto parsed = parsed_.find(session); parsed != parsed_.end()) {
    parsed->second.read.as_of = entry.as_of;
  }
  if (is_news || unsettled_.contains(session)) note_whether_settled(session);
  if (is_news) subscribers_.notify(session);
}

void ManifestCache::replace(const std::string& session, Entry& entry, const ManifestRead& read) {
  ManifestShelf::Item item = read.manifest ? shelf_.add(*read.manifest) : ManifestShelf::Item();
  shelf_.remove(std::exchange(entry.manifest, std::move(item)));
  entry.changed_at = read.changed_at;
  keep_parsed(session, read);
}

void ManifestCache::count(const std::string& session, int sign) {
  const wire::Manifest* manifest = find(session)->manifest.get();
  const auto& known = *known_.find(session);
  index_bytes_ += sign * static_cast<int64_t>(sizeof known + session.size() +
                                              known.second.manifest.bytes.size());
  if (!manifest) return;
  const auto& slots = open_extent(*manifest).slots();
  open_slots_ += sign * std::ranges::count(slots, membership_.self().node(),
                                           [](const auto& slot) { return slot.holder().node(); });
  widest_open_extent_ = std::max(widest_open_extent_, slots.size());
}

void ManifestCache::note_whether_settled(const std::string& session) {
  const ManifestRead* read = find(session);
  const auto is_covered = [&](HoldingKey key) {
    const HoldingState& state = store_.find(key)->state;
    return state.session_id() == read->manifest->id() &&
           state.position() <= open_extent(*read->manifest).position();
  };
  const bool is_settled = read && read->manifest && !unreadable_.contains(session) &&
                          !has_remains_of_vanished(store_, *read->manifest) &&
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
    Time& at = known_.at(session).current_at;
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
  const auto found = known_.find(session);
  return found != known_.end() && found->second.current_at != Time::min() &&
         found->second.current_at >= time;
}

bool ManifestCache::was_latest_at(const std::string& session, Revision changed_at,
                                  Revision revision) const {
  const auto found = known_.find(session);
  return found != known_.end() && found->second.changed_at == changed_at &&
         found->second.as_of >= revision;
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
  refresh_ = read_now(sessions, [this](const auto&) { refresh_ = nullptr; });
}

Pending ManifestCache::read_now(const std::vector<std::string>& sessions, Callback<Revision> done) {
  const Time began = runtime_.clock.now();
  return manifests_.get_many(sessions, Consistency::kLinearizable, [=, this](auto reads) mutable {
    if (!reads) return finish(done, reads.error());
    take(sessions, *reads, began);
    Revision as_of = std::numeric_limits<Revision>::max();
    for (const auto& read : *reads) {
      if (read) as_of = read->as_of;
    }
    finish(done, as_of);
  });
}

void ManifestCache::drop_unless_held(const std::string& session) {
  if (store_.sessions().contains(session)) return;
  unsettled_.erase(session);
  unreadable_.erase(session);
  const auto found = known_.find(session);
  if (found == known_.end()) return;
  count(session, -1);
  shelf_.remove(found->second.manifest);
  drop_parsed(session);
  known_.erase(found);
  subscribers_.notify(session);
}

// Unknown sessions are read first, and from any copy, which needs no quorum. A node that has just
// started knows no manifest, and cannot act as a steward until it does.
void ManifestCache::sweep() {
  catch_up_batch_ = std::max(catch_up_batch_, share_of(kManifestsPerCatchUpOfAll));
  std::vector<std::string> unknown = unknown_sessions();
  is_catching_up_ = unknown.size() == catch_up_batch_;
  if (!unknown.empty()) {
    read(std::move(unknown), Consistency::kAnyCopy, is_catching_up_);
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

// A cluster that starts all at once must slow down when etcd does.
Duration ManifestCache::pause_in_a_hurry(Duration last_read_took) {
  return last_read_took < kQuickCatchUpRead ? last_read_took : 10 * last_read_took;
}

// A node asks for ever more while etcd is quick.
Duration ManifestCache::pace_catch_up(Duration took) {
  const bool is_quick = took < kQuickCatchUpRead;
  catch_up_batch_ = is_quick ? std::min(2 * catch_up_batch_, Catalog::kMaxKeysPerGet) : 0;
  return pause_in_a_hurry(took);
}

void ManifestCache::sweep_after(Duration pause) {
  step_ = runtime_.clock.after(runtime_.random.around(pause), [this] { sweep(); });
}

Duration ManifestCache::usual_pause() const {
  return kRefreshPausePerMember *
         std::max<int64_t>(std::ssize(membership_.member_list().by_name()), kMinMembersForPacing);
}

size_t ManifestCache::usual_batch() const { return share_of(kManifestsPerRereadOfAll); }

size_t ManifestCache::share_of(size_t manifests) const {
  if (!membership_.ready()) return kManifestsPerRefresh;
  const size_t members = membership_.member_list().by_name().size();
  return std::clamp(manifests / std::max<size_t>(members, kMinMembersForPacing),
                    kManifestsPerRefresh, Catalog::kMaxKeysPerGet);
}

// Otherwise every holder would read every new session from etcd.
bool ManifestCache::may_get_a_hint(const std::string& session) const {
  return std::ranges::all_of(store_.sessions().at(session), [this](HoldingKey key) {
    const HoldingView& holding = *store_.find(key);
    return holding.state.position() == 0 && holding.state.incarnation() != 0 &&
           holding.created_at > runtime_.clock.now() - kHintExpectedWithin;
  });
}

std::vector<std::string> ManifestCache::unknown_sessions() {
  std::vector<std::string> unknown;
  for (auto next = unsettled_.begin();
       next != unsettled_.end() && unknown.size() < catch_up_batch_;) {
    runtime_.counters.add("manifest_cache.sessions_examined");
    const std::string session = *next++;
    if (known_.contains(session)) continue;
    if (!store_.sessions().contains(session)) {
      drop_unless_held(session);
      continue;
    }
    if (may_get_a_hint(session)) continue;
    const auto tried = unreadable_.find(session);
    if (tried == unreadable_.end() || tried->second.retry_at <= runtime_.clock.now())
      unknown.push_back(session);
  }
  return unknown;
}

std::vector<std::string> ManifestCache::next_sessions() {
  if (swept_up_to_.empty()) {
    if (runtime_.clock.now() < next_sweep_at_) return {};
    next_sweep_at_ = runtime_.clock.now() + least_sweep_period_;
  }
  std::vector<std::string> next;
  auto at = known_.upper_bound(swept_up_to_);
  for (; at != known_.end() && next.size() < kManifestsPerRefresh; ++at) next.push_back(at->first);
  swept_up_to_ = next.empty() ? "" : next.back();
  for (const auto& session : next) drop_unless_held(session);
  return next;
}

}  // namespace shardkeep
