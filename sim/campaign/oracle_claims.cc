// The oracle's calls that take a session over, release it, or find it by its owner (R22).
#include "sim/campaign/oracle.h"
#include "sim/campaign/oracle_call.h"
#include "wire/ownership.h"

namespace shardkeep::sim {

// Some are as long as a label may be.
std::string Oracle::new_label(CallNumber number) {
  std::string label = fmt::format("{:x}-{}", contents_.seed(), number);
  if (number % 3 == 0) label.resize(kMaxOwnerBytes, '-');
  return label;
}

void Oracle::check_claim(const Call& call, const std::string& wrong) {
  require(wrong.empty(), call, wrong);
}

void Oracle::claim(Client& client, std::optional<uint64_t> if_generation, Duration timeout,
                   ThenWithHandle then) {
  const CallPtr call = begin(client, nullptr, model_.begin_read(),
                             fmt::format("claim of generation {}", if_generation.value_or(0)));
  take_over(client, {new_label(call->number), if_generation}, call, timeout, then);
}

void Oracle::take_over(Client& client, const ResumeOptions& options, const CallPtr& call,
                       Duration timeout, const ThenWithHandle& then) {
  count_as_a_rival(*call);
  call->claim = claims_.begin(options.owner, options.if_generation);
  client.claim(name_, options, timeout, [=, this](Result<HandlePtr> handle) {
    call->note_answer(handle);
    if (!handle) {
      options.if_generation ? check_refusal(*call, handle.error())
                            : check_error(*call, handle.error());
      return adopt(*call, std::move(handle), true, then);
    }
    rivals_[call->number] = latest_call_;
    const Log& log = (*handle)->log();
    check_claim(*call, claims_.won(call->claim, (*handle)->generation(), (*handle)->label()));
    // A later owner has overtaken it, so its handle was fenced from the start.
    if (const uint64_t later = generation_of(log.manifest(), log.mark());
        later != (*handle)->generation()) {
      const std::string& label = log.mark().ownership().label();
      require(options.if_generation && later > (*handle)->generation() && label != options.owner,
              *call, "its mark has another generation, and no later owner's");
      check_claim(*call, claims_.saw(call->claim, later, label));
      check_fenced(*call);
      check_view(*call, **handle);
      require(model_.resumed(call->number, &State::exists), *call, "there was no such session");
      return adopt(*call, std::move(handle), true, [=, this](Result<TrackedHandlePtr> overtaken) {
        (*overtaken)->fenced_before = 0;
        refresh(*overtaken, timeout, nullptr);
        then(overtaken);
      });
    }
    require(model_.resumed(call->number, looks_like(**handle)), *call,
            "it found " + describe(**handle));
    if (!options.owner.empty()) labelled_ = {call->number, ctx_.cluster.world().now()};
    adopt(*call, std::move(handle), true, then);
  });
}

// From here on, the call no longer excuses the fencing of any handle.
void Oracle::check_refusal(const Call& call, const Error& error) {
  if (error.code == ErrorCode::kInDoubt) return check_timeout(call);
  check_error(call, error);
  rivals_.erase(call.number);
  check_claim(call, claims_.refused(call.claim));
  if (error.code != ErrorCode::kConflict) return;
  require(error.claim->generation != call.claim.if_generation, call, "its condition was met");
  require(model_.saw(call.number, &State::exists), call, "there was no such session");
  check_claim(call, claims_.saw(call.claim, error.claim->generation, error.claim->owner));
}

void Oracle::release(const TrackedHandlePtr& tracked, Duration timeout) {
  const CallPtr call = begin(*tracked->client, tracked, model_.begin_read(),
                             fmt::format("release by handle {}", tracked->number));
  const uint64_t generation = tracked->handle.lock()->generation();
  claims_.begin_a_release(generation);
  if (labelled_ && labelled_->handle == tracked->number) labelled_.reset();
  tracked->handle.lock()->release(timeout, [=, this](const Status& status) {
    call->note_answer(status);
    if (status) {
      const HandlePtr handle = tracked->handle.lock();
      require(sees(*call, &State::exists), *call, "the handle was out of date");
      require(handle->label().empty() && handle->generation() == generation, *call,
              "its handle has kept the label, or not the generation");
      claims_.end_a_release(generation);
    } else {
      status.is(ErrorCode::kInDoubt) ? check_timeout(*call) : check_error(*call, status.error());
    }
    call->end();
  });
}

void Oracle::find_by_owner(Client& client, Duration timeout, Then then) {
  const CallPtr call = begin(client, nullptr, model_.begin_read(), "owned_by");
  const auto on_found = [=, this, owed = labelled_](const Result<std::vector<Claim>>& found) {
    call->note_answer(found);
    require(found || found.is(ErrorCode::kUnavailable), *call, "that is no error of this call");
    for (const Claim& claim : found ? *found : std::vector<Claim>()) {
      require(claim.name == name_ && found->size() == 1, *call, "it has found another session");
      // The mark of a session whose end is lost may be old, or may never have been chosen.
      if (std::ssize(ctx_.ledger.lost_votes(name_)) > ctx_.tolerance(true)) continue;
      check_claim(*call, claims_.saw(call->claim, claim.generation, claim.owner));
    }
    if (found && found->empty() && owed && labelled_ && owed->handle == labelled_->handle &&
        owed->findable_from <= call->since) {
      check_absence_by_owner(*call);
    }
    call->end(found, then);
  };
  client.owned_by(claims_.labels_given(), timeout, on_found);
}

void Oracle::check_absence_by_owner(const Call& call) {
  const CallNumber owner = labelled_->handle;
  const bool had_rival = std::ranges::any_of(
      rivals_, [&](const auto& rival) { return rival.first != owner && rival.second >= owner; });
  if (had_rival) return;
  const Racks racks = ctx_.ledger.lost_votes(name_);
  require(std::ssize(racks) > ctx_.tolerance(true), call,
          fmt::format("it has missed the session, with only {} racks blank", racks.size()));
}

}  // namespace shardkeep::sim
