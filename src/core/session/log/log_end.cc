#include "core/session/log/log_end.h"

#include <memory>

#include "base/backoff.h"
#include "base/check.h"
#include "core/paxos/hearing.h"
#include "core/paxos/mark.h"
#include "core/paxos/roll.h"
#include "core/paxos/rounds.h"
#include "core/session/log/end_verdict.h"
#include "core/session/log/revival.h"
#include "core/session/log/witnesses.h"
#include "core/session/tuning.h"
#include "core/stripe/sources.h"

namespace shardkeep {
namespace {

using namespace log_end;

constexpr const char* kSilentEnd =
    "most nodes of the session's open extent do not answer, so the end of its log is unknown for "
    "now; wait and try again, as the session comes back if they return with their memory. "
    "`shardkeep recover` names them";
constexpr const char* kUnrecoveredEnd =
    "etcd was restored, and the session comes back once `shardkeep accept-restore` has "
    "recovered it";
constexpr const char* kLostEnd =
    "most nodes of the session's open extent lost their memory or their votes, so the end of "
    "its log is unknown; open it with `salvage` to read what is left, or `shardkeep recover` it";
constexpr const char* kUnsealedEnd =
    "most nodes of the session's open extent lost their memory or their votes while it "
    "was moving to other nodes; it comes back if that move had been decided, and "
    "otherwise open it with `salvage` to read what is left, or `shardkeep recover` it";
constexpr const char* kUnrevivedEnd =
    "most of the session's nodes have restarted, and it comes back from their disks by itself "
    "once this is over: ";
constexpr const char* kDeletionInDoubt =
    "most of the session's nodes stopped answering while it was being deleted, so it may yet "
    "be deleted; try again";

class FindLogEnd : public Operation {
 public:
  FindLogEnd(Context& context, wire::SessionView view, Action action, Callback<LogEnd> done)
      : context_(context), action_(std::move(action)), done_(std::move(done)) {
    if (is<Retake>()) proposer_ = Proposer(action_, std::get<Retake>(action_).ballot);
    adopt(std::move(view));
    begin();
  }

 private:
  template <typename... Actions>
  bool is() const {
    return log_end::is<Actions...>(action_);
  }
  bool deletes() const { return is<Delete, DeleteIfUnused>(); }
  bool is_for_the_heir() const { return is<Delete>() && std::get<Delete>(action_).for_the_heir; }
  bool only_looks() const {
    return is<Observe, Touch, Salvage>() ||
           (is<Delete>() && std::get<Delete>(action_).if_due == IfDue::kOnlyLook);
  }
  bool recovers() const { return is<Observe>() && std::get<Observe>(action_).for_recovery; }

  void adopt(wire::SessionView view) {
    step_ = nullptr;
    last_answered_ = now();
    view_ = std::move(view);
    is_beyond_revival_ = false;
    slots_ = std::make_unique<Slots>(context_.peers, view_);
  }

  void begin() {
    if (!only_looks()) return take_ballot();
    const auto round = is<Salvage>() ? salvage_round : is<Touch>() ? touch_round : peek_round;
    step_ = round(*slots_, [this](const Tally& tally) {
      const Move next = proposer_.after_peek(tally, majority_of(slots_->extent()));
      if (next.kind == Move::kWrite) count("mark.reader_write_backs");
      carry_out(next, tally);
    });
    poll_during_the_round();
  }

  void take_ballot() {
    Runtime& runtime = context_.runtime;
    const auto ballot = proposer_.next_ballot(ballot_at(runtime.clock.wall_time()), runtime.random);
    step_ = promise_round(*slots_, ballot, [this](const Tally& tally) {
      carry_out(proposer_.after_promises(tally, view_.manifest()), tally);
    });
    poll_during_the_round();
  }

  void write(const wire::Mark& mark) {
    last_answered_ = now();
    has_sent_deletion_ |= deletes() && mark.deletion();
    step_ = accept_round(*slots_, mark, [this, mark](const Tally& tally) {
      carry_out(proposer_.after_write(tally, mark), tally);
    });
    poll_during_the_round();
  }

