#include "core/server/observer_service.h"

#include "core/server/tuning.h"
#include "core/session/log/log_end.h"
#include "wire/fork.h"

namespace shardkeep {
namespace {

using wire::Reply;

// The reader comes to any verdict on a lost end by itself.
Reply reply_for(const Result<LogEnd>& end) {
  if (!end) {
    Reply reply = reply_of(end.is(ErrorCode::kNotFound) ? Reply::NOT_FOUND : Reply::CONFLICT);
    reply.set_expired(end.error().expired);
    return reply;
  }
  Reply reply;
  reply.mutable_observed()->set_extent(open_extent(end->view.manifest()).id());
  *reply.mutable_observed()->mutable_mark() = end->mark;
  return reply;
}

}  // namespace

void ObserverService::handle(const wire::Observe& request, Responder respond) {
  if (request.session().empty() || !fits_session_name(request.session()) ||
      request.session_id() == 0) {
    return respond(reply_of(Reply::INVALID, "that names no session"), {});
  }
  if (jobs_.size() >= kObservationsAtOnce)
    return respond(reply_of(Reply::UNAVAILABLE, "this node is busy"), {});
  client_.runtime.counters.add("observer.observations");
  const auto job = jobs_.emplace(jobs_.end());
  const auto answer = [this, job, respond = std::move(respond)](const Result<LogEnd>& end) {
    respond(reply_for(end), {});
    jobs_.erase(job);
  };
  job->deadline = client_.runtime.clock.after(kLongestObservation, [answer] {
    answer(Error{ErrorCode::kUnavailable, ""});
  });
  wire::Manifest known;
  known.set_name(request.session());
  known.set_id(request.session_id());
  observe(*job, known, Freshness::kMaybeStale, answer);
}

// An old copy may still have an earlier session of that name.
void ObserverService::observe(Job& job, const wire::Manifest& known, Freshness freshness,
                              const Callback<LogEnd>& done) {
  const auto on_view = [=, this, &job](Result<wire::SessionView> view) {
    if (!view && freshness == Freshness::kMaybeStale)
      return observe(job, known, Freshness::kLinearizable, done);
    if (!view) return done(view.error());
    // Unlike a reader, a node goes on with a session that turns out to be retired (F4).
    const auto on_end = [=, this, &job](Result<LogEnd> end) {
      if (!end || !is_retired(end->view.manifest())) return done(std::move(end));
      observe(job, known, Freshness::kLinearizable, done);
    };
    job.step = find_log_end(client_, *std::move(view), log_end::Observe{}, on_end);
  };
  job.step = client_.catalog_client.reload(known, freshness, on_view);
}

}  // namespace shardkeep
