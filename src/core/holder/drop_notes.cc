#include "core/holder/drop_notes.h"

#include <algorithm>

#include "core/holder/tuning.h"
#include "core/paxos/mark.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

RangeSet missing_positions(const wire::Manifest& manifest) {
  RangeSet missing;
  if (open_extent(manifest).position() >= UINT32_MAX) return missing;
  uint32_t next = 0;
  for (const wire::Extent& extent : manifest.extents()) {
    if (next < extent.position()) missing.add(next, extent.position());
    next = extent.position() + 1;
  }
  return missing;
}

}  // namespace

DropNotes::DropNotes(Peers& peers, Storage& store, ManifestCache& cache,
                     const Membership& membership)
    : peers_(peers),
      store_(store),
      cache_(cache),
      membership_(membership),
      subscription_(cache.on_change([this](const std::string& name) { hand_over(name); })) {}

void DropNotes::hand_over(const std::string& session) {
  if (stubs_to_hand_over(session).empty()) return;
  sessions_.insert(session);
  if (!timer_) go_on_after({});
}

// A stub whose extent a restored etcd names again must stay until this node has repeated the drop.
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
  const std::vector<HoldingKey> stubs = stubs_to_hand_over(current_);
  if (stubs.empty()) {
    sessions_.erase(current_);
    return go_on_after({});
  }

  RangeSet positions;
  for (const HoldingKey key : stubs)
    positions.add(numbers_in(store_.find(key)->state.vote().dropped()));
  wire::Request request;
  *request.mutable_note_drops()->mutable_positions() = ranges_of(positions);
  const wire::Extent& open = open_extent(*cache_.find(current_)->manifest);
  notes_lacking_ = majority_of(open);
  for (int slot = 0; slot < open.slots_size(); ++slot) {
    const KnownMember* known = membership_.find(NodeId{open.slots(slot).holder().node()});
    if (!known || !known->up) continue;
    *request.mutable_note_drops()->mutable_slot() = slot_ref(open, slot);
    calls_.push_back(peers_.at(known->member())
                         .call(request, [this, stubs, id = open.id()](const wire::Reply& reply) {
                           if (reply.status() == wire::Reply::OK && --notes_lacking_ == 0)
                             on_noted(stubs, id);
                         }));
  }
  timer_ =
      peers_.runtime().clock.after(kDropNoteTimeout, [this] { go_on_after(kDropNoteRetryPause); });
}

// Every majority that votes after a restore now has a node that has repeated the drop.
void DropNotes::on_noted(const std::vector<HoldingKey>& stubs, uint64_t open) {
  for (const HoldingKey key : stubs) {
    const HoldingView* stub = store_.find(key);
    if (!stub || stub->state.vote().dropped_in() != open || stub->last_record()) continue;
    store_.erase(key);
    peers_.runtime().counters.add("collector.holdings_freed");
  }
  cache_.forget_unless_held(current_);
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
  vote.set_recoveries(holding.state.vote().recoveries());
  vote.set_dropped_in(open_extent(manifest).id());
  *vote.mutable_dropped() = ranges_of(dropped);
  auto& bounds = *vote.mutable_dropped()->mutable_bounds();
  while (vote.ByteSizeLong() > kMaxStubVoteBytes) bounds.erase(bounds.begin(), bounds.begin() + 2);
  return vote;
}

bool is_stub_in(const HoldingView& holding, const wire::Manifest& manifest) {
  return holding.state.session_id() == manifest.id() && !holding.last_record() &&
         holding.state.vote().dropped_in() == open_extent(manifest).id();
}

// A full node leaves its reserve to the votes, without which no session could be resumed there.
bool note_drops(Storage& store, HoldingKey key, const RangeSet& positions) {
  wire::Vote vote = store.find(key)->state.vote();
  RangeSet dropped = numbers_in(vote.dropped());
  if (positions.without(dropped).empty()) return true;
  dropped.add(positions);
  if (store.free_bytes() < kRoomForDropNoteBytes || dropped.ranges().size() > kMaxDropNoteRanges)
    return false;
  *vote.mutable_dropped() = ranges_of(dropped);
  return store.set_vote(key, vote);
}

// The notes are from the same open extent, so every record that made those extents needless is in
// the log of this manifest too.
bool repeat_drops(const Storage& store, wire::Manifest& manifest) {
  const auto held = store.sessions().find(manifest.name());
  if (held == store.sessions().end()) return false;
  const uint64_t open = open_extent(manifest).id();
  RangeSet dropped;
  for (const HoldingKey key : held->second) {
    const wire::StoredHolding& state = store.find(key)->state;
    const uint64_t noted_in = state.vote().dropped_in();
    if (state.session_id() == manifest.id() && (noted_in != 0 ? noted_in : raw(key.extent)) == open)
      dropped.add(numbers_in(state.vote().dropped()));
  }
  auto& extents = *manifest.mutable_extents();
  const int before = extents.size();
  for (int i = before - 2; i >= 0; --i) {
    const uint64_t position = extents[i].position();
    if (position < UINT32_MAX && dropped.contains(position)) extents.DeleteSubrange(i, 1);
  }
  return extents.size() < before;
}

}  // namespace shardkeep