  void carry_out(const Move& next, const Tally& tally) {
    poll_ = nullptr;
    if (tally.outcome == Tally::Outcome::kRefused && next.kind != Move::kNoMajority) {
      count("mark.refusals");
      // One slot can refuse. So once a round has found no majority, rivals must not put off the
      // verdict.
      if (last_failed_ <= last_answered_) last_answered_ = now();
    }
    switch (next.kind) {
      case Move::kChosen:
        return on_chosen(next.mark);
      case Move::kWrite:
        return write(next.mark);
      case Move::kTakeBallot:
        return take_ballot();
      case Move::kTakeBallotLater:
        if (is<Touch>()) count("mark.touches_overtaking");
        return after_backoff([this] { take_ballot(); });
      case Move::kPeekLater:
        return after_backoff([this] { begin(); });
      case Move::kNoMajority:
        return on_no_majority(tally);
      case Move::kFenced:
        return end(fenced_error());
      case Move::kCannotOutbid:
        return end(Error{ErrorCode::kLost, kLostEnd});
    }
  }

  void give_up_unless_sealed(const wire::Mark& mark) {
    step_ = nullptr;
    reload([this, mark](const auto&) { is<Salvage>() ? end_salvage_at(mark) : end(undone_end()); });
  }

  // Reloads the manifest, which may be stale (R8). The rounds continue meanwhile, because etcd may
  // be down.
  void on_no_majority(const Tally& tally) {
    count("mark.no_majority");
    last_failed_ = now();
    after_backoff([this] { begin(); });
    if (reload_ && !is_polling_) return;
    // That node may be the only one that remembers a mark.
    if (is<Salvage>() && tally.has_met_an_unready_node && !is_long_unanswered()) return;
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
    // A deletion needs no revival, since it can do without a mark (R8).
    facts.may_be_revived = slots_->may_be_revived() && !is_beyond_revival_ && !is<Delete>();
    for (const Source& source : sources_of(view_, slots_->extent())) {
      const bool is_gone = slots_->is_gone(source.slot);
      facts.gone += is_gone && gone_before[source.slot];
      facts.presumed_dead += !is_gone && !may_be_alive(view_, source.node);
      facts.given_up +=
          !is_gone && !may_still_answer(context_.peers, view_, source, last_answered_);
    }
    switch (verdict_on(facts)) {
      case EndVerdict::kKeepTrying:
        return;
      case EndVerdict::kRevive:
        return try_to_revive(latest, has_waited && facts.given_up > 0);
      case EndVerdict::kLost:
        if (is_for_an_application() && awaits_late_nodes(latest.manifest()))
          return end(Error{ErrorCode::kLostForNow, kAwaitsLateNodes});
        return end(Error{ErrorCode::kLost, kLostEnd});
      case EndVerdict::kUnsealed:
        return end(Error{ErrorCode::kLostForNow, kUnsealedEnd});
      case EndVerdict::kUnrecovered:
        return end(Error{ErrorCode::kLostForNow, kUnrecoveredEnd});
      case EndVerdict::kSilent:
        context_.got_a_verdict_at = now();
        return end(Error{ErrorCode::kLostForNow, kSilentEnd});
    }
  }

