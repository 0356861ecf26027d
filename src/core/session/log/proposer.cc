#include "core/session/log/proposer.h"

#include "core/paxos/mark.h"
#include "core/paxos/ttl.h"
#include "wire/draft.h"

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
  if (const auto* claim = std::get_if<Claim>(&action)) {
    mark.set_owner(raw(claim->handle));
    mark.clear_compacting();
    mark.clear_tenure();
  }
  const auto* retake = std::get_if<Retake>(&action);
  if (retake && retake->ttl_ms) change_ttl(manifest, mark, *retake->ttl_ms);
  if (const auto* roll = std::get_if<Roll>(&action)) *mark.mutable_successor() = roll->successor;
  const auto* unused = std::get_if<DeleteIfUnused>(&action);
  const auto* deletion = std::get_if<Delete>(&action);
  const bool is_due = deletion && (!deletion->for_the_heir || is_heir_due(manifest, mark));
  if (is_due && deletion->if_due == IfDue::kCancel) mark.clear_tenure();
  if ((is_due && deletion->if_due == IfDue::kClose) || (unused && !is_spared(*unused, promises))) {
    mark.set_deletion(true);
    mark.set_expiry(unused && unused->is_expiry);
  }
  mark.set_closed(mark.has_successor() || mark.deletion());
}

}  // namespace

Ballot Proposer::next_ballot(Ballot of_the_time, Random& random) {
  if (is<Claim>(*action_)) promised_ = std::max(promised_, of_the_time);
  return promised_ = ballot_above(promised_, random);
}

Move Proposer::after_peek(const Tally& tally, int majority) {
  if (tally.outcome != Outcome::kMajority) return {Move::kNoMajority};
  if (is<Touch>(*action_) && raw(tally.promised) > tally.highest.ballot()) {
    return outlast(tally.promised);
  }
  return {tally.holding_highest >= majority ? Move::kChosen : Move::kWrite, tally.highest};
}

Move Proposer::after_promises(const Tally& tally, const wire::Manifest& manifest) {
  if (tally.outcome != Outcome::kMajority) return after_failure(tally);
  wire::Mark mark = tally.highest;
  if (is_deposed_by(*action_, mark)) return {Move::kFenced};
  mark.set_tenure(tenure_of(mark));
  if (!mark.closed()) change(mark, *action_, tally, manifest);
  mark.set_ballot(raw(promised_));
  return {Move::kWrite, mark};
}

Move Proposer::after_write(const Tally& tally, const wire::Mark& mark) {
  return tally.outcome == Outcome::kMajority ? Move{Move::kChosen, mark} : after_failure(tally);
}

// The first refusal usually just reveals the current ballot. A second one means a competing
// proposer, so it backs off. The ballot that it saw may be out of date after that pause, so it
// then counts from the start. Otherwise later resumes could starve it.
Move Proposer::after_failure(const Tally& tally) {
  if (tally.outcome != Outcome::kRefused) return {Move::kNoMajority};
  const auto* retake = std::get_if<Retake>(action_);
  if (retake && deposes(tally.highest, retake->handle, own_)) return {Move::kFenced};
  if (is<Delete>(*action_) && cannot_be_outbid(tally.promised)) return {Move::kCannotOutbid};
  if (is<Observe, Touch, Salvage>(*action_)) return outlast(tally.promised);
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

bool is_deposed_by(const Action& action, const wire::Mark& mark) {
  return is<Retake>(action) && mark.owner() != raw(std::get<Retake>(action).handle);
}

}  // namespace log_end

bool deposes(const wire::Mark& seen, HandleId handle, Ballot ballot) {
  return seen.ballot() > raw(ballot) && seen.owner() != raw(handle);
}

}  // namespace shardkeep
