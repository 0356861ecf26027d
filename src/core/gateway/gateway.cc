#include "core/gateway/gateway.h"

#include <algorithm>

#include "base/printable.h"
#include "core/catalog/tuning.h"
#include "core/gateway/damaged_session.h"
#include "core/gateway/new_extent.h"
#include "core/gateway/requests.h"
#include "core/gateway/tuning.h"
#include "core/membership/registrar.h"
#include "core/membership/voter.h"
#include "core/paxos/roll.h"
#include "core/paxos/rounds.h"
#include "core/paxos/ttl.h"
#include "core/placement/code.h"
#include "shardkeep/types.h"
#include "wire/draft.h"
#include "wire/extent.h"
#include "wire/packed.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

using EditAction = Manifests::EditAction;
using wire::Reply;
using wire::Request;

// Messages may quote a session's name, which need not be the UTF-8 that `detail` must be.
Reply refusal_for(const Error& error) {
  return reply_of(error.code == ErrorCode::kInvalid ? Reply::INVALID : Reply::UNAVAILABLE,
                  printable(error.message));
}

Reply not_found(const Request& request, const NameRead& read) {
  Reply reply = reply_of(Reply::NOT_FOUND);
  const uint64_t id = session_id_in(request);
  reply.set_expired(read.expired_id && (id == 0 || id == read.expired_id));
  return reply;
}

bool is_session(const ManifestRead& read, uint64_t session_id) {
  return read.manifest && read.manifest->id() == session_id;
}

// Whether the Prepare still calls for a new extent.
bool lacks_successor(const wire::Manifest& manifest, const wire::Prepare& prepare) {
  if (open_extent(manifest).position() + 1 != prepare.position()) return false;
  if (prepare.has_recovery())
    return open_extent(manifest).id() == prepare.recovery().extent() && !has_vanished(manifest);
  const auto reserved = static_cast<uint32_t>(manifest.successors_size());
  return reserved <= prepare.known_successors() && reserved < kMaxSuccessors;
}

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

void count_a_recovery(wire::Manifest& manifest, const wire::Roll& roll) {
  manifest.set_recovered_blocks(roll.blocks_found());
  manifest.set_recoveries_were_exact(
      roll.is_exact() && (manifest.recoveries() == 0 || manifest.recoveries_were_exact()));
  manifest.set_recoveries(manifest.recoveries() + 1);
}

// A recovery's extent is opened at once, so nobody can have entered it and it needs no reservation.
EditAction add_to(wire::Manifest& manifest, const wire::Prepare& prepare,
                  const wire::Extent& successor) {
  if (!lacks_successor(manifest, prepare)) return EditAction::kLeave;
  if (prepare.has_recovery()) {
    if (prepare.recovery().revives()) {
      apply_revival(manifest, prepare.recovery().final_mark(), successor);
    } else {
      apply_roll(manifest, prepare.recovery().final_mark(), successor);
    }
    count_a_recovery(manifest, prepare.recovery());
    return EditAction::kSwap;
  }
  *manifest.add_successors() = successor;
  return EditAction::kSwapQuietly;  // The seal follows, and is announced.
}

EditAction seal_in(wire::Manifest& manifest, const wire::Seal& seal) {
  if (!seal_reserved(manifest, seal.roll())) return EditAction::kLeave;
  if (seal.recovers()) count_a_recovery(manifest, seal.roll());
  return EditAction::kSwap;
}

EditAction drop_from(wire::Manifest& manifest, const wire::Drop& drop) {
  if (manifest.recoveries() != drop.recoveries()) return EditAction::kLeave;
  auto& extents = *manifest.mutable_extents();
  const int before = extents.size() + manifest.untold_size();
  if (drop.untold()) manifest.clear_untold();
  for (int i = extents.size() - 2; i >= 0; --i) {
    if (std::ranges::count(drop.extents(), extents[i].id()) > 0) extents.DeleteSubrange(i, 1);
  }
  return extents.size() + manifest.untold_size() < before ? EditAction::kSwap : EditAction::kLeave;
}

