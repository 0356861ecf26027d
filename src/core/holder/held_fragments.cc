#include "core/holder/held_fragments.h"

#include <algorithm>

#include "core/holder/tuning.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

uint64_t charge_for(size_t fragment_bytes) { return std::max(fragment_bytes, kLeastHeldCharge); }

// Held fragments cannot leave a cache, so they get only a part of it.
uint64_t memory_of(const wire::MemoryUse& use) {
  return use.cache_capacity_bytes() > 0 ? use.cache_capacity_bytes() / 2 : use.capacity_bytes();
}

}  // namespace

HeldFragments::HeldFragments(Runtime runtime, Storage& store)
    : runtime_(runtime),
      store_(store),
      capacity_bytes_(store.memory_use().capacity_bytes()),
      memory_bytes_(memory_of(store.memory_use())) {
  reclaimer_ = std::make_shared<UnlistedBytes::Reclaimer>(
      [this](const std::string& prefix) { make_room_in_quota(prefix); });
  store.unlisted().set_reclaimer(reclaimer_);
}

bool HeldFragments::Session::holds_any(Place from, Place end) const {
  return std::ranges::any_of(readers, [&](const auto& reader) {
    return from < reader.second.end && reader.second.from < end;
  });
}

void HeldFragments::note(const wire::Hold& hold) {
  const auto slots = store_.sessions().find(hold.session());
  const auto is_of_it = [&](HoldingKey key) {
    return store_.find(key)->state.session_id() == hold.session_id();
  };
  if (slots == store_.sessions().end() || std::ranges::none_of(slots->second, is_of_it)) return;
  Session& session = sessions_[{hold.session(), hold.session_id()}];
  const Range range{{hold.from().position(), hold.from().number()},
                    {hold.end().position(), hold.end().number()},
                    runtime_.clock.now() + kHoldLifetime};
  if (const auto old = session.readers.extract(hold.reader())) {
    session.has_shrunk |= old.mapped().from < range.from || old.mapped().end > range.end;
  }
  if (range.from < range.end && session.readers.size() < kMaxHoldsOfSession) {
    session.readers.emplace(hold.reader(), range);
  }
  if (session.readers.empty()) let_go_of(session);
  if (!sweep_) sweep_ = runtime_.clock.after(kHoldSweepPeriod, [this] { sweep(); });
}

const HeldFragments::Session* HeldFragments::session_of(const HoldingView& holding) const {
  if (sessions_.empty()) return nullptr;
  const auto found = sessions_.find({holding.state.session(), holding.state.session_id()});
  return found == sessions_.end() ? nullptr : &found->second;
}

bool HeldFragments::is_wanted(const HoldingView& holding, RecordId id) const {
  const Session* session = session_of(holding);
  const uint64_t position = holding.state.position();
  return session && session->holds_any({position, id.number}, {position, id.number + 1});
}

std::vector<RecordId> HeldFragments::would_keep(const wire::Release& release) const {
  const HoldingView* holding =
      store_.find({ExtentId{release.slot().extent()}, release.slot().slot()});
  std::vector<RecordId> kept;
  uint64_t bytes = bytes_;
  for (const wire::RecordRef& superseded : release.superseded()) {
    const RecordId id = id_of(superseded);
    if (!holding || !is_wanted(*holding, id)) continue;
    const std::optional<RecordInfo> record = holding->record_from(id);
    if (!record || record->id != id || !record->has_fragment) continue;
    const uint64_t charge = charge_for(record->fragment_bytes);
    if (!can_spare(bytes + charge, 0, memory_bytes_)) continue;
    bytes += charge;
    kept.push_back(id);
  }
  return kept;
}

