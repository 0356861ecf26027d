#include "core/holder/drop_notes.h"

#include <algorithm>

#include "core/holder/tuning.h"
#include "core/paxos/mark.h"
#include "core/paxos/ttl.h"
#include "wire/extent.h"
#include "wire/lineage.h"
#include "wire/ownership.h"

namespace shardkeep {
namespace {

// Leaves out the ranges that the slot's past has, of which a long session may have hundreds.
RangeSet news_to(const HoldingState& slot, const RangeSet& positions) {
  const RangeSet known = numbers_in(slot.parse().past().missing());
  RangeSet news;
  const RangeSet unknown = positions.without(known);
  auto next = unknown.ranges().begin();
  for (const auto [start, end] : positions.ranges()) {
    for (; next != unknown.ranges().end() && next->start < end; ++next) news.add(start, end);
  }
  return news;
}

// A full node leaves its reserve to the votes, without which no session could be resumed there.
bool store_with_drops(Storage& store, HoldingKey key, wire::Vote vote, const RangeSet& positions) {
  RangeSet dropped = numbers_in(vote.dropped());
  dropped.add(news_to(store.find(key)->state, positions));
  if (store.room_for_notes() < kRoomForDropNoteBytes ||
      dropped.ranges().size() > kMaxDropNoteRanges)
    return false;
  *vote.mutable_dropped() = ranges_of(dropped);
  return store.set_vote(key, vote);
}

// This node's slot of one of the manifest's extents.
std::optional<HoldingKey> own_slot(const Storage& store, const wire::Manifest& manifest,
                                   const wire::Extent& extent) {
  const std::optional<HoldingKey> key = store.holding_from({ExtentId{extent.id()}});
  if (!key || raw(key->extent) != extent.id()) return std::nullopt;
  const HoldingState& state = store.find(*key)->state;
  return state.session_id() == manifest.id() ? key : std::nullopt;
}

}  // namespace

DropNotes::DropNotes(Peers& peers, Storage& store, ManifestCache& cache,
                     const Membership& membership)
    : peers_(peers),
      store_(store),
      cache_(cache),
      membership_(membership),
      subscription_(cache.on_change([this](const std::string& name) {
        note_lineages(name);
        note_opening(name);
        hand_over(name);
      })) {}

void DropNotes::note_lineages(const std::string& session) {
  const ManifestRead* read = cache_.find(session);
  if (!read || !read->manifest) return;
  const wire::Manifest& manifest = *read->manifest;
  for (const wire::Extent& extent : manifest.extents()) {
    const std::optional<HoldingKey> key = own_slot(store_, manifest, extent);
    if (!key || store_.find(*key)->created_at != Time::min()) continue;
    wire::StoredHolding state = store_.find(*key)->state.parse();
    const bool lacks_lineage =
        extent.position() > 0 && !state.has_lineage() && !state.vote().has_lineage();
    const bool lacks_mark =
        state.incarnation() == 0 && !state.vote().has_mark() && extent.mark().closed();
    const bool lacks_cut = state.incarnation() != 0 && manifest.recoveries() > 0 &&
                           !extent.has_recoveries() && extent.mark().closed() &&
                           !state.vote().mark().closed() && !state.vote().has_final_mark();
    if (state.vote().dropped_in() != 0 || !(lacks_lineage || lacks_mark || lacks_cut)) continue;
    if (lacks_lineage) {
      wire::Agree described;
      describe_copy(described, manifest, extent);
      *state.mutable_vote()->mutable_lineage() = described.lineage();
    }
    if (lacks_mark) *state.mutable_vote()->mutable_mark() = extent.mark();
    if (lacks_cut) *state.mutable_vote()->mutable_final_mark() = extent.mark();
    store_with_drops(store_, *key, state.vote(),
                     extent.mark().closed() ? RangeSet() : missing_positions(manifest));
  }
}

void DropNotes::note_opening(const std::string& session) {
  const ManifestRead* read = cache_.find(session);
  if (!read || !read->manifest) return;
  const wire::Manifest& manifest = *read->manifest;
  const wire::Extent& open = open_extent(manifest);
  const uint64_t sealed_end =
      manifest.extents_size() > 1 ? manifest.extents().rbegin()[1].position() + 1 : 0;
  if (sealed_end == open.position()) return;
  const std::optional<HoldingKey> key = own_slot(store_, manifest, open);
  if (!key) return;
  wire::Vote vote = store_.find(*key)->state.parse_vote();
  if (vote.has_opening() || vote.dropped_in() != 0) return;
  vote.mutable_opening()->set_blocks(open.mark().blocks());
  if (manifest.ttl_serial() > 0) *vote.mutable_opening()->mutable_ttl() = ttl_of(manifest, {});
  const wire::Ownership& ownership = open.mark().ownership();
  if (!ownership.label().empty() || ownership.generation() % first_generation_at(1) != 0) {
    vote.mutable_opening()->mutable_ownership()->set_generation(ownership.generation());
    vote.mutable_opening()->mutable_ownership()->set_label(ownership.label());
  }
  store_with_drops(store_, *key, std::move(vote), missing_positions(manifest));
}

void DropNotes::hand_over(const std::string& session) {
  if (stubs_to_hand_over(session).empty()) return;
  sessions_.insert(session);
  if (!timer_) go_on_after({});
}

// A stub stays if a rolled-back etcd names its extent again.
std::vector<HoldingKey> DropNotes::stubs_to_hand_over(const std::string& session) const {
  std::vector<HoldingKey> stubs;
  const ManifestRead* read = cache_.find(session);
  const auto held = store_.sessions().find(session);
  if (!read || !read->manifest || held == store_.sessions().end()) return stubs;
  for (const HoldingKey key : held->second) {
    if (is_stub_in(*store_.find(key), *read->manifest) && !find_extent(*read->manifest, key.extent))
      stubs.push_back(key);
  }
  return stubs;
}

void DropNotes::go_on_after(Duration pause) {
  calls_.clear();
  timer_ = peers_.runtime().clock.after(pause, [this] { send_next(); });
}

// Takes the sessions in turn, so that one whose nodes are full holds up no other.
void DropNotes::send_next() {
  timer_ = nullptr;
  if (sessions_.empty()) return;
  if (membership_.has_etcd_gone_back()) return go_on_after(kDropNoteRetryPause);
  const auto next = sessions_.upper_bound(current_);
  current_ = next == sessions_.end() ? *sessions_.begin() : *next;
  std::vector<HoldingKey> stubs = stubs_to_hand_over(current_);
  if (stubs.empty()) {
    sessions_.erase(current_);
    return go_on_after({});
  }

  // A stub may be from a history that a rollback of etcd has undone, with other extents in those
  // positions. So only what this manifest lacks is passed on.
  const wire::Manifest& manifest = *cache_.find(current_)->manifest;
  const RangeSet missing = missing_positions(manifest);
  RangeSet positions;
  size_t taken = 0;
  for (; taken < stubs.size() && positions.ranges().size() < kDropNoteRangesAtOnce; ++taken) {
    const RangeSet noted = numbers_in(store_.find(stubs[taken])->state.parse_vote().dropped());
    positions.add(noted.without(noted.without(missing)));
  }
  stubs.resize(taken);
  wire::Request request;
  *request.mutable_note_drops()->mutable_positions() = ranges_of(positions);
  const wire::Extent& open = open_extent(manifest);
  noted_ = {};
  const auto on_reply = [this, stubs, quorum = quorum_of(open)](const wire::Reply& reply) {
    if (reply.status() != wire::Reply::OK || quorum.is_met_by(noted_)) return;
    noted_.add(reply.is_cold());
    if (quorum.is_met_by(noted_)) on_noted(stubs);
  };
  for (int slot = 0; slot < open.slots_size(); ++slot) {
    const KnownMember* known = membership_.find(NodeId{open.slots(slot).holder().node()});
    if (!known || !known->up) continue;
    *request.mutable_note_drops()->mutable_slot() = slot_ref(open, slot);
    calls_.push_back(peers_.at(known->member()).call(request, on_reply));
  }
  timer_ =
      peers_.runtime().clock.after(kDropNoteTimeout, [this] { go_on_after(kDropNoteRetryPause); });
}

// The note now lasts as long as the open extent's mark does.
void DropNotes::on_noted(const std::vector<HoldingKey>& stubs) {
  for (const HoldingKey key : stubs) {
    const HoldingView* stub = store_.find(key);
    if (!stub || stub->state.parse_vote().dropped_in() == 0 || stub->last_record()) continue;
    store_.erase(key);
    peers_.runtime().counters.add("collector.holdings_freed");
  }
  cache_.drop_unless_held(current_);
  timer_ = peers_.runtime().clock.after({}, [this] { go_on_after({}); });
}

// The note has the drops before this one too, because an extent must not go while an older one
// stays that it has superseded (R9). If they do not all fit, it keeps the nearest.
std::optional<wire::Vote> stub_for(const HoldingView& holding, const wire::Manifest& manifest) {
  const uint64_t position = holding.state.position();
  if (holding.state.session_id() != manifest.id() || !holding.last_record() ||
      position >= UINT32_MAX) {
    return std::nullopt;
  }
  const RangeSet dropped = missing_positions(manifest).below(position + 1);
  if (!dropped.contains(position)) return std::nullopt;
  wire::Vote vote;
  vote.set_ended(true);
  vote.set_recoveries(holding.state.parse_vote().recoveries());
  vote.set_dropped_in(open_extent(manifest).id());
  *vote.mutable_dropped() = ranges_of(dropped);
  auto& bounds = *vote.mutable_dropped()->mutable_bounds();
  while (vote.ByteSizeLong() > kMaxStubVoteBytes) bounds.erase(bounds.begin(), bounds.begin() + 2);
  return vote;
}

bool is_stub_in(const HoldingView& holding, const wire::Manifest& manifest) {
  return holding.state.session_id() == manifest.id() && !holding.last_record() &&
         holding.state.parse_vote().dropped_in() != 0;
}

bool note_drops(Storage& store, HoldingKey key, const RangeSet& positions) {
  const wire::Vote vote = store.find(key)->state.parse_vote();
  return positions.without(numbers_in(vote.dropped())).empty() ||
         store_with_drops(store, key, vote, positions);
}

}  // namespace shardkeep