// The nodes that a client may have to ask: the holders, and the former ones (R11).
std::set<NodeId> contacts_of(const wire::Manifest& manifest) {
  std::set<NodeId> nodes = nodes_of(manifest);
  for (const wire::Extent& extent : manifest.extents()) {
    for (const wire::Slot& slot : extent.slots()) {
      for (const uint64_t node : slot.former()) nodes.insert(NodeId{node});
    }
  }
  for (const wire::Witnesses& witnesses : manifest.untold()) {
    for (const uint64_t node : witnesses.nodes()) nodes.insert(NodeId{node});
    for (const uint64_t node : witnesses.absent_nodes()) nodes.insert(NodeId{node});
  }
  nodes.erase(NodeId{});  // Of a vacant slot.
  return nodes;
}

}  // namespace

Gateway::Gateway(Peers& peers, Manifests& manifests, const Membership& membership,
                 FitnessOf fitness_of, TellSteward tell_steward, MakeRoom make_room)
    : runtime_(peers.runtime()),
      peers_(peers),
      manifests_(manifests),
      membership_(membership),
      fitness_of_(std::move(fitness_of)),
      tell_steward_(std::move(tell_steward)),
      make_room_(std::move(make_room)),
      topology_(membership.member_list()) {}

bool Gateway::serves(const Request& request) {
  return request.has_lookup() || request.has_prepare() || request.has_create() ||
         request.has_seal() || request.has_drop() || request.has_remove() ||
         request.has_copy_ttl() || request.has_publish() || request.has_list_sessions() ||
         request.has_list_members();
}

void Gateway::handle(const Request& request, Responder respond) {
  if (!is_well_formed_for_a_gateway(request)) {
    return respond(reply_of(Reply::INVALID, "malformed request; a name has 1 to 255 bytes"), {});
  }
  if (!membership_.ready()) {
    return respond(reply_of(Reply::UNAVAILABLE, "this node is still learning the member list"), {});
  }
  if (jobs_.size() >= kMaxGatewayRequests) {
    return respond(reply_of(Reply::UNAVAILABLE, "this node is busy; ask another"), {});
  }
  const uint64_t number = ++jobs_started_;
  Job& job = jobs_[number] = {number, request, std::move(respond)};
  if (!changes_a_manifest(request)) return start(job);
  refuse_once_cut_off(job);
  job.turn = manifests_.in_turn([this, &job] {
    start(job);
    return Pending();
  });
}

// A node that cannot reach etcd rests as if etcd were swamped, and its turns would only fail. The
// caller would wait for them, although another gateway may do the work at once.
void Gateway::refuse_once_cut_off(Job& job) {
  job.step = runtime_.clock.after(kEtcdDeadline, [this, &job] {
    if (!manifests_.is_cut_off_from_etcd()) return refuse_once_cut_off(job);
    answer(job, reply_of(Reply::UNAVAILABLE, "etcd does not answer this node"));
  });
}

void Gateway::start(Job& job) {
  switch (job.request.body_case()) {
    case Request::kLookup:
      if (job.request.lookup().writable()) return lookup(job, Consistency::kProven);
      if (job.request.lookup().logged()) return lookup(job, Consistency::kLogged);
      return lookup(job, job.request.lookup().linearizable() ? Consistency::kLinearizable
                                                             : Consistency::kAnyCopy);
    case Request::kPrepare:
      return prepare(job);
    case Request::kCreate:
      return job.request.has_slot_limit() ? create_if_counted(job) : create(job);
    case Request::kSeal:
      return seal(job);
    case Request::kCopyTtl:
      return copy_ttl(job);
    case Request::kPublish:
      return job.request.publish().discards() ? discard(job) : publish(job);
    case Request::kDrop:
      return drop(job);
    case Request::kRemove:
      return job.request.remove().damaged_at() > 0 ? fence_and_remove(job) : remove(job);
    case Request::kListSessions:
      return list_sessions(job);
    default:
      return list_members(job);
  }
}