void HeldFragments::keep_if_held(HoldingKey key, RecordId id) {
  if (!is_wanted(*store_.find(key), id)) return;
  const HoldingState& state = store_.find(key)->state;
  const Place place{state.position(), id.number};
  std::optional<Bytes> bytes = store_.fragment(key, id);
  if (!bytes) return;
  const uint64_t charge = charge_for(bytes->size());
  if (!can_spare(bytes_ + charge, 0, memory_bytes_))
    return runtime_.counters.add("holder.holds_given_up");
  Session& session = sessions_.at({state.session(), state.session_id()});
  if (!session.fragments.try_emplace({key, id}, Fragment{*std::move(bytes), place}).second) return;
  session.bytes += charge;
  bytes_ += charge;
  runtime_.counters.add("holder.fragments_held");
}

std::optional<Bytes> HeldFragments::find(HoldingKey key, RecordId id) const {
  const Session* session = session_of(*store_.find(key));
  if (!session) return std::nullopt;
  const auto found = session->fragments.find({key, id});
  return found == session->fragments.end() ? std::nullopt : std::optional(found->second.bytes);
}

bool HeldFragments::needs(const HoldingView& holding) const {
  const Session* session = session_of(holding);
  const uint64_t position = holding.state.position();
  return session && session->holds_any({position, 0}, {position, UINT32_MAX}) &&
         !session->has_met_its_quota &&
         can_spare(bytes_ + holding.usage().bytes, 0, capacity_bytes_);
}

bool HeldFragments::can_spare(uint64_t held_bytes, uint64_t wanted_bytes, uint64_t of_bytes) const {
  const uint64_t free = store_.free_bytes() - std::min(store_.free_bytes(), wanted_bytes);
  return held_bytes <= (free >= of_bytes / kHoldsSpareOneIn ? of_bytes : free / kHoldsSpareOneIn);
}

// The session that has most goes first, so that one large reader does not cost the others theirs.
void HeldFragments::make_room_for(size_t bytes) {
  while (bytes_ > 0 && !can_spare(bytes_, bytes, memory_bytes_)) {
    runtime_.counters.add("holder.holds_given_up");
    let_go_of(
        std::ranges::max_element(sessions_, {}, [](auto& s) { return s.second.bytes; })->second);
  }
}

bool HeldFragments::let_go_of_all() {
  if (bytes_ == 0) return false;
  runtime_.counters.add("holder.holds_given_up");
  for (auto& [key, session] : sessions_) let_go_of(session);
  return true;
}

void HeldFragments::make_room_in_quota(const std::string& prefix) {
  for (auto at = sessions_.lower_bound({prefix, 0});
       at != sessions_.end() && at->first.first.starts_with(prefix); ++at) {
    if (at->second.bytes > 0) runtime_.counters.add("holder.holds_given_up");
    let_go_of(at->second);
    at->second.has_met_its_quota = true;
  }
}

void HeldFragments::let_go_of(Session& session) {
  session.fragments.clear();
  bytes_ -= std::exchange(session.bytes, 0);
}

void HeldFragments::let_go_of_unheld(Session& session) {
  std::erase_if(session.fragments, [&](const auto& entry) {
    const auto& [bytes, place] = entry.second;
    if (session.holds_any(place, {place.first, place.second + 1})) return false;
    session.bytes -= charge_for(bytes.size());
    bytes_ -= charge_for(bytes.size());
    return true;
  });
}

void HeldFragments::sweep() {
  const Time now = runtime_.clock.now();
  for (auto& [key, session] : sessions_) {
    const auto has_run_out = [now](const auto& entry) { return entry.second.until <= now; };
    session.has_shrunk |= std::erase_if(session.readers, has_run_out) > 0;
    if (std::exchange(session.has_shrunk, false)) let_go_of_unheld(session);
  }
  std::erase_if(sessions_, [](const auto& entry) { return entry.second.readers.empty(); });
  make_room_for(0);  // Repair stores fragments without asking.
  sweep_ =
      sessions_.empty() ? nullptr : runtime_.clock.after(kHoldSweepPeriod, [this] { sweep(); });
}

}  // namespace shardkeep
