#include "core/session/log/log_end.h"

#include <memory>

#include "base/backoff.h"
#include "base/check.h"
#include "core/paxos/mark.h"
#include "core/paxos/roll.h"
#include "core/paxos/rounds.h"
#include "core/paxos/ttl.h"
#include "core/session/log/end_verdict.h"
#include "core/session/log/revival.h"
#include "core/session/log/witnesses.h"
#include "core/session/tuning.h"
#include "core/stripe/sources.h"

namespace shardkeep {
namespace {

using namespace log_end;
using Outcome = Tally::Outcome;

Error silent_end() {
  return {.code = ErrorCode::kLostForNow,
          .message =
              "most nodes of the session's open extent do not answer, so the end of its log is "
              "unknown for now; wait and try again, as the session comes back if they return with "
              "their memory. `shardkeep recover` names them"};
}

Error unrecovered_end() {
  return {ErrorCode::kLostForNow,
          "etcd was rolled back, and the session comes back once `shardkeep accept-restore` has "
          "recovered it"};
}

Error lost_end() {
  return {
      ErrorCode::kLost,
      "most nodes of the session's open extent lost their memory or their votes, so the end of "
      "its log is unknown; open it with `salvage` to read what is left, or `shardkeep recover` it"};
}

Error unsealed_end() {
  return {.code = ErrorCode::kLostForNow,
          .message =
              "most nodes of the session's open extent lost their memory or their votes while it "
              "was moving to other nodes; it comes back if that move had been decided, and "
              "otherwise open it with `salvage` to read what is left, or `shardkeep recover` it"};
}

Error unrevived_end(const Error& why) {
  return {
      ErrorCode::kLostForNow,
      "most of the session's nodes have restarted, and it comes back from their disks by itself "
      "once this is over: " +
          why.message};
}

Error deletion_in_doubt() {
  return {ErrorCode::kInDoubt,
          "most of the session's nodes stopped answering while it was being deleted, so it may yet "
          "be deleted; try again"};
}

class FindLogEnd : public Operation {
 public:
  FindLogEnd(Context& context, wire::SessionView view, Action action, Callback<LogEnd> done)
      : context_(context), action_(std::move(action)), done_(std::move(done)) {
    if (const Retake* retake = as<Retake>()) promised_ = own_ = retake->ballot;
    adopt(std::move(view));
    begin();
  }

 private:
  template <typename... Actions>
  bool is() const {
    return (std::holds_alternative<Actions>(action_) || ...);
  }
  template <typename T>
  const T* as() const {
    return std::get_if<T>(&action_);
  }
  bool deletes() const { return is<Delete, DeleteIfUnused>(); }
  bool recovers() const { return is<Observe>() && as<Observe>()->for_recovery; }
  // Whether this is a Retake that has met another handle's mark.
  bool is_deposed_by(const wire::Mark& mark) const {
    return is<Retake>() && mark.owner() != raw(as<Retake>()->handle);
  }

  void adopt(wire::SessionView view) {
    step_ = nullptr;
    last_answered_ = now();
    view_ = std::move(view);
    is_beyond_revival_ = false;
    slots_ = std::make_unique<Slots>(context_.peers, view_);
  }

  void begin() {
    const auto on_peek = [this](const Tally& tally) { on_peeked(tally); };
    if (is<Salvage>()) {
      step_ = salvage_round(*slots_, on_peek);
    } else if (is<Observe, Touch>()) {
      step_ = is<Touch>() ? touch_round(*slots_, on_peek) : peek_round(*slots_, on_peek);
      poll_during_the_round();
    } else {
      take_ballot();
    }
  }

  void on_peeked(const Tally& tally) {
    poll_ = nullptr;
    if (tally.outcome != Outcome::kMajority) return on_no_majority(tally);
    if (is<Touch>() && raw(tally.promised) > tally.highest.ballot()) {
      return outlast(tally.promised);
    }
    if (tally.holding_highest >= majority_of(slots_->extent())) return on_chosen(tally.highest);
    count("mark.reader_write_backs");
    write(tally.highest);
  }

