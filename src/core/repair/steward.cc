#include "core/repair/steward.h"

#include <algorithm>

#include "base/hash.h"
#include "core/catalog/fleet_pace.h"
#include "core/repair/balance.h"
#include "wire/extent.h"

namespace shardkeep::repair {
namespace {

// Visits that only wait for errands do not count.
constexpr size_t kVisitsAtOnce = 16;
constexpr Duration kLookAfterWrite = 1500ms;
constexpr Duration kQuietAfter = 30s;
constexpr Duration kUntilReady = 250ms;
// A node that has just started meets every member for the first time.
constexpr Duration kSettlesWithin = 10s;
// A holder's return costs etcd at most one write for a session, and its failure three.
constexpr int kSoonerAfterReturn = 3;

template <typename Predicate>
bool names_any(const wire::Manifest& manifest, Predicate matches) {
  return std::ranges::any_of(manifest.extents(), [&](const wire::Extent& extent) {
    return std::ranges::any_of(extent.slots(), [&](const wire::Slot& slot) {
      return matches(NodeId{slot.holder().node()}) ||
             (slot.has_incoming() && matches(NodeId{slot.incoming().node()}));
    });
  });
}

ptrdiff_t holders_down(const wire::Extent& extent, const Membership& membership) {
  return std::ranges::count_if(extent.slots(), [&](const wire::Slot& slot) {
    return !membership.is_up(NodeId{slot.holder().node()});
  });
}

}  // namespace

std::optional<NodeId> steward_of(const wire::Manifest& manifest, const Membership& membership) {
  std::optional<NodeId> best;
  std::pair<bool, uint64_t> best_rank;
  for (const wire::Slot& slot : open_extent(manifest).slots()) {
    const KnownMember* known = membership.find(NodeId{slot.holder().node()});
    if (!known || !known->up) continue;
    const std::pair rank(known->member().incarnation() == slot.holder().incarnation(),
                         mix(manifest.id(), raw(known->id())));
    if (!best || rank > best_rank) std::tie(best, best_rank) = std::pair(known->id(), rank);
  }
  return best;
}

bool has_a_holder_down(const wire::Manifest& manifest, const Membership& membership) {
  return names_any(manifest,
                   [&](NodeId node) { return membership.find(node) && !membership.is_up(node); });
}

Steward::Steward(Workshop& shop, std::function<void(const std::string&)> on_handover)
    : shop_(shop),
      on_handover_(std::move(on_handover)),
      started_(shop.now()),
      manifest_subscription_(shop.cache.on_change([this](const std::string& session) {
        to_reconsider_.insert(session);
        wake_by(shop_.now());
      })),
      settings_subscription_(shop.membership.on_settings_change([this] { on_settings(); })) {}

void Steward::on_health(const std::set<NodeId>& nodes) {
  for (const auto& [session, read] : shop_.cache.by_session()) {
    if (!read.manifest) continue;
    if (!names_any(*read.manifest, [&](NodeId node) { return nodes.contains(node); })) continue;
    to_reconsider_.insert(session);
    const auto ours = charges_.find(session);
    if (ours == charges_.end()) continue;
    Dossier& dossier = ours->second.dossier;
    ++ours->second.changes;
    Time turn_at = turn_of(*read.manifest);
    const auto has_left = [&](NodeId node) {
      return nodes.contains(node) && !shop_.membership.is_up(node);
    };
    if (!names_any(*read.manifest, has_left)) {
      turn_at = shop_.now() + (turn_at - shop_.now()) / kSoonerAfterReturn;
    }
    dossier.turn_at = std::min(dossier.turn_at.value_or(Time::max()), turn_at);
    visit_now(ours->second);
  }
  const size_t members = shop_.membership.roster().by_name().size();
  if (std::exchange(members_, members) < members && shop_.now() - started_ > kSettlesWithin)
    on_more_room();
  // A node that has come may be what a stuck session lacked.
  for (auto& [session, charge] : charges_) {
    if (!charge.dossier.obstacle.empty()) charge.dossier.visit_fully_by(shop_.now() + 2s);
  }
  wake_by(shop_.now());
}

void Steward::on_more_room() {
  balancing_until_ = shop_.now() + Visit::kRoutineInterval;
  for (auto& [session, charge] : charges_) {
    Time& routine_at = charge.dossier.routine_at;
    routine_at = std::min(routine_at, shop_.now() + balancing_pause(shop_));
  }
}

void Steward::on_settings() {
  const int drained = shop_.settings().drained_size();
  if (std::exchange(drained_, drained) > drained) on_more_room();
  for (auto& [session, charge] : charges_) {
    const ManifestRead* read = shop_.cache.find(session);
    const auto is_drained = [&](NodeId node) { return shop_.health.is_drained(node); };
    const Dossier& dossier = charge.dossier;
    if (dossier.busy || dossier.waiting || !dossier.obstacle.empty() ||
        (read && read->manifest && names_any(*read->manifest, is_drained))) {
      visit_now(charge);
    }
  }
  wake_by(shop_.now());
}

void Steward::overhear(const std::string& session, const wire::Request& request) {
  const auto ours = charges_.find(session);
  if (ours == charges_.end()) return;
  Dossier& dossier = ours->second.dossier;
  const Time now = shop_.now();
  if (request.has_promise()) {
    dossier.contested_at = now;
    return;
  }
  // An owner's reads send its mark again, unchanged.
  const wire::Accept& accept = request.accept();
  if (request.has_accept() && dossier.knows(ExtentId{accept.slot().extent()}, accept.mark()) &&
      !accept.mark().closed()) {
    return;
  }
  dossier.quiet_at = now + kQuietAfter;
  dossier.short_visit_at = std::min(dossier.short_visit_at, now + kLookAfterWrite);
  wake_by(dossier.short_visit_at);
}

bool Steward::alert(const wire::Alert& alert) {
  const auto ours = charges_.find(alert.session());
  if (ours == charges_.end() || ours->second.released) return false;
  if (alert.look()) {
    ours->second.dossier.visit_fully_by(shop_.now());
    wake_by(shop_.now());
  }
  return true;
}

// Lost racks touch a fifth of all sessions, and each must change its manifest. Those that have
// lost more than one slot of an extent go first.
Time Steward::turn_of(const wire::Manifest& manifest) const {
  for (const wire::Extent& extent : manifest.extents()) {
    if (holders_down(extent, shop_.membership) > 1) return shop_.now();
  }
  const size_t members = shop_.membership.roster().by_name().size();
  return shop_.now() + turn_at_the_catalog(members, manifest.id()) + owners_head_start(members);
}

void Steward::visit_now(Charge& charge) {
  if (charge.visit && charge.visit->runs_errands()) charge.visit = nullptr;
  charge.dossier.busy = true;
  charge.dossier.fruitless_visits = 0;
  charge.dossier.visit_fully_by(
      std::max(shop_.now(), charge.dossier.turn_at.value_or(Time::min())));
}

void Steward::reconsider(const std::string& session) {
  const ManifestRead* read = shop_.cache.find(session);
  const bool exists = read && read->manifest;
  const bool ours = exists && steward_of(*read->manifest, shop_.membership) == shop_.self();
  auto found = charges_.find(session);
  if (found != charges_.end()) {
    Charge& charge = found->second;
    const bool same = exists && read->manifest->id() == raw(charge.dossier.session);
    // A roll is better finished than left to the next steward.
    charge.released = same && !ours && charge.visit && !charge.visit->runs_errands();
    if (charge.released) return;
    if (!same || !ours) charges_.erase(found);
    if (same && !ours) on_handover_(session);
  }
  if (!ours) return;
  const auto [entry, is_new] = charges_.try_emplace(session);
  Charge& charge = entry->second;
  if (is_new) {
    charge.dossier.session = SessionId{read->manifest->id()};
    // Its last steward may have failed, along with many others. Once rolled, it has had its turn.
    if (holders_down(open_extent(*read->manifest), shop_.membership) > 0) {
      charge.dossier.turn_at = turn_of(*read->manifest);
    }
    charge.dossier.routine_at =
        shop_.now() + (is_balancing() ? balancing_pause(shop_)
                                      : shop_.runtime.random.around(Visit::kRoutineInterval));
  }
  if (std::exchange(charge.revision, read->changed_at) != read->changed_at) {
    charge.dossier.visit_fully_by(shop_.now());
  }
}

void Steward::wake_by(Time time) {
  if (time >= wake_at_) return;
  wake_at_ = time;
  timer_ = shop_.runtime.clock.after(std::max(time - shop_.now(), Duration{}), [this] { wake(); });
}

void Steward::wake() {
  wake_at_ = Time::max();
  if (!shop_.membership.ready()) return wake_by(shop_.now() + kUntilReady);
  for (const std::string& session : std::exchange(to_reconsider_, {})) reconsider(session);
  start_visits();
}

void Steward::start_visits() {
  size_t looking = 0;
  std::vector<std::pair<Time, const std::string*>> due;
  for (const auto& [session, charge] : charges_) {
    const Time at = charge.dossier.next_visit_at();
    if (charge.visit) {
      looking += charge.visit->runs_errands() ? 0 : 1;
    } else if (at <= shop_.now()) {
      due.emplace_back(at, &session);
    } else {
      wake_by(at);
    }
  }
  std::ranges::stable_sort(due, {}, [](const auto& entry) { return entry.first; });
  due.resize(std::min(due.size(), kVisitsAtOnce - std::min(looking, kVisitsAtOnce)));
  for (const auto& [at, session] : due) {
    Charge& charge = charges_.at(*session);
    const auto on_step = [this, &charge, session = *session] {
      if (charge.released) to_reconsider_.insert(session);
      wake_by(shop_.now());
    };
    const bool verifies = charge.changes_mended < charge.changes &&
                          charge.dossier.next_full_visit_at() <= shop_.now();
    charge.dossier.busy |= verifies;  // A visit that fails leaves it so.
    const auto on_done = [&charge, on_step, verifies, changes = charge.changes] {
      if (verifies && !charge.dossier.busy) charge.changes_mended = changes;
      charge.visit = nullptr;
      on_step();
    };
    charge.visit = std::make_unique<Visit>(shop_, charge.dossier, *shop_.cache.find(*session),
                                           on_step, on_done);
  }
}

bool Steward::is_mending(const std::string& session, const wire::Manifest& manifest,
                         NodeId node) const {
  const Membership& membership = shop_.membership;
  const auto is_replaced = [&](NodeId named) { return !membership.find(named); };
  const auto is_concerned = [&](NodeId named) { return named == node || is_replaced(named); };
  // The session is about to roll into a reserved extent, whose votes may be lost already.
  const bool is_reserved = std::ranges::any_of(manifest.successors(), [&](const auto& extent) {
    return std::ranges::any_of(extent.slots(), [&](const wire::Slot& slot) {
      return is_concerned(NodeId{slot.holder().node()});
    });
  });
  if (!is_reserved && !names_any(manifest, is_concerned)) return false;
  int voters = 0;
  bool lacks_a_vote = false;
  for (const wire::Slot& slot : open_extent(manifest).slots()) {
    const NodeId holder{slot.holder().node()};
    const KnownMember* known = membership.find(holder);
    const bool has_vote = known && known->member().incarnation() == slot.holder().incarnation();
    voters += has_vote && known->up ? 1 : 0;
    lacks_a_vote |= !has_vote && is_concerned(holder);
  }
  // Repair can do nothing for it, and waiting could keep the nodes that it needs from starting.
  if (voters < majority_of(open_extent(manifest))) return false;
  if (to_reconsider_.contains(session)) return true;
  const auto ours = charges_.find(session);
  if (ours == charges_.end()) return false;
  const Charge& charge = ours->second;
  if (charge.dossier.waiting && names_any(manifest, is_replaced)) return true;
  // With untraced blocks and no work, its end may be lost although it has a majority (R8).
  return charge.changes_mended < charge.changes ||
         ((lacks_a_vote || is_reserved) && charge.dossier.untraced_blocks == 0);
}

void Steward::report(wire::RepairReport& report) const {
  std::map<int, uint64_t> by_margin;
  for (const auto& [session, charge] : charges_) {
    if (charge.released) continue;
    const Dossier& dossier = charge.dossier;
    const uint64_t lost = uint64_t{dossier.untraced_blocks} + dossier.blocks.lost;
    for (int margin = 0; margin < kMaxSlots; ++margin) {
      if (const uint32_t blocks = dossier.blocks.by_margin[margin]) by_margin[margin] += blocks;
    }
    report.set_degraded_blocks(report.degraded_blocks() + dossier.blocks.degraded);
    report.set_sessions(report.sessions() + 1);
    report.set_busy_sessions(report.busy_sessions() + (dossier.busy ? 1 : 0));
    report.set_waiting_sessions(report.waiting_sessions() + (dossier.waiting ? 1 : 0));
    report.set_lost_blocks(report.lost_blocks() + lost);
    report.set_bytes_left(report.bytes_left() + dossier.bytes_left);
    if (lost == 0 && dossier.obstacle.empty()) continue;
    report.set_troubled_sessions(report.troubled_sessions() + 1);
    if (report.troubles_size() == kMaxTroubles) continue;
    auto& trouble = *report.add_troubles();
    trouble.set_session(session);
    trouble.set_lost_blocks(lost);
    trouble.set_why(dossier.obstacle);
    const ManifestRead* read = shop_.cache.find(session);
    trouble.set_may_return(read && read->manifest &&
                           has_a_holder_down(*read->manifest, shop_.membership));
  }
  for (const auto& [margin, blocks] : by_margin) {
    auto& entry = *report.add_margins();
    entry.set_margin(margin);
    entry.set_blocks(blocks);
  }
}

}  // namespace shardkeep::repair
