// Prepare: a gateway places an extent, in its turn.
#include <algorithm>

#include "core/gateway/edits.h"
#include "core/gateway/gateway.h"
#include "core/gateway/new_extent.h"
#include "core/gateway/replies.h"
#include "core/gateway/tuning.h"
#include "core/membership/voter.h"
#include "wire/extent.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

// A write, even a commit, lies in one extent. So each of its nodes needs room for a whole share.
bool can_never_fit(uint64_t slot_bytes, const Membership& membership) {
  return slot_bytes > 0 &&
         std::ranges::none_of(membership.member_list().by_name(), [&](const auto& entry) {
           return entry.second.member().capacity_bytes() >= slot_bytes;
         });
}

}  // namespace

using wire::Reply;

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
      if (prepare.has_recovery())
        keep_what_was_chosen(manifest, *job.request.mutable_prepare()->mutable_recovery());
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

// The same goes for *exists*, which a stale read would say of a session that has been deleted.
void Gateway::prove_presence(Job& job) {
  const auto on_read = [this, &job](const Result<ManifestRead>& read) {
    if (read && !read->manifest) return prepare(job);
    answer(job, read ? with_view(Reply::CONFLICT, *read) : refusal_for(read.error()));
  };
  job.step = manifests_.resolve(job.request.prepare().session(), Consistency::kLogged, on_read);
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
  if (can_never_fit(job.request.prepare().slot_bytes(), membership_)) {
    refusal.set_detail(
        "the write is too large for the nodes, even if they were empty: split it, or give them "
        "more memory");
    return answer(job, refusal);
  }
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

}  // namespace shardkeep