  // A proposer is between its two rounds. A reader needs no ballot if that proposer finishes, so it
  // waits and looks again, and overtakes only one that has not moved since. Otherwise resumes and
  // the many readers of one session would keep overtaking each other. A touch must see the outcome
  // even if it was not refused, because the proposer may be an evictor that had its promises first.
  void outlast(Ballot rival) {
    const bool has_moved = rival > promised_;
    if (!has_moved && is<Touch>()) count("mark.touches_overtaking");
    promised_ = std::max(promised_, rival);
    after_backoff([this, has_moved] { has_moved ? begin() : take_ballot(); });
  }

  void take_ballot() {
    if (is<Claim>()) {
      promised_ = std::max(promised_, ballot_at(context_.runtime.clock.wall_time()));
    }
    promised_ = ballot_above(promised_, context_.runtime.random);
    step_ = promise_round(*slots_, promised_,
                          [this, ballot = promised_](const Tally& t) { on_promised(ballot, t); });
    poll_during_the_round();
  }

  void on_promised(Ballot ballot, const Tally& tally) {
    poll_ = nullptr;
    if (tally.outcome == Outcome::kRefused) return on_refused(tally);
    if (tally.outcome != Outcome::kMajority) return on_no_majority(tally);
    wire::Mark mark = tally.highest;
    if (is_deposed_by(mark)) {
      return end(fenced_error());
    }
    if (!mark.closed()) apply_action(mark, tally);
    mark.set_ballot(raw(ballot));
    write(mark);
  }

  void apply_action(wire::Mark& mark, const Tally& promises) const {
    if (is<Claim>()) {
      mark.set_owner(raw(as<Claim>()->handle));
      mark.clear_compacting();
    }
    if (is<Retake>() && as<Retake>()->ttl_ms)
      change_ttl(view_.manifest(), mark, *as<Retake>()->ttl_ms);
    if (is<Roll>()) *mark.mutable_successor() = as<Roll>()->successor;
    if (deletes() && !is_spared(promises)) {
      mark.set_deletion(true);
      mark.set_expiry(is<DeleteIfUnused>() && as<DeleteIfUnused>()->is_expiry);
    }
    mark.set_closed(mark.has_successor() || mark.deletion());
  }

  // Every resume writes a new ballot. The owner would not do, because of two resumes that compete
  // the one that had the session first may win it back.
  bool is_spared(const Tally& promises) const {
    const DeleteIfUnused* unused = as<DeleteIfUnused>();
    if (!unused) return false;
    if (promises.untouched_ms < static_cast<uint64_t>(unused->untouched_for / 1ms)) return true;
    const wire::Mark& mark = promises.highest;
    return mark.ballot() != unused->mark.ballot() || length_of(mark) != length_of(unused->mark);
  }

  void write(const wire::Mark& mark) {
    last_answered_ = now();
    has_sent_deletion_ |= deletes() && mark.deletion();
    step_ = accept_round(*slots_, mark, [this, mark](const Tally& tally) {
      poll_ = nullptr;
      if (tally.outcome == Outcome::kRefused) return on_refused(tally);
      if (tally.outcome != Outcome::kMajority) return on_no_majority(tally);
      on_chosen(mark);
    });
    poll_during_the_round();
  }

  void give_up_unless_sealed(const wire::Mark& mark) {
    step_ = nullptr;
    reload([this, mark](const auto&) { is<Salvage>() ? end_salvage_at(mark) : end(undone_end()); });
  }

  // The first refusal usually just reveals the current ballot. A second one means a competing
  // proposer, so it backs off. The ballot that it saw may be out of date after that pause, so it
  // then counts from the start. Otherwise later resumes could starve it.
  void on_refused(const Tally& tally) {
    count("mark.refusals");
    // One slot can refuse. So once a round has found no majority, rivals must not put off the
    // verdict.
    if (last_failed_ <= last_answered_) last_answered_ = now();
    if (is<Retake>() && deposes(tally.highest, as<Retake>()->handle, own_)) {
      return end(fenced_error());
    }
    if (is<Delete>() && cannot_be_outbid(tally.promised)) return end(lost_end());
    if (is<Observe, Touch, Salvage>()) return outlast(tally.promised);
    promised_ = std::max(promised_, tally.promised);
    if (refusals_++ % 2 == 0) return take_ballot();
    after_backoff([this] { take_ballot(); });
  }

