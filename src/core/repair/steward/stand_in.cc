#include "core/repair/steward/stand_in.h"

#include "core/membership/voter.h"
#include "core/repair/context/questions.h"
#include "core/repair/context/stewardship.h"
#include "core/repair/rebuild/manifest_changes.h"
#include "core/repair/steward/cold_rolls.h"
#include "core/repair/tuning.h"
#include "core/session/log/log_end.h"

namespace shardkeep::repair {
namespace {

bool has_a_cold_steward(const ManifestRead* read, const Membership& membership) {
  if (!read || !read->manifest) return false;
  const wire::Extent& open = open_extent(*read->manifest);
  if (votes_by_kind(open, membership).cold == 0) return false;
  const std::optional<NodeId> steward = steward_of(*read->manifest, membership);
  const auto is_cold = [&](const wire::Slot& slot) {
    return NodeId{slot.holder().node()} == steward &&
           has_cold_votes_of(membership.find(*steward)->member(), slot.holder().incarnation());
  };
  return std::ranges::any_of(open.slots(), is_cold);
}

}  // namespace

StandIn::StandIn(RepairContext& ctx)
    : ctx_(ctx),
      subscription_(ctx.cache.on_change([this](const std::string& name) { note(name); })) {}

// Any session may have another steward now, so an answer that is on its way counts for nothing.
void StandIn::on_health() {
  if (std::exchange(rounds_, 0) > 0) {
    step_ = nullptr;
    deadline_ = nullptr;
  }
  for (const std::string& session : ctx_.cache.sessions_with_cold_votes()) {
    if (ctx_.store.sessions().contains(session)) unattended_.insert(session);
  }
  if (!step_) pause();
}

void StandIn::note(const std::string& session) {
  if (!has_a_cold_steward(ctx_.cache.find(session), ctx_.membership)) return;
  unattended_.insert(session);
  if (!step_) pause();
}

void StandIn::pause() {
  deadline_ = nullptr;
  if (unattended_.empty()) return step_.reset();
  const Duration pause = ctx_.runtime.random.around(kStandInBackoff.delay(rounds_));
  step_ = ctx_.runtime.clock.after(pause, [this] { begin_round(); });
}

// Each holder takes its own order, so that they share the work.
void StandIn::begin_round() {
  ++rounds_;
  left_.assign(unattended_.begin(), unattended_.end());
  std::ranges::shuffle(left_, ctx_.runtime.random.engine());
  ask_next();
}

void StandIn::ask_next() {
  deadline_ = nullptr;
  while (!left_.empty()) {
    const std::string session = std::move(left_.back());
    left_.pop_back();
    const ManifestRead* read = ctx_.cache.find(session);
    // The copy of a session that is no longer held here is never brought up to date.
    if (!ctx_.store.sessions().contains(session) || !has_a_cold_steward(read, ctx_.membership)) {
      unattended_.erase(session);
      continue;
    }
    const std::optional<NodeId> steward = steward_of(*read->manifest, ctx_.membership);
    if (!steward) continue;
    wire::Request request;
    request.mutable_alert()->set_session(session);
    step_ = ask(ctx_, *steward, request, kLogEndTimeout, [this, session](const wire::Reply& reply) {
      if (reply.status() == wire::Reply::OK) unattended_.erase(session);
      reply.status() == wire::Reply::NOT_FOUND ? roll_in_its_place(session) : go_on_later();
    });
    return;
  }
  pause();
}

// A node holds a slot of many more sessions than it is the steward of, so most are rolled before it
// gets to ask about them.
void StandIn::go_on_later() {
  deadline_ = nullptr;
  step_ = ctx_.runtime.clock.after(cold_roll_gap(ctx_.membership), [this] { ask_next(); });
}

void StandIn::roll_in_its_place(const std::string& session) {
  const ManifestRead* read = ctx_.cache.find(session);
  if (!has_a_cold_steward(read, ctx_.membership) || ctx_.membership.has_etcd_gone_back() ||
      ctx_.settings().paused()) {
    return go_on_later();
  }
  ctx_.runtime.counters.add("repair.rolls_by_stand_ins");
  // A roll reserves its successor first, which a session that is lost must be spared.
  const auto on_end = [this, session](const Result<LogEnd>& end) {
    if (end.is(ErrorCode::kLost)) unattended_.erase(session);
    if (end) learn(ctx_, end->view);
    if (!end || !has_a_cold_steward(ctx_.cache.find(session), ctx_.membership))
      return go_on_later();
    step_ = roll(ctx_, end->view, {}, {}, [this](const Status&) { go_on_later(); });
  };
  step_ = find_log_end(ctx_.client, view_of(ctx_, *read), log_end::Observe{}, on_end);
  deadline_ =
      ctx_.runtime.clock.after(kLogEndTimeout + kPassCatalogTimeout, [this] { go_on_later(); });
}

}  // namespace shardkeep::repair
