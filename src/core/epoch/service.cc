#include "core/epoch/service.h"

#include "base/printable.h"
#include "core/epoch/holdings.h"
#include "core/epoch/tuning.h"
#include "core/holder/sparing.h"
#include "core/membership/registrar.h"
#include "core/paxos/snapshots.h"
#include "wire/draft.h"
#include "wire/extent.h"
#include "wire/packed.h"

namespace shardkeep::epoch {
namespace {

using wire::Reply;

Reply refusal_for(const Error& error) {
  return reply_of(error.code == ErrorCode::kInvalid ? Reply::INVALID : Reply::UNAVAILABLE,
                  printable(error.message));
}

Reply with_manifest(const ManifestRead& read) {
  if (!read.manifest) return reply_of(Reply::NOT_FOUND);
  Reply reply;
  pack(*reply.mutable_view()->mutable_manifest() = *read.manifest);
  reply.mutable_view()->set_revision(read.changed_at);
  return reply;
}

Manifests::EditAction end_sparing(wire::Manifest& manifest) {
  if (!manifest.forkable().spares()) return Manifests::EditAction::kLeave;
  manifest.mutable_forkable()->clear_spares();
  return Manifests::EditAction::kSwap;
}

}  // namespace

bool RollbackService::serves(const wire::Request& request) {
  return request.has_accept_rollback() || request.has_read_members() ||
         request.has_list_holdings() || request.has_retrace();
}

void RollbackService::handle(const wire::Request& request, Responder respond) {
  if (request.has_list_holdings()) {
    const wire::ListHoldings& from = request.list_holdings();
    if (from.scope() == wire::ListHoldings::END_SPARING) set_sparing(store_, false);
    Reply reply;
    *reply.mutable_holdings() = from.scope() == wire::ListHoldings::ALL
                                    ? list_holdings(store_, from)
                                    : list_spared(store_, from.session());
    reply.mutable_holdings()->set_spares(store_.anchor().spares());
    return respond(reply, {});
  }
  if (jobs_.size() >= kMaxRequestsAtOnce) {
    return respond(reply_of(Reply::UNAVAILABLE, "this node is busy; ask another"), {});
  }
  const auto job = jobs_.insert(jobs_.end(), {.respond = std::move(respond)});
  if (request.has_retrace()) return retrace(job, request.retrace());
  request.has_read_members() ? read_members(job) : accept_rollback(job, request);
}

void RollbackService::accept_rollback(JobRef job, const wire::Request& request) {
  if (request.to_cluster() == 0) {
    return answer(
        job, reply_of(Reply::INVALID, "a rollback is accepted only for a cluster that is named"));
  }
  job->step = catalog_.accept_rollback(request.accept_rollback(), [=, this](const auto& accepted) {
    if (!accepted) return answer(job, refusal_for(accepted.error()));
    Reply reply;
    *reply.mutable_accepted() = *accepted;
    answer(job, reply);
  });
}

void RollbackService::read_members(JobRef job) {
  job->step = read_member_records(catalog_, [=, this](const Result<MemberRecords>& records) {
    if (!records) return answer(job, refusal_for(records.error()));
    Reply reply;
    for (const wire::Member& member : records->members) {
      // A displaced node is off the list, but has kept its data (R8).
      if (!member.departed()) *reply.mutable_members()->add_entries()->mutable_member() = member;
    }
    answer(job, reply);
  });
}

void RollbackService::retrace(JobRef job, const wire::Retrace& request) {
  if (!fits_session_name(request.session()))
    return answer(job, reply_of(Reply::INVALID, "a name has 1 to 255 bytes"));
  const auto on_swapped = [=, this](const Result<ManifestOutcome>& outcome) {
    answer(job, outcome ? with_manifest(outcome->now) : refusal_for(outcome.error()));
  };
  job->step = manifests_.get_of_any_epoch(request.session(), [=, this](const auto& read) {
    if (!read) return answer(job, refusal_for(read.error()));
    if (request.ends_sparing() && read->manifest) {
      job->step = manifests_.update(request.session(), SessionId{read->manifest->id()}, end_sparing,
                                    Urgency::kForeground, on_swapped);
      return;
    }
    const uint64_t epoch = catalog_.stamp().epoch;
    if (read->manifest && epoch_of(*read->manifest) != epoch && is_unpublished(*read->manifest) &&
        may_remove_manifest(*read->manifest)) {
      return remove_draft(job, *read);
    }
    if (!request.has_retraced() || !read->manifest ||
        (epoch_of(*read->manifest) == epoch && !has_vanished(*read->manifest)) ||
        read->changed_at != request.replaces()) {
      return answer(job, with_manifest(*read));
    }
    wire::Manifest retraced = request.retraced();
    unpack(retraced);
    if (!is_well_formed(retraced) || epoch_of(retraced) != epoch ||
        retraced.name() != request.session() || retraced.id() != read->manifest->id()) {
      return answer(job, reply_of(Reply::INVALID, "the retraced manifest is malformed"));
    }
    const auto again = [retraced](wire::Manifest& manifest) {
      if (!has_vanished(manifest) || manifest.heir() != retraced.heir())
        return Manifests::EditAction::kLeave;
      manifest = retraced;
      return Manifests::EditAction::kSwapQuietly;
    };
    job->step = epoch_of(*read->manifest) != epoch
                    ? manifests_.carry_over(*read, retraced, on_swapped)
                    : manifests_.update(request.session(), SessionId{retraced.id()}, again,
                                        Urgency::kForeground, on_swapped);
  });
}

// Its handle is fenced, so it would be swept as abandoned, although it may have been published
// since the snapshot. Its nodes are not told of this removal, and so spare it like any later
// session.
void RollbackService::remove_draft(JobRef job, const ManifestRead& read) {
  const auto on_erased = [=, this](const Result<bool>& is_gone) {
    if (!is_gone) return answer(job, refusal_for(is_gone.error()));
    answer(job, reply_of(*is_gone ? Reply::NOT_FOUND : Reply::UNAVAILABLE));
  };
  job->step = manifests_.erase_damaged(read.manifest->name(), read.changed_at, on_erased);
}

void RollbackService::answer(JobRef job, const Reply& reply) {
  const Job ended = std::move(*job);
  jobs_.erase(job);
  ended.respond(reply, {});
}

}  // namespace shardkeep::epoch