void Gateway::lookup(Job& job, Consistency consistency) {
  const auto on_read = [this, &job, consistency](const Result<NameRead>& read) {
    if (read && read->manifest) {
      return consistency == Consistency::kAnyCopy ? answer(job, with_view(Reply::OK, *read))
                                                  : answer_with_departures(job, *read);
    }
    // A member's own copy may be older than the session.
    if (consistency == Consistency::kAnyCopy) return lookup(job, Consistency::kLogged);
    if (!read && job.request.lookup().writable()) return look_for_damage(job, read.error());
    job.has_read_surely |= consistency != Consistency::kLinearizable;
    answer(job, read ? not_found(job.request, *read) : refusal_for(read.error()));
  };
  job.step = manifests_.resolve(job.request.lookup().session(), consistency, on_read);
}

// A caller that needs a linearizable read may be about to decide that slots are gone.
void Gateway::answer_with_departures(Job& job, const ManifestRead& read) {
  job.step = manifests_.departures().catch_up_with(
      contacts_of(*read.manifest), read.changed_at,
      [this, &job, read] { answer(job, with_view(Reply::OK, read)); });
}

void Gateway::look_for_damage(Job& job, const Error& otherwise) {
  const auto on_read = [this, &job, otherwise](const Result<Manifests::Damage>& damage) {
    if (!damage || damage->at == 0) return answer(job, refusal_for(otherwise));
    Reply reply = reply_of(Reply::CORRUPT);
    reply.mutable_remains()->set_damaged_at(damage->at);
    answer(job, reply);
  };
  job.step = manifests_.find_damage(job.request.lookup().session(), on_read);
}

// etcd 3.4 can serve a stale "linearizable" read, and *not found* is final for its caller. So the
// session is read once more through etcd's log. If it is there after all, the request starts again,
// and the catalog now rejects any older state.
void Gateway::prove_absence(Job& job) {
  job.has_read_surely = true;
  const auto on_read = [this, &job](const Result<NameRead>& read) {
    if (read && read->manifest) return start(job);
    answer(job, read ? not_found(job.request, *read) : refusal_for(read.error()));
  };
  job.step = manifests_.resolve(session_in(job.request), Consistency::kLogged, on_read);
}

// The same goes for *exists*, which a stale read would say of a session that has been deleted.
void Gateway::prove_presence(Job& job) {
  const auto on_read = [this, &job](const Result<ManifestRead>& read) {
    if (read && !read->manifest) return prepare(job);
    answer(job, read ? with_view(Reply::CONFLICT, *read) : refusal_for(read.error()));
  };
  job.step = manifests_.resolve(job.request.prepare().session(), Consistency::kLogged, on_read);
}

void Gateway::prepare(Job& job) {
  const auto on_read = [this, &job](Result<ManifestRead> read) {
    const wire::Prepare& prepare = job.request.prepare();
    if (!read) return answer(job, refusal_for(read.error()));
    wire::Manifest manifest = read->manifest ? *read->manifest : wire::Manifest();
    if (prepare.position() == 0) {
      if (read->manifest) return prove_presence(job);
      manifest.set_id(prepare.session_id());
    } else {
      if (!is_session(*read, prepare.session_id())) return answer(job, reply_of(Reply::NOT_FOUND));
      const uint64_t open = open_extent(*read->manifest).position();
      if (prepare.position() <= open) return answer(job, with_view(Reply::CONFLICT, *read));
      if (prepare.position() > open + 1) {
        return answer(job, reply_of(Reply::INVALID, "that is not the session's next position"));
      }
      if (!lacks_successor(manifest, prepare)) return answer(job, with_view(Reply::OK, *read));
      if (reservation_failed_) return prepare_once_writable(job);
      // No quota refuses a recovery. A tenant can claim that it needs one, but cannot restart a
      // node.
      const auto has_its_vote = [this](const auto& slot) { return voter_of(slot, membership_); };
      if (prepare.has_recovery() &&
          !std::ranges::all_of(open_extent(manifest).slots(), has_its_vote))
        job.request.clear_slot_limit();
    }
    place(job, std::move(manifest), read->as_of);
  };
  job.step =
      manifests_.resolve(job.request.prepare().session(), Consistency::kLinearizable, on_read);
}

