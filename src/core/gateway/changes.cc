// The requests of a gateway that change a manifest without placing anything.
#include "core/gateway/edits.h"
#include "core/gateway/gateway.h"
#include "core/gateway/replies.h"
#include "core/paxos/ttl.h"
#include "wire/extent.h"
#include "wire/reply.h"

namespace shardkeep {

using EditAction = Manifests::EditAction;
using wire::Reply;

void Gateway::seal(Job& job) {
  const wire::Seal& seal = job.request.seal();
  const auto on_outcome = [this, &job, &seal](const Result<ManifestOutcome>& outcome) {
    const Reply reply = view_after(outcome, seal.session_id());
    if (reply.has_view() && open_extent(reply.view().manifest()).id() == seal.roll().extent()) {
      return answer(job, reply_of(Reply::CONFLICT));
    }
    answer(job, reply);
  };
  job.step = manifests_.update(
      seal.session(), SessionId{seal.session_id()},
      [&seal](wire::Manifest& manifest) { return seal_in(manifest, seal); }, Urgency::kForeground,
      on_outcome);
}

void Gateway::copy_ttl(Job& job) {
  const wire::CopyTtl& copy = job.request.copy_ttl();
  const auto edit = [&copy](wire::Manifest& manifest) {
    const bool adopts =
        manifest.recoveries() == copy.recoveries() && adopt_ttl(manifest, copy.ttl());
    return adopts ? EditAction::kSwap : EditAction::kLeave;
  };
  job.step = manifests_.update(copy.session(), SessionId{copy.session_id()}, edit,
                               Urgency::kForeground, [this, &job, &copy](const auto& outcome) {
                                 answer(job, live_view_after(outcome, copy.session_id()));
                               });
}

void Gateway::publish(Job& job) {
  job.has_read_surely |= job.request.publish().has_lapse();
  job.step = manifests_.publish(job.request.publish(), [this, &job](const auto& result) {
    if (!result) return answer(job, refusal_for(result.error()));
    if (result->kind == Publication::kNameTaken) return answer(job, reply_of(Reply::EXISTS));
    if (result->kind == Publication::kTargetChanged) return answer(job, reply_of(Reply::CONFLICT));
    if (result->kind == Publication::kTargetIsForkable) {
      return answer(
          job, reply_of(Reply::INVALID, "a forkable session cannot be replaced: delete it first"));
    }
    if (result->kind == Publication::kGone) return answer(job, reply_of(Reply::NOT_FOUND));
    answer(job, with_view(Reply::OK, result->holder));
  });
}

void Gateway::discard(Job& job) {
  const uint64_t id = job.request.publish().session_id();
  job.step = manifests_.discard(
      job.request.publish().session(), SessionId{id},
      [this, &job, id](const auto& outcome) { answer(job, live_view_after(outcome, id)); });
}

void Gateway::drop(Job& job) {
  const wire::Drop& drop = job.request.drop();
  const auto on_outcome = [this, &job, &drop](const Result<ManifestOutcome>& outcome) {
    const Reply reply = live_view_after(outcome, drop.session_id());
    const bool is_outdated =
        reply.has_view() && reply.view().manifest().recoveries() != drop.recoveries();
    answer(job, is_outdated ? reply_of(Reply::CONFLICT) : reply);
  };
  job.step = manifests_.update(
      drop.session(), SessionId{drop.session_id()},
      [&drop](wire::Manifest& manifest) { return drop_from(manifest, drop); }, Urgency::kForeground,
      on_outcome);
}

}  // namespace shardkeep
