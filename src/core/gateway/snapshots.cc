// The requests of a gateway that take and drop snapshots (F1, F3).
#include "core/paxos/snapshots.h"

#include <fmt/format.h>

#include "core/gateway/gateway.h"
#include "core/gateway/replies.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

using EditAction = Manifests::EditAction;
using wire::Reply;

Reply reply_to(Listed listed) {
  switch (listed) {
    case Listed::kNow:
    case Listed::kAlready:
      return reply_of(Reply::OK);
    case Listed::kOutdated:
      return reply_of(Reply::CONFLICT);
    case Listed::kTooMany:
      return reply_of(Reply::INVALID,
                      fmt::format("a session has at most {} snapshots: drop some, or give "
                                  "`keep_last`",
                                  kMaxSnapshots));
    case Listed::kTooLarge:
      return reply_of(Reply::INVALID,
                      "the session's snapshots take too much room in etcd: drop some, and delete "
                      "the forks of those that are dropped");
    case Listed::kNotForkable:
      break;
  }
  return reply_of(Reply::INVALID, "the session was not created as forkable");
}

}  // namespace

// A copy of the manifest without the snapshot frees nothing of it (F2), so no holder is told.
void Gateway::take_snapshot(Job& job) {
  const wire::TakeSnapshot& take = job.request.take_snapshot();
  const auto listed = std::make_shared<Listed>();
  const auto edit = [listed, &take](wire::Manifest& manifest) {
    *listed = list_snapshot(manifest, take.snapshot(), {take.recoveries(), take.snapshots_taken()},
                            take.keep_last());
    return *listed == Listed::kNow ? EditAction::kSwapQuietly : EditAction::kLeave;
  };
  const auto on_outcome = [this, listed, &job, &take](const Result<ManifestOutcome>& outcome) {
    if (!outcome) return answer(job, refusal_for(outcome.error()));
    job.was_resent |= outcome->was_resent;
    if (!is_live_session(outcome->now, take.session_id())) {
      job.was_resent |= outcome->applied;
      return answer(job, reply_of(Reply::NOT_FOUND));
    }
    if (outcome->applied) runtime_.counters.add("snapshots.taken");
    if (outcome->applied && take.keep_last() > 0) tell_of_drops(outcome->now);
    const Reply reply = reply_to(*listed);
    if (reply.status() == Reply::INVALID) return answer(job, reply);
    answer(job, with_view(reply.status(), outcome->now,
                          reply.status() == Reply::OK ? take.snapshot().id() : 0));
  };
  job.step = manifests_.update(take.session(), SessionId{take.session_id()}, edit,
                               Urgency::kForeground, on_outcome);
}

// This node sweeps the snapshots, and the steward only makes up for its death.
void Gateway::tell_of_drops(const ManifestRead& read) {
  if (tell_steward_ && read.manifest && has_something_to_remove(*read.manifest))
    tell_steward_(read);
}

void Gateway::drop_snapshot(Job& job) {
  const wire::DropSnapshot& drop = job.request.drop_snapshot();
  const auto edit = [&drop](wire::Manifest& manifest) {
    return shardkeep::drop_snapshot(manifest, drop.snapshot()) ? EditAction::kSwapQuietly
                                                               : EditAction::kLeave;
  };
  const auto on_outcome = [this, &job, &drop](const Result<ManifestOutcome>& outcome) {
    if (!outcome) return answer(job, refusal_for(outcome.error()));
    parents_.note(drop.session(), outcome->now);
    if (outcome->applied) tell_of_drops(outcome->now);
    Reply reply = reply_of(outcome->applied ? Reply::OK : Reply::NOT_FOUND);
    reply.set_was_resent(outcome->was_resent);
    answer(job, reply);
  };
  job.has_read_surely = true;
  job.step = manifests_.resolve(
      drop.session(), Consistency::kLogged, [=, this, &job, &drop](const auto& read) {
        if (!read) return answer(job, refusal_for(read.error()));
        if (!read->manifest || !may_fork(*read->manifest, drop.snapshot()))
          return answer(job, reply_of(Reply::NOT_FOUND));
        job.step = manifests_.update(read->manifest->name(), SessionId{read->manifest->id()}, edit,
                                     Urgency::kForeground, on_outcome);
      });
}

}  // namespace shardkeep
