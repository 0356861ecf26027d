// A placed extent enters the catalog, as a successor or as the first of a new session (R3).
#include "core/gateway/edits.h"
#include "core/gateway/gateway.h"
#include "core/gateway/replies.h"
#include "core/membership/registrar.h"
#include "core/paxos/rounds.h"
#include "wire/draft.h"
#include "wire/extent.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

using wire::Reply;

// The conditions under which a new extent enters a manifest: none of its nodes has registered
// again, or been forgotten, since before they agreed (R3). A write can reach etcd very late. The
// extent would then start without the votes of nodes that have rebooted and reported ready since.
std::vector<KvCondition> registrations_unchanged(const Membership& membership,
                                                 const wire::Extent& extent, Revision since) {
  std::vector<KvCondition> conditions;
  for (const wire::Slot& slot : extent.slots()) {
    const KnownMember* known = membership.find(NodeId{slot.holder().node()});
    if (!known && !was_agreed_to(slot)) continue;
    // It has been replaced, or is too new for our list. No key has a revision below 0.
    if (!known) return {{member_key(""), KvCondition::Is::kBelow, 0}};
    conditions.push_back({member_key(known->member().name()), KvCondition::Is::kBelow, since + 1});
  }
  return conditions;
}

// If so, this gateway's conditions for entering the extent are among those of every other.
bool knows_every_holder(const Membership& membership, const wire::Extent& extent) {
  return std::ranges::all_of(extent.slots(), [&](const wire::Slot& slot) {
    return was_agreed_to(slot) && membership.find(NodeId{slot.holder().node()});
  });
}

}  // namespace

void Gateway::reserve(Job& job, const wire::Extent& successor, Revision placed_after) {
  const wire::Prepare& prepare = job.request.prepare();
  const auto edit = [&prepare, successor](wire::Manifest& manifest) {
    return add_to(manifest, prepare, successor);
  };
  const auto on_outcome = [this, &job, &prepare,
                           id = successor.id()](const Result<ManifestOutcome>& outcome) {
    reservation_failed_ = !outcome;
    if (outcome && outcome->applied && outcome->now.manifest && tell_steward_)
      tell_steward_(outcome->now);
    Reply reply = view_after(outcome, prepare.session_id());
    const auto& reserved = reply.view().manifest().successors();
    reply.set_just_placed(!reserved.empty() && reserved.rbegin()->id() == id);
    if (reply.has_view() && open_extent(reply.view().manifest()).position() >= prepare.position()) {
      reply.set_status(Reply::CONFLICT);
    }
    answer(job, reply);
  };
  job.step = manifests_.update(prepare.session(), SessionId{prepare.session_id()}, edit,
                               Urgency::kForeground, on_outcome,
                               registrations_unchanged(membership_, successor, placed_after));
}

// Checks first that the nodes still have the slots, because a quota counts sessions by their slots,
// and nodes free those that stay unpublished too long. An earlier copy of the request may have
// succeeded, so a failure leaves the outcome open.
void Gateway::create_if_counted(Job& job) {
  job.slots = std::make_unique<Slots>(peers_, view_of(job.request.create().manifest(), {}));
  job.step = peek_round(*job.slots, [this, &job](const Tally& tally) {
    if (tally.outcome == Tally::Outcome::kMajority) return create(job);
    answer(job, reply_of(Reply::UNAVAILABLE, "the new session's nodes do not confirm its slots"));
  });
}

void Gateway::create(Job& job) {
  const wire::Create& create = job.request.create();
  // Its slots have agreed before a rollback of etcd, so they have no votes.
  if (open_extent(create.manifest()).epoch() != membership_.epoch()) {
    // An answer ends the job, which must outlast the start of its turn.
    job.step = runtime_.clock.after({}, [this, &job] { answer(job, reply_of(Reply::CONFLICT)); });
    return;
  }
  create.manifest().bases().empty() ? enter(job, 0) : find_parent(job, Consistency::kAnyCopy);
}