// An extent that cannot be reserved keeps its slots until the session rolls. So after one such
// failure, etcd must show that it takes writes before more slots are allocated.
void Gateway::prepare_once_writable(Job& job) {
  job.step = manifests_.try_a_write([this, &job](const Status& status) {
    if (!status) return answer(job, refusal_for(status.error()));
    reservation_failed_ = false;
    prepare(job);
  });
}

void Gateway::place(Job& job, wire::Manifest manifest, Revision as_of) {
  if (!placing_.contains(job.number) && placing_.size() >= kMaxPlacementsAtOnce) {
    runtime_.counters.add("gateway.placements_queued");
    return waiting_to_place_.push_back(
        {job.number, std::move(manifest), as_of, runtime_.clock.now()});
  }
  placing_.insert(job.number);
  PlacementContext ctx{runtime_, peers_, membership_, fitness_of_, topology_.get()};
  ctx.slow = &slow_;
  // A probe also asks about the tenant's quota, and a roll that fails for that is dearer than a
  // create.
  const bool rolls_for_a_tenant = job.request.has_slot_limit() && !manifest.extents().empty();
  if (notes_.count_a_placement(runtime_.clock.now()) && !rolls_for_a_tenant) ctx.notes = &notes_;
  const auto on_placed = [this, &job, as_of](Reply reply) {
    end_placing(job);
    if (reply.status() == Reply::FULL && make_room_) return refuse_as_full(job, reply);
    if (!reply.has_prepared()) return answer(job, reply);
    if (job.request.prepare().position() > 0) return reserve(job, reply.prepared().extent(), as_of);
    reply.mutable_prepared()->set_revision(as_of);
    answer(job, reply);
  };
  job.step = new_extent(std::move(ctx), job.request, std::move(manifest), on_placed);
}

// In a secure cluster, the guard has named the tenant in the request's slot limit.
void Gateway::refuse_as_full(Job& job, Reply refusal) {
  const std::string& tenant = job.request.slot_limit().tenant();
  const bool at_quota = job.request.prepare().at_quota() || refusal.at_quota();
  job.step = make_room_(tenant.empty() ? "" : tenant + "/", at_quota,
                        [this, &job, refusal = std::move(refusal)](bool making_room) mutable {
                          refusal.set_making_room(making_room);
                          answer(job, refusal);
                        });
}

// A roll starts from the beginning, because its caller may have asked other gateways too, and one
// of them may have done the work meanwhile. So does a creation that has waited long.
void Gateway::end_placing(const Job& job) {
  if (placing_.erase(job.number) == 0 || waiting_to_place_.empty()) return;
  Placement waiting = std::move(waiting_to_place_.front());
  Job& next = jobs_.at(waiting.job);
  waiting_to_place_.pop_front();
  placing_.insert(next.number);
  if (next.request.prepare().position() > 0 ||
      runtime_.clock.now() - waiting.read_at > kReadAgainBeforePlacingAfter)
    return prepare(next);
  place(next, std::move(waiting.manifest), waiting.as_of);
}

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
  const auto on_outcome = [this, &job, &create](const Result<ManifestOutcome>& outcome) {
    if (!outcome || is_session(outcome->now, create.manifest().id())) {
      if (outcome && outcome->applied && tell_steward_) tell_steward_(outcome->now);
      return answer(job, view_after(outcome, create.manifest().id()));
    }
    Reply conflict = reply_of(Reply::CONFLICT);
    conflict.set_was_resent(outcome->was_resent);
    if (!outcome->now.manifest) return answer(job, conflict);
    // Another session has the name. Unless one was deleted meanwhile, no copy of this request has
    // succeeded. None will, because deleting that session makes later copies fail.
    job.step =
        manifests_.deleted_since(create.manifest().name(), create.prepared_at(),
                                 [this, &job, conflict](const Result<bool>& deleted) {
                                   if (!deleted) return answer(job, refusal_for(deleted.error()));
                                   answer(job, *deleted ? conflict : reply_of(Reply::EXISTS));
                                 });
  };
  job.step = manifests_.create(
      create.manifest(), create.prepared_at(), on_outcome,
      registrations_unchanged(membership_, open_extent(create.manifest()), create.prepared_at()));
}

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
                                 answer(job, view_after(outcome, copy.session_id()));
                               });
}

