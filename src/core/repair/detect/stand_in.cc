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

void StandIn::on_health() {
  if (!ctx_.membership.self().has_disk()) return;
  const bool is_in_a_long_pause = std::exchange(rounds_, 0) > 1 && left_.empty();
  if (!step_ || is_in_a_long_pause) pause();
}

void StandIn::pause() {
  deadline_ = nullptr;
  const Duration pause = ctx_.runtime.random.around(kStandInBackoff.delay(rounds_++));
  step_ = ctx_.runtime.clock.after(pause, [this] { begin_round(); });
}

// Each holder takes its own order, so that they share the work.
void StandIn::begin_round() {
  for (const auto& [session, holdings] : ctx_.store.sessions()) {
    if (has_no_voter(ctx_.cache.find(session), ctx_.membership)) left_.push_back(session);
  }
  std::ranges::shuffle(left_, ctx_.runtime.random.engine());
  ask_next();
}

void StandIn::ask_next() {
  deadline_ = nullptr;
  while (!left_.empty()) {
    const std::string session = std::move(left_.back());
    left_.pop_back();
    const ManifestRead* read = ctx_.cache.find(session);
    if (!has_no_voter(read, ctx_.membership)) continue;
    const std::optional<NodeId> steward = steward_of(*read->manifest, ctx_.membership);
    if (!steward) continue;
    wire::Request request;
    request.mutable_alert()->set_session(session);
    step_ = ask(ctx_, *steward, request, kLogEndTimeout, [this, session](const wire::Reply& reply) {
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
                       [this](const Result<LogEnd>&) { ask_next(); });
  deadline_ = ctx_.runtime.clock.after(kLogEndTimeout, [this] { ask_next(); });
}

}  // namespace shardkeep::repair