void Gateway::enter(Job& job, Revision parent_as_of) {
  const wire::Manifest& manifest = job.request.create().manifest();
  const Revision prepared_at = job.request.create().prepared_at();
  // Another copy of a fork may go by a later state of its parent.
  const bool speaks_for_all =
      manifest.bases().empty() && knows_every_holder(membership_, open_extent(manifest));
  const auto on_outcome = [=, this, &job, &manifest](const Result<ManifestOutcome>& outcome) {
    if (!outcome) return answer(job, refusal_for(outcome.error()));
    if (is_session(outcome->now, manifest.id())) {
      if (outcome->applied && tell_steward_) tell_steward_(outcome->now);
      return answer_as_created(job, outcome->now);
    }
    job.was_resent |= outcome->was_resent;
    const bool is_final = speaks_for_all && prepared_at <= outcome->now.as_of;
    if (manifest.stage() == wire::Manifest::PUBLISHED) return look_for_the_holder(job, is_final);
    explain_refusal(job, /*is_taken=*/outcome->now.manifest != nullptr, is_final);
  };
  auto only_if = registrations_unchanged(membership_, open_extent(manifest), prepared_at);
  if (!manifest.bases().empty()) {
    std::ranges::move(Manifests::is_still_forkable(*manifest.bases().rbegin(), parent_as_of),
                      std::back_inserter(only_if));
  }
  job.step = manifests_.create(manifest, prepared_at, on_outcome, std::move(only_if));
}

void Gateway::look_for_the_holder(Job& job, bool is_final) {
  const wire::Manifest& manifest = job.request.create().manifest();
  const auto on_read = [=, this, &job, &manifest](const Result<NameRead>& read) {
    if (!read) return answer(job, refusal_for(read.error()));
    if (is_session(*read, manifest.id())) return answer_as_created(job, *read);
    explain_refusal(job, /*is_taken=*/read->manifest != nullptr, is_final);
  };
  job.step = manifests_.resolve(public_name(manifest.name()), Consistency::kLogged, on_read);
}

// Unless a session of that name may have been deleted meanwhile, no copy of this request has
// succeeded. If another has the name, none will, because its deletion makes later copies fail. Nor
// will any if `is_final`, since the only other cause is that a node has registered again.
void Gateway::explain_refusal(Job& job, bool is_taken, bool is_final) {
  const wire::Create& create = job.request.create();
  Reply conflict = reply_of(Reply::CONFLICT);
  conflict.set_was_resent(job.was_resent);
  const auto on_deleted = [=, this, &job, &create](const Result<bool>& deleted) {
    if (deleted && *deleted) return look_for_traces(job, conflict);
    if (is_taken)
      return answer(job, deleted ? reply_of(Reply::EXISTS) : refusal_for(deleted.error()));
    if (!create.manifest().bases().empty() && ++job.forks_tried < kMaxForkTries)
      return find_parent(job, Consistency::kLogged);
    Reply reply = conflict;
    reply.set_has_had_no_effect(is_final && deleted);
    answer(job, reply);
  };
  job.step = manifests_.deleted_since(create.manifest(), create.prepared_at(), on_deleted);
}

// The name's tombstone now refuses every copy of the request. Names share tombstones, so it does
// not show whether an earlier copy has succeeded and its session was deleted since. The slots do,
// because a deletion first has a majority of them accept a closed mark (R6), or nobody's (F4).
void Gateway::look_for_traces(Job& job, const Reply& conflict) {
  const wire::Manifest& manifest = job.request.create().manifest();
  const auto on_tally = [this, &job, conflict](const Tally& tally) {
    Reply reply = conflict;
    reply.set_has_had_no_effect(tally.outcome == Tally::Outcome::kMajority &&
                                !tally.highest.closed() && !ends_the_session(tally.highest));
    answer(job, reply);
  };
  const auto on_read = [=, this, &job, &manifest](const Result<ManifestRead>& read) {
    if (!read) return answer(job, conflict);
    if (is_session(*read, manifest.id())) return answer_as_created(job, *read);
    job.slots = std::make_unique<Slots>(peers_, view_of(manifest, {}));
    job.step = peek_round(*job.slots, on_tally);
  };
  // The catalog takes no read that is older than that of the tombstone.
  job.step = manifests_.get(manifest.name(), Consistency::kLinearizable, on_read);
}

}  // namespace shardkeep