  // Reloads the manifest, which may be stale (R8). The rounds continue meanwhile, because etcd may
  // be down.
  void on_no_majority(const Tally& tally) {
    count("mark.no_majority");
    last_failed_ = now();
    after_backoff([this] { begin(); });
    if (reload_ && !is_polling_) return;
    reload([this, tally, gone = slots_->gone(),
            was_long = is_long_unanswered()](const wire::SessionView& latest) {
      if (is<Salvage>()) return settle_for(tally.remembered);
      conclude(latest, gone, was_long && is_long_unanswered());
    });
  }

  // Only slots that were gone before the read count. The others may be gone because the session has
  // moved on since, so they need another read.
  void conclude(const wire::SessionView& latest, SlotMask gone_before, bool has_waited) {
    EndFacts facts{.slots = slots_->size(),
                   .has_waited = has_waited,
                   .is_for_an_application = is_for_an_application(),
                   .has_successors = has_successors_,
                   .awaits_recovery = awaits_recovery(latest.manifest())};
    int presumed_dead = 0;
    for (const Source& source : sources_of(view_, slots_->extent())) {
      const bool is_gone = slots_->is_gone(source.slot);
      facts.gone += is_gone && gone_before[source.slot];
      presumed_dead += !is_gone && !may_be_alive(view_, source.node);
      facts.given_up +=
          !is_gone && !may_still_answer(context_.peers, view_, source, last_answered_);
    }
    // A deletion needs no revival, since it can do without a mark (R8).
    if (slots_->may_be_revived() && !is_beyond_revival_ && !facts.awaits_recovery &&
        !is<Delete>() &&
        (2 * (facts.gone + presumed_dead) >= facts.slots ||
         verdict_on(facts) != EndVerdict::kKeepTrying)) {
      return try_to_revive(latest, has_waited && facts.given_up > 0);
    }
    switch (verdict_on(facts)) {
      case EndVerdict::kKeepTrying:
        return;
      case EndVerdict::kLost:
        return end(lost_end());
      case EndVerdict::kUnsealed:
        return end(unsealed_end());
      case EndVerdict::kUnrecovered:
        return end(unrecovered_end());
      case EndVerdict::kSilent:
        context_.got_a_verdict_at = now();
        return end(silent_end());
    }
  }

  // A revival begins at the extent that etcd has as the open one, so a roll is sealed first.
  void try_to_revive(const wire::SessionView& latest, bool has_given_up) {
    const auto on_outcome = [this, has_given_up](Result<wire::SessionView> view) {
      if (view && view->revision() > view_.revision()) return move_to(*std::move(view));
      if (view.is(ErrorCode::kNotFound) || view.is(ErrorCode::kDenied)) return end(view.error());
      is_beyond_revival_ = view.is(ErrorCode::kLost);
      const bool is_overdue = (has_given_up && view.is(ErrorCode::kLostForNow)) ||
                              now() - last_answered_ >= kRevivalPatience;
      if (!view && !is_beyond_revival_ && is_overdue) return end(unrevived_end(view.error()));
      after_backoff([this] { begin(); });
    };
    poll_ = nullptr;
    step_ = nullptr;
    const bool is_unsealed = open_extent(latest.manifest()).id() != slots_->extent().id();
    step_ = is_unsealed
                ? context_.catalog_client.seal(view_.manifest(), view_.unsealed(), on_outcome)
                : revive(context_, latest, on_outcome);
  }

  // A process that hears few nodes takes 6 s over each round, and the verdict must not wait for
  // that. Nodes are in no hurry for it, and a fleet of them would burden etcd.
  void poll_during_the_round() {
    if (!context_.trusts_marks || is<Salvage>()) return;
    poll_ = context_.runtime.clock.after(kVerdictPollPeriod, [this, set = now()] { poll(set); });
  }

  // A turn is worth taking before a verdict is due, because it also finds a live gateway.
  void poll(Time last_tick) {
    poll_during_the_round();
    if (reload_ || !are_most_silent()) return;
    const bool has_turn = context_.asked_for_a_verdict_at <= last_tick;
    const bool follows = is_long_unanswered() &&
                         context_.got_a_verdict_at > std::max(polled_at_, last_answered_) &&
                         polled_at_ <= now() - flow::kSilenceBeforeLost;
    if (!has_turn && !follows) return;
    if (has_turn) context_.asked_for_a_verdict_at = now();
    if (follows) polled_at_ = now();
    count("mark.verdict_polls");
    reload([this, gone = slots_->gone()](const wire::SessionView& latest) {
      if (poll_) conclude(latest, gone, is_long_unanswered());
    });
    is_polling_ = true;
  }

