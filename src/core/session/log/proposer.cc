#include "core/session/log/proposer.h"

#include "core/paxos/mark.h"
#include "core/paxos/ttl.h"
#include "core/session/log/claim.h"
#include "wire/draft.h"
#include "wire/fork.h"

namespace shardkeep {
namespace log_end {
namespace {

using Outcome = Tally::Outcome;

// Every resume writes a new ballot. The owner would not do, because of two resumes that compete
// the one that had the session first may win it back.
bool is_spared(const DeleteIfUnused& unused, const Tally& promises) {
  if (promises.untouched_ms < static_cast<uint64_t>(unused.untouched_for / 1ms)) return true;
  const wire::Mark& mark = promises.highest;
  return mark.ballot() != unused.mark.ballot() || length_of(mark) != length_of(unused.mark);
}

void change(wire::Mark& mark, const Action& action, const Tally& promises,
            const wire::Manifest& manifest) {
  const auto* claim = std::get_if<Resume>(&action);
  if (claim && may_take(*claim, manifest, mark)) take(*claim, manifest, mark);
  const auto* retake = std::get_if<Retake>(&action);
  if (retake && retake->ttl_ms) change_ttl(manifest, mark, *retake->ttl_ms);
  if (retake && retake->releases && mark.has_ownership()) mark.mutable_ownership()->clear_label();
  if (const auto* roll = std::get_if<Roll>(&action)) *mark.mutable_successor() = roll->successor;
  const auto* unused = std::get_if<DeleteIfUnused>(&action);
  const auto* deletion = std::get_if<Delete>(&action);
  const bool is_due =
      deletion && (!deletion->for_the_heir_of ||
                   (deletion->for_the_heir_of == tenure_of(mark) && is_heir_due(manifest, mark)));
  if (is_due && deletion->if_due == IfDue::kCancel) mark.clear_tenure();
  const bool is_doomed =
      (is_due && deletion->if_due == IfDue::kClose) || (unused && !is_spared(*unused, promises));
  if (is_doomed && !is_given_up(manifest, mark)) {
    // Its snapshots may have to stay, and repair needs an open extent (F4).
    manifest.has_forkable() ? mark.set_owner(kNobody) : mark.set_deletion(true);
    mark.set_expiry(unused && unused->is_expiry);
    if (mark.has_ownership()) {  // So that a deletion takes no new memory (R6).
      mark.mutable_ownership()->clear_label();
      mark.mutable_ownership()->clear_winners();
    }
  }
  mark.set_closed(mark.has_successor() || mark.deletion());
}

}  // namespace

Ballot Proposer::next_ballot(Ballot of_the_time, Random& random) {
  if (is<Resume>(*action_)) promised_ = std::max(promised_, of_the_time);
  return promised_ = ballot_above(promised_, random);
}

Move Proposer::after_peek(const Tally& tally, const wire::Manifest& manifest) {
  if (tally.outcome != Outcome::kMajority) return {Move::kNoMajority};
  // A claim is refused only once its own mark, which some slot may have, can never be chosen.
  if (const auto* claim = std::get_if<Resume>(action_);
      claim && (tally.highest.ballot() < raw(own_) ||
                (!tally.highest.closed() && may_take(*claim, manifest, tally.highest)))) {
    const bool has_a_rival = tally.highest.ballot() < raw(tally.promised);
    const bool waits = has_a_rival && tally.promised > promised_;  // As in outlast().
    promised_ = std::max(promised_, tally.promised);
    return {waits ? Move::kPeekLater : Move::kTakeBallot};
  }
  if (is<Touch>(*action_) && raw(tally.promised) > tally.highest.ballot()) {
    return outlast(tally.promised);
  }
  return {tally.is_highest_chosen ? Move::kChosen : Move::kWrite, tally.highest};
}

Move Proposer::after_promises(const Tally& tally, const wire::Manifest& manifest) {
  // Of many rivals, all but the latest are refused here. They leave it to that one.
  if (tally.outcome == Outcome::kRefused && is_conditional(*action_)) return {Move::kPeekLater};
  if (tally.outcome != Outcome::kMajority) return after_failure(tally);
  wire::Mark mark = tally.highest;
  if (is_deposed_by(*action_, mark)) return {Move::kFenced};
  mark.set_tenure(tenure_of(mark));
  if (!mark.closed()) change(mark, *action_, tally, manifest);
  mark.set_ballot(raw(promised_));
  const auto* claim = std::get_if<Resume>(action_);
  if (claim && mark.owner() == raw(claim->handle)) own_ = promised_;
  return {Move::kWrite, mark};
}

Move Proposer::after_write(const Tally& tally, const wire::Mark& mark) {
  return tally.outcome == Outcome::kMajority ? Move{Move::kChosen, mark} : after_failure(tally);
}

// The first refusal usually just reveals the current ballot. A second one means a competing
// proposer, so it backs off. The ballot that it saw may be out of date after that pause, so it
// then counts from the start. Otherwise later resumes could starve it.
Move Proposer::after_failure(const Tally& tally) {
  if (tally.outcome == Outcome::kUnpromised) {
    promised_ = std::max(promised_, tally.promised);
    return {refusals_++ == 0 ? Move::kTakeBallot : Move::kTakeBallotLater};
  }
  if (tally.outcome != Outcome::kRefused) return {Move::kNoMajority};
  const auto* retake = std::get_if<Retake>(action_);
  if (retake && deposes(tally.highest, retake->handle, own_)) return {Move::kFenced};
  if (is<Delete>(*action_) && cannot_be_outbid(tally.promised)) return {Move::kCannotOutbid};
  if (is<Observe, Touch, Salvage>(*action_) || is_conditional(*action_))
    return outlast(tally.promised);
  promised_ = std::max(promised_, tally.promised);
  return {refusals_++ % 2 == 0 ? Move::kTakeBallot : Move::kTakeBallotLater};
}

// A proposer is between its two rounds. A reader needs no ballot if that proposer finishes, so it
// waits and looks again, and overtakes only one that has not moved since. Otherwise resumes and
// the many readers of one session would keep overtaking each other. A touch must see the outcome
// even if it was not refused, because the proposer may be an evictor that had its promises first.
Move Proposer::outlast(Ballot rival) {
  if (rival <= promised_) return {Move::kTakeBallotLater};
  promised_ = rival;
  return {Move::kPeekLater};
}

bool is_conditional(const Action& action) {
  return is<Resume>(action) && std::get<Resume>(action).if_generation;
}

bool is_deposed_by(const Action& action, const wire::Mark& mark) {
  return is<Retake>(action) && mark.owner() != raw(std::get<Retake>(action).handle);
}

}  // namespace log_end

bool deposes(const wire::Mark& seen, HandleId handle, Ballot ballot) {
  return seen.ballot() > raw(ballot) && seen.owner() != raw(handle);
}

}  // namespace shardkeep