void Gateway::publish(Job& job) {
  job.has_read_surely |= job.request.publish().has_lapse();
  job.step = manifests_.publish(job.request.publish(), [this, &job](const auto& holder) {
    if (holder.is(ErrorCode::kExists)) return answer(job, reply_of(Reply::EXISTS));
    if (holder.is(ErrorCode::kFenced)) return answer(job, reply_of(Reply::CONFLICT));
    if (holder.is(ErrorCode::kNotFound)) return answer(job, reply_of(Reply::NOT_FOUND));
    answer(job, holder ? with_view(Reply::OK, *holder) : refusal_for(holder.error()));
  });
}

void Gateway::discard(Job& job) {
  const uint64_t id = job.request.publish().session_id();
  job.step = manifests_.discard(
      job.request.publish().session(), SessionId{id},
      [this, &job, id](const auto& outcome) { answer(job, view_after(outcome, id)); });
}

void Gateway::drop(Job& job) {
  const wire::Drop& drop = job.request.drop();
  const auto on_outcome = [this, &job, &drop](const Result<ManifestOutcome>& outcome) {
    const Reply reply = view_after(outcome, drop.session_id());
    const bool is_outdated =
        reply.has_view() && reply.view().manifest().recoveries() != drop.recoveries();
    answer(job, is_outdated ? reply_of(Reply::CONFLICT) : reply);
  };
  job.step = manifests_.update(
      drop.session(), SessionId{drop.session_id()},
      [&drop](wire::Manifest& manifest) { return drop_from(manifest, drop); }, Urgency::kForeground,
      on_outcome);
}

void Gateway::remove(Job& job) {
  const wire::Delete& remove = job.request.remove();
  // A publisher of 0.3.0 names no tenure, and closes the mark of any.
  const auto has_a_lapsed_heir = [&remove](const wire::Manifest& manifest) {
    return remove.closed_extent() == open_extent(manifest).id() && remove.has_tenure() &&
           manifest.has_heir_of_tenure() && manifest.heir_of_tenure() != remove.tenure() &&
           manifest.heir() != 0;
  };
  const auto edit = [=, &remove](const wire::Manifest& manifest) {
    if (remove.closed_extent() != open_extent(manifest).id()) return EditAction::kLeave;
    if (has_a_lapsed_heir(manifest)) return EditAction::kLeave;
    if (remove.for_an_heir() && manifest.heir() == 0) return EditAction::kLeave;
    return remove.expiry() ? EditAction::kExpire : EditAction::kDelete;
  };
  const auto on_outcome = [=, this, &job, &remove](const Result<ManifestOutcome>& outcome) {
    if (outcome && outcome->applied) return answer(job, reply_of(Reply::OK));
    Reply reply = view_after(outcome, remove.session_id());
    if (reply.has_view() && has_a_lapsed_heir(reply.view().manifest()))
      return withdraw_and_remove(job, reply.view().manifest());
    if (reply.has_view()) reply.set_status(Reply::CONFLICT);
    answer(job, reply);
  };
  job.step = manifests_.update(remove.session(), SessionId{remove.session_id()}, edit,
                               Urgency::kForeground, on_outcome);
}

void Gateway::withdraw_and_remove(Job& job, const wire::Manifest& manifest) {
  job.step = manifests_.publish(lapse_in(manifest), [this, &job](const Result<ManifestRead>& read) {
    read || read.is(ErrorCode::kNotFound) ? remove(job) : answer(job, refusal_for(read.error()));
  });
}

void Gateway::fence_and_remove(Job& job) {
  const wire::Delete& remove = job.request.remove();
  job.step = fence_damaged(peers_, manifests_, membership_, remove.session(), remove.damaged_at(),
                           [this, &job](const Reply& reply) {
                             reply.status() == Reply::OK ? remove_damaged(job) : answer(job, reply);
                           });
}

