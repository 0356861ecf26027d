#include "core/repair/detect/damage_reporter.h"

#include "core/manifests/manifests.h"
#include "core/paxos/mark.h"
#include "core/repair/context/questions.h"
#include "core/repair/context/stewardship.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

void give_its_slot_back(Peer& peer, NodeId node, const wire::Manifest& manifest) {
  for (const wire::Extent& extent : manifest.extents()) {
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      if (names(extent.slots(slot), node)) return peer.tell(adopt_request(manifest, extent, slot));
    }
  }
}

}  // namespace

DamageReporter::DamageReporter(RepairContext& ctx) : ctx_(ctx) {
  timer_ =
      ctx.runtime.clock.after(ctx.runtime.random.around(kDamageReportPeriod), [this] { tick(); });
}

void DamageReporter::tick() {
  timer_ = ctx_.runtime.clock.after(kDamageReportPeriod, [this] { tick(); });
  take_damage();
  find_orphans();
  std::vector<std::string> unconfirmed;
  for (auto at = alerts_.begin(); at != alerts_.end();) {
    if (at->second.tries > 0 && at->second.next_try <= ctx_.now()) unconfirmed.push_back(at->first);
    at = send(at->first, at->second) ? std::next(at) : alerts_.erase(at);
  }
  // This node may have missed the roll that gave such a session another steward.
  std::ranges::shuffle(unconfirmed, ctx_.runtime.random.engine());
  ctx_.cache.refresh(std::move(unconfirmed));
}

bool DamageReporter::awaits_steward(const std::string& session) const {
  const auto alert = alerts_.find(session);
  return alert != alerts_.end() && alert->second.hands_over;
}

void DamageReporter::take_damage() {
  for (const std::string& session : ctx_.store.take_damaged()) raise(session, /*damaged=*/true);
}

std::vector<std::string> DamageReporter::unreported_damage() {
  take_damage();
  std::vector<std::string> sessions;
  for (const auto& [session, alert] : alerts_) {
    if (alert.damaged) sessions.push_back(session);
  }
  return sessions;
}

// This cancels an alert that is on its way, whose confirmation would not cover the new cause.
void DamageReporter::raise(const std::string& session, bool damaged) {
  ctx_.runtime.counters.add("repair.alerts");
  Alert& alert = alerts_[session];
  alert = {.look = true, .damaged = damaged || alert.damaged, .hands_over = alert.hands_over};
}

void DamageReporter::find_orphans() {
  std::erase_if(last_put_, [&](const auto& entry) {
    if (ctx_.now() - entry.second < kMarkExpectedWithin) return false;
    const HoldingView* holding = ctx_.store.find(entry.first);
    const auto last = holding ? holding->last_record() : std::nullopt;
    if (last && !includes(holding->state.parse_vote().mark().last_run(), *last)) {
      raise(holding->state.session(), /*damaged=*/false);
    }
    return true;
  });
}

// Returns whether the alert is still needed.
bool DamageReporter::send(const std::string& session, Alert& alert) {
  const ManifestRead* read = ctx_.cache.find(session);
  if (!ctx_.store.sessions().contains(session)) return false;
  if (!read || !read->manifest || ctx_.now() < alert.next_try) return true;
  const std::optional<NodeId> steward = steward_of(*read->manifest, ctx_.membership);
  if (!steward) return alert.look;
  Peer& peer = ctx_.peer(*steward);
  if (alert.tries > 0) {
    if (has_snapshots_but_no_voter(*read->manifest, ctx_.membership))
      give_its_slot_back(peer, *steward, *read->manifest);
    peer.tell(hint_of(read->manifest->name(), *read));
    peer.ping();  // If the link is broken, a handicap then gives the session another steward.
  }
  alert.next_try =
      ctx_.now() + kDamageReportPeriod * (1 << std::min(alert.tries++, kMaxDamageReportDoublings));
  wire::Request request;
  request.mutable_alert()->set_session(session);
  request.mutable_alert()->set_look(alert.look);
  request.mutable_alert()->set_damaged(alert.damaged);
  request.mutable_alert()->set_fell_short(alert.fell_short);
  alert.call = peer.call(request, [this, session](const wire::Reply& reply) {
    if (reply.status() == wire::Reply::OK) alerts_.erase(std::string(session));
  });
  return true;
}

}  // namespace shardkeep::repair
