#include "core/repair/detect/stand_in.h"

#include "core/repair/context/questions.h"
#include "core/repair/context/stewardship.h"
#include "core/repair/tuning.h"
#include "core/session/log/log_end.h"

namespace shardkeep::repair {
namespace {

bool has_no_voter(const ManifestRead* read, const Membership& membership) {
  return read && read->manifest && votes_of(open_extent(*read->manifest), membership) == 0;
}

}  // namespace

StandIn::StandIn(RepairContext& ctx)
    : ctx_(ctx),
      subscription_(ctx.cache.on_change([this](const std::string& name) { note(name); })) {}

// Any session may have another steward now, so an answer that is on its way counts for nothing.
void StandIn::on_health() {
  if (!ctx_.membership.self().has_disk()) return;
  if (std::exchange(rounds_, 0) > 0) {
    step_ = nullptr;
    deadline_ = nullptr;
  }
  for (const std::string& session : ctx_.cache.sessions_without_voters()) {
    if (ctx_.store.sessions().contains(session)) note(session);
  }
}

void StandIn::note(const std::string& session) {
  if (!ctx_.membership.self().has_disk() ||
      !has_no_voter(ctx_.cache.find(session), ctx_.membership))
    return;
  unattended_.insert(session);
  if (!step_) pause();
}

const std::set<std::string>& StandIn::unattended() {
  std::erase_if(unattended_, [this](const std::string& session) {
    return !has_no_voter(ctx_.cache.find(session), ctx_.membership);
  });
  return unattended_;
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
    if (!has_no_voter(read, ctx_.membership)) {
      unattended_.erase(session);
      continue;
    }
    const std::optional<NodeId> steward = steward_of(*read->manifest, ctx_.membership);
    if (!steward) continue;
    wire::Request request;
    request.mutable_alert()->set_session(session);
    step_ = ask(ctx_, *steward, request, kLogEndTimeout, [this, session](const wire::Reply& reply) {
      if (reply.status() == wire::Reply::OK) unattended_.erase(session);
      reply.status() == wire::Reply::NOT_FOUND ? revive(session) : ask_next();
    });
    return;
  }
  pause();
}

void StandIn::revive(const std::string& session) {
  const ManifestRead* read = ctx_.cache.find(session);
  if (!has_no_voter(read, ctx_.membership) || ctx_.membership.has_etcd_gone_back())
    return ask_next();
  ctx_.runtime.counters.add("revival.stand_ins");
  step_ = find_log_end(ctx_.client, view_of(ctx_, *read), log_end::Observe{},
                       [this, session](const Result<LogEnd>& end) {
                         if (end) learn(ctx_, end->view);
                         if (end.is(ErrorCode::kLost)) unattended_.erase(session);
                         ask_next();
                       });
  deadline_ = ctx_.runtime.clock.after(kLogEndTimeout, [this] { ask_next(); });
}

}  // namespace shardkeep::repair
