#include "core/server/absence.h"

#include <algorithm>
#include <set>
#include <utility>

#include "core/holder/recovery_fence.h"
#include "core/holder/tuning.h"
#include "core/placement/code.h"

namespace shardkeep {
namespace {

const wire::SlotRef* voter_in(const wire::Request& request) {
  if (request.has_accept()) return &request.accept().slot();
  if (request.has_promise()) return &request.promise().slot();
  return request.has_peek() ? &request.peek().slot() : nullptr;
}

}  // namespace

Absence::Absence(Clock& clock, const Storage& store, const ManifestCache& cache,
                 const Manifests& manifests, const Membership& membership)
    : clock_(clock), store_(store), cache_(cache), manifests_(manifests), membership_(membership) {}

void Absence::tick() {
  note_a_pause();
  count_suspects();
  const Time now = clock_.now();
  if (!membership_.has_lately_missed_most()) {
    misses_most_since_.reset();
  } else if (!misses_most_since_) {
    misses_most_since_ = now;
  }
  const bool is_isolated = now - misses_most_since_.value_or(now) >= kShortestAbsence;
  if (is_isolated || is_cut_off_with_others()) away_at_ = now;
  std::erase_if(warned_at_, [this](const auto& entry) {
    const HoldingView* holding = store_.find(entry.first);
    return !holding || holding->state.vote().ended() ||
           is_confirmed(entry.first, holding->state, entry.second + kTimeToBeSeenBack);
  });
}

void Absence::note_a_pause() {
  const Time now = clock_.now();
  if (now - std::exchange(running_at_, now) >= kShortestAbsence) away_at_ = now;
}

// The list may be long, and seldom changes.
void Absence::count_suspects() {
  const MemberList& members = membership_.member_list();
  if (std::exchange(counted_at_, members.sequence()) == members.sequence()) return;
  std::set<std::string_view> racks;
  suspects_ = 0;
  for (const auto& [name, known] : members.by_name()) {
    if (known.replaced || !known.rumour.accused()) continue;
    racks.insert(known.member().rack());
    ++suspects_;
  }
  suspected_racks_ = static_cast<int>(racks.size());
}

// Racks that are dead look like the other side of a partition. So that their loss does not slow all
// sessions down for days, they count only if etcd is silent too, or if they are very many.
bool Absence::is_cut_off_with_others() const {
  const wire::ClusterSettings& settings = membership_.settings();
  if (manifests_.is_cut_off_from_etcd())
    return std::cmp_greater(suspected_racks_, tolerance_of(settings));
  return suspected_racks_ >= fewest_racks(settings) &&
         suspects_ * kOtherSideFromOneIn >= membership_.member_list().size();
}

// A slot that has read of a forced change goes on voting until its vote is ended or it is freed.
bool Absence::is_confirmed(HoldingKey key, const wire::StoredHolding& state, Time as_of) const {
  if (!cache_.is_current_as_of(state.session(), as_of)) return false;
  const ManifestRead* read = cache_.find(state.session());
  return read && read->manifest && read->manifest->id() == state.session_id() &&
         !has_a_vote_to_end(key.extent, state, *read->manifest);
}

void Absence::disclose(const wire::Request& request, wire::Reply& reply) {
  const wire::SlotRef* slot = voter_in(request);
  if (!slot || reply.status() != wire::Reply::OK) return;
  note_a_pause();  // A request that has waited out a pause may come before any timer.
  const HoldingKey key{ExtentId{slot->extent()}, slot->slot()};
  const HoldingView* holding = store_.find(key);
  if (!holding) return;
  if (request.peek().warns_of_recovery()) warned_at_[key] = clock_.now();
  Time away_at = away_at_;
  if (const auto warned = warned_at_.find(key); warned != warned_at_.end()) {
    away_at = std::max(away_at, warned->second);
  } else if (holding->created_at > away_at) {
    return;
  }
  const Time back_at = away_at + kTimeToBeSeenBack;
  if (is_confirmed(key, holding->state, back_at)) return;
  reply.set_away_ms_ago(std::max(clock_.now() - back_at, Duration{}) / 1ms);
}

}  // namespace shardkeep