  bool are_most_silent() {
    int present = 0;
    for (int slot = 0; slot < slots_->size(); ++slot) {
      present += !slots_->is_gone(slot) && !slots_->peer(slot).has_failed(last_answered_, now());
    }
    return present < majority_of(slots_->extent());
  }

  bool is_for_an_application() const {
    return context_.trusts_marks && is<Observe, Touch, Claim, Retake>() && !recovers();
  }

  Time now() const { return context_.runtime.clock.now(); }
  bool is_long_unanswered() const { return now() - last_answered_ >= flow::kSilenceBeforeLost; }

  // A remembered mark may be from an attempt to roll that failed. A later attempt may have closed
  // the extent after other records and named the same successor, so that is asked first (R8).
  void settle_for(const wire::Mark& mark) {
    // A roll waits for the last one's seal. If etcd lacks that too, it was rolled back, and a
    // recovery can seal only the extent that it has as open.
    if (!can_follow(mark) || view_.has_unsealed()) return end_salvage_at(mark);
    step_ = nullptr;
    successor_ = std::make_unique<Slots>(context_.peers, rolled(view_, mark));
    step_ = salvage_round(*successor_, [this, mark](const Tally& tally) {
      continues(tally.remembered, mark) ? move_to(rolled(view_, mark)) : end_salvage_at(mark);
    });
  }

  // A recovery that closes an empty successor knows only the remembered length of the session. If
  // the real roll is sealed after all, the mark with which the extent started has the right one.
  void end_salvage_at(wire::Mark mark) {
    if (length_of(mark) == 0) mark.set_blocks(slots_->extent().mark().blocks());
    end(LogEnd{view_, mark});
  }

  // The first write after a revival must not be exposed to a second one (R18).
  void end_at(const wire::Mark& mark) {
    if (!is<Claim>() || view_.manifest().untold().empty() || length_of(mark) > 0) {
      return end(LogEnd{view_, mark});
    }
    reload_ = nullptr;
    step_ = tell_witnesses(context_.peers, view_, [this, mark](const Status& told) {
      told ? end(LogEnd{view_, mark}) : end(told.error());
    });
  }

  void on_chosen(const wire::Mark& mark) {
    if (!mark.closed()) return end_at(mark);
    count("mark.found_closed");
    reload_ = nullptr;
    if (mark.deletion()) return finish_deletion(mark.expiry());
    if (!can_follow(mark)) return give_up_unless_sealed(mark);
    if (is<Roll>() && as<Roll>()->leaves_seal) return end(LogEnd{view_, mark});
    // A deletion names the open extent to etcd, so etcd must know of that extent first.
    if (context_.trusts_marks && !deletes() && !recovers()) {
      count("mark.followed");
      return move_to(rolled(view_, mark));
    }
    step_ = context_.catalog_client.seal(view_.manifest(), roll_of(view_, mark),
                                         [this](Result<wire::SessionView> view) {
                                           view ? move_to(*std::move(view)) : end(view.error());
                                         });
  }

  bool can_follow(const wire::Mark& mark) const {
    return mark.has_successor() &&
           !find_extent(view_.manifest(), ExtentId{mark.successor().extent().id()});
  }

  // "Not found" is reported only once etcd agrees. Otherwise a create that follows could fail with
  // "exists".
  void finish_deletion(bool is_expiry) {
    const auto on_erased = [this](Result<wire::SessionView> view) {
      if (!view) return end(view.error());
      after_backoff([this, newer = *view] { move_to(newer); });
    };
    step_ = context_.catalog_client.erase(view_.manifest(), ExtentId{slots_->extent().id()},
                                          on_erased, is_expiry);
  }