// The value is checked first, or a tenant could delete a sound manifest without the usual steps.
void Gateway::remove_damaged(Job& job) {
  const wire::Delete& remove = job.request.remove();
  const auto on_erased = [this, &job, &remove](const Result<bool>& is_free) {
    if (!is_free) return answer(job, refusal_for(is_free.error()));
    if (!*is_free) return answer(job, reply_of(Reply::CONFLICT));
    // This removes a link that now leads nowhere.
    job.step = manifests_.resolve(remove.session(), Consistency::kLogged, [this, &job](auto read) {
      answer(job, read ? reply_of(Reply::OK) : refusal_for(read.error()));
    });
  };
  job.step = manifests_.find_damage(remove.session(), [=, this, &job, &remove](const auto& found) {
    if (!found) return answer(job, refusal_for(found.error()));
    const bool is_meant = found->at == remove.damaged_at();
    // No key has a revision below 0, so that only finds out whether the name is free.
    job.step = manifests_.erase_damaged(found->name, is_meant ? found->at : -1, on_erased);
  });
}

void Gateway::list_sessions(Job& job) {
  const wire::ListSessions& list = job.request.list_sessions();
  job.step = manifests_.list(list.prefix(), list.after(), Consistency::kLogged,
                             [this, &job](Result<wire::Names> names) {
                               if (!names) return answer(job, refusal_for(names.error()));
                               Reply reply;
                               *reply.mutable_names() = *std::move(names);
                               answer(job, reply);
                             });
}

void Gateway::list_members(Job& job) {
  Reply reply;
  *reply.mutable_members() = membership_.list();
  answer(job, reply);
}

void Gateway::answer(Job& job, Reply reply) {
  end_placing(job);
  if (reply.status() == Reply::NOT_FOUND && !job.has_read_surely) return prove_absence(job);
  const auto ended = jobs_.extract(job.number);
  if (reply.has_view()) pack(*reply.mutable_view()->mutable_manifest());
  ended.mapped().respond(reply, {});
}

wire::SessionView Gateway::view_of(const wire::Manifest& manifest,
                                   std::optional<Revision> changed_at) const {
  wire::SessionView view;
  *view.mutable_manifest() = manifest;
  view.set_fleet_size(membership_.member_list().by_name().size());
  for (const NodeId node : contacts_of(manifest)) {
    const KnownMember* peer = membership_.find(node);
    const bool has_left = changed_at && manifests_.departures().has_left(node, *changed_at);
    const std::string* keeper = peer ? nullptr : manifests_.departures().name_if_it_keeps(node);
    if (!peer && !has_left && !keeper) continue;
    wire::Contact& contact = *view.add_contacts();
    contact.set_node(raw(node));
    contact.set_departed(has_left);
    if (keeper) {
      has_left ? contact.set_keeps_fragments(true) : contact.set_presumed_dead(true);
      contact.set_name_if_down(*keeper);
    }
    if (!peer) continue;
    contact.set_address(peer->member().address());
    // A lone survivor hardly dares to call the others down.
    if (!peer->up || membership_.has_lately_missed_most()) {
      contact.set_name_if_down(peer->member().name());
    }
    contact.set_still_sends(membership_.member_list().still_sends(*peer));
    contact.set_presumed_dead(peer->presumed_dead && !contact.still_sends());
  }
  return view;
}

Reply Gateway::with_view(Reply::Status status, const ManifestRead& read) const {
  Reply reply = reply_of(status);
  *reply.mutable_view() = view_of(*read.manifest, read.changed_at);
  reply.mutable_view()->set_revision(read.changed_at);
  return reply;
}

Reply Gateway::view_after(const Result<ManifestOutcome>& outcome, uint64_t session_id) const {
  if (!outcome) return refusal_for(outcome.error());
  if (!is_session(outcome->now, session_id)) return reply_of(Reply::NOT_FOUND);
  return with_view(Reply::OK, outcome->now);
}

}  // namespace shardkeep