  // A revival begins at the extent that etcd has as the open one, so a roll is sealed first.
  void try_to_revive(const wire::SessionView& latest, bool has_given_up) {
    const auto on_outcome = [this, has_given_up, began = now()](Result<wire::SessionView> view) {
      if (view && view->revision() > view_.revision()) return move_to(*std::move(view));
      if (view.is(ErrorCode::kNotFound) || view.is(ErrorCode::kDenied)) return end(view.error());
      is_beyond_revival_ = view.is(ErrorCode::kLost);
      // An attempt that was slow and then failed once is no sign of missing nodes.
      const bool is_overdue =
          (has_given_up && view.is(ErrorCode::kLostForNow)) ||
          (view.is(ErrorCode::kLostForNow) ? now() : began) - last_answered_ >= kRevivalPatience;
      if (!view && !is_beyond_revival_ && is_overdue)
        return end(Error{ErrorCode::kLostForNow, kUnrevivedEnd + view.error().message});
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
    const bool is_final = slots_->has_lost_its_majority() && !slots_->may_be_revived() &&
                          view_.manifest().successors().empty() &&
                          !awaits_recovery(view_.manifest()) &&
                          !awaits_late_nodes(view_.manifest());
    end(LogEnd{view_, mark, is_final ? ErrorCode::kLost : ErrorCode::kLostForNow});
  }

  // The first write after a revival must not be exposed to a second one (R18).
  void end_at(const wire::Mark& mark) {
    if (!is<Claim>() || view_.manifest().untold().empty() || length_of(mark) > 0) {
      return end(LogEnd{view_, mark});
    }
    reload_ = nullptr;
    end_once_told(view_, mark);
  }

  // Only a linearizable read is sure to show which of the witnesses have departed.
  void end_once_told(const wire::SessionView& known, const wire::Mark& mark) {
    step_ = tell_witnesses(context_.peers, known, [this, known, mark](const Status& told) {
      if (told) return end(LogEnd{view_, mark});
      const auto on_read = [this, known, mark, told](const Result<wire::SessionView>& now) {
        if (!now) return end(now.error());
        shows_more_departures(*now, known) ? end_once_told(*now, mark) : end(told.error());
      };
      step_ = context_.catalog_client.reload(known.manifest(), Freshness::kLinearizable, on_read);
    });
  }

  void on_chosen(const wire::Mark& mark) {
    if (!mark.closed()) return end_at(mark);
    count("mark.found_closed");
    reload_ = nullptr;
    if (mark.deletion()) return finish_deletion(mark);
    if (!can_follow(mark)) return give_up_unless_sealed(mark);
    if (is<Roll>() && std::get<Roll>(action_).leaves_seal) return end(LogEnd{view_, mark});
    // A deletion names the open extent to etcd, so etcd must know of that extent first.
    if (context_.trusts_marks && (!deletes() || is_for_the_heir()) && !recovers()) {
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
  void finish_deletion(const wire::Mark& mark) {
    if (is_for_the_heir()) return end(LogEnd{view_, mark});
    const auto on_erased = [this](Result<wire::SessionView> view) {
      if (!view) return end(view.error());
      after_backoff([this, newer = *view] { move_to(newer); });
    };
    step_ = context_.catalog_client.erase(view_.manifest(), ExtentId{slots_->extent().id()},
                                          on_erased, &mark);
  }

  // Runs `if_same` only if a linearizable read of the manifest has nothing new to try.
  void reload(std::function<void(const wire::SessionView&)> if_same, int64_t seen_revision = 0) {
    is_polling_ = false;
    const bool may_end_as_lost = context_.trusts_marks && slots_->has_lost_its_majority();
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
        },
        may_end_as_lost);
  }

  void move_to(wire::SessionView view) {
    const wire::Extent& extent = open_extent(view.manifest());
    if (extent.id() != slots_->extent().id()) {
      if (is<Roll, DeleteIfUnused>()) return end(LogEnd{view, extent.mark()});
      if (is_deposed_by(action_, extent.mark())) return end(fenced_error());
      proposer_ = Proposer(action_);  // Ballots belong to one extent.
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
    check(!result || !is<Claim>() || result->mark.owner() == raw(std::get<Claim>(action_).handle),
          "a resume ends with a chosen mark that names its handle");
    check(!result || !is<Claim, Retake, Observe, Touch, Settle>() || !result->mark.closed(),
          "the log does not end in an extent that is closed");
    step_ = nullptr;
    reload_ = nullptr;
    poll_ = nullptr;
    // The outcome is open, because whoever finds the mark on a returning slot finishes the
    // deletion.
    if (has_sent_deletion_ && result.is_loss())
      result = Error{ErrorCode::kInDoubt, kDeletionInDoubt};
    finish(done_, std::move(result));
  }

  Context& context_;
  const Action action_;
  Proposer proposer_{action_};
  Callback<LogEnd> done_;
  wire::SessionView view_;
  std::unique_ptr<Slots> slots_;
  std::unique_ptr<Slots> successor_;  // The one that a remembered mark names.
  bool has_sent_deletion_ = false;
  bool is_beyond_revival_ = false;
  bool has_successors_ = false;     // Reserved ones, as of the last reload.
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