  // Runs `if_same` only if a linearizable read of the manifest has nothing new to try.
  void reload(std::function<void(const wire::SessionView&)> if_same, int64_t seen_revision = 0) {
    is_polling_ = false;
    reload_ = context_.catalog_client.refresh(
        view_.manifest(), std::max(seen_revision, view_.revision()),
        [this, if_same = std::move(if_same)](Result<Refreshed> refreshed) {
          const Pending finished = std::move(reload_);
          if (!refreshed) return end(refreshed.error());
          wire::SessionView& view = refreshed->view;
          const wire::Extent& open = open_extent(view.manifest());
          // etcd may not have recorded yet the roll that led to this extent. But it never will if
          // it has been rolled back, and has recovered the session at an earlier one.
          const bool is_behind = open.position() < slots_->extent().position() &&
                                 view.manifest().recoveries() <= view_.manifest().recoveries();
          if (!is_behind && open.id() != slots_->extent().id()) return move_to(std::move(view));
          if (refreshed->freshness == Freshness::kMaybeStale) {
            return reload(if_same, view.revision());
          }
          if (sources_of(view, slots_->extent()) != sources_of(view_, slots_->extent())) {
            *view_.mutable_contacts() = view.contacts();
            return move_to(is_behind ? view_ : std::move(view));
          }
          *view_.mutable_contacts() = view.contacts();
          slots_->note(view_);
          has_successors_ = !is_behind && !view.manifest().successors().empty();
          if_same(view);
        });
  }

  void move_to(wire::SessionView view) {
    const wire::Extent& extent = open_extent(view.manifest());
    if (extent.id() != slots_->extent().id()) {
      if (is<Roll, DeleteIfUnused>()) {
        return end(LogEnd{view, extent.mark()});
      }
      if (is_deposed_by(extent.mark())) {
        return end(fenced_error());
      }
      promised_ = own_ = {};  // Ballots belong to one extent.
      refusals_ = 0;
      retries_ = 0;
    }
    reload_ = nullptr;
    adopt(std::move(view));
    begin();
  }

  void after_backoff(std::function<void()> then) {
    const Duration delay = context_.runtime.random.around(kRoundBackoff.delay(retries_++));
    step_ = context_.runtime.clock.after(delay, std::move(then));
  }

  void count(std::string_view event) { context_.runtime.counters.add(event); }

  void end(Result<LogEnd> result) {
    check(!result || !is<Claim>() || result->mark.owner() == raw(as<Claim>()->handle),
          "a resume ends with a chosen mark that names its handle");
    check(!result || !is<Claim, Retake, Observe, Touch, Settle>() || !result->mark.closed(),
          "the log does not end in an extent that is closed");
    step_ = nullptr;
    reload_ = nullptr;
    poll_ = nullptr;
    // The outcome is open, because whoever finds the mark on a returning slot finishes the
    // deletion.
    if (has_sent_deletion_ && result.is_loss()) result = deletion_in_doubt();
    finish(done_, std::move(result));
  }

  Context& context_;
  const Action action_;
  Ballot own_{};  // Of a Retake, while it is in the extent where it began.
  Ballot promised_{};
  Callback<LogEnd> done_;
  wire::SessionView view_;
  std::unique_ptr<Slots> slots_;
  std::unique_ptr<Slots> successor_;  // The one that a remembered mark names.
  bool has_sent_deletion_ = false;
  bool is_beyond_revival_ = false;
  bool has_successors_ = false;  // Reserved ones, as of the last reload.
  int refusals_ = 0;
  Time last_answered_{};            // By a majority.
  Time last_failed_ = Time::min();  // A round has ended without one.
  int retries_ = 0;
  Pending step_;
  Pending reload_;
  bool is_polling_ = false;       // With that reload, which then yields to one that has a tally.
  Pending poll_;                  // Set only during a round.
  Time polled_at_ = Time::min();  // For another session's verdict.
};

}  // namespace

Pending find_log_end(Context& context, wire::SessionView view, Action action,
                     Callback<LogEnd> done) {
  return std::make_unique<FindLogEnd>(context, std::move(view), std::move(action), std::move(done));
}

bool deposes(const wire::Mark& seen, HandleId handle, Ballot ballot) {
  return seen.ballot() > raw(ballot) && seen.owner() != raw(handle);
}

Error recovered_error() {
  return {ErrorCode::kFenced,
          "the session was recovered or revived: open it again, and see whether `recovered` says "
          "that writes may be missing"};
}

Error fenced_by(const Error& not_found) {
  if (!not_found.expired) return fenced_error();
  return {.code = ErrorCode::kFenced, .message = not_found.message, .expired = true};
}

Error fenced_error() {
  return {ErrorCode::kFenced, "the session was resumed elsewhere or deleted; this handle is done"};
}

}  // namespace shardkeep
