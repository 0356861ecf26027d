#include "core/session/log/catch_up.h"

#include <algorithm>
#include <memory>

#include "core/session/log/listing_steps.h"
#include "core/session/tuning.h"

namespace shardkeep {
namespace {

using flow::kSilenceBeforeLost;

class FillGaps : public Operation {
 public:
  FillGaps(Context& context, Log& log, HeaderLister& lister, ListingScope scope,
           std::optional<LogPlace> tolerated, Callback<GapsFilled> done)
      : context_(context),
        log_(log),
        lister_(lister),
        scope_(std::move(scope)),
        tolerated_(tolerated),
        done_(std::move(done)) {
    if (is_complete()) {
      timer_ = context.runtime.clock.after({}, [this] { end(GapsFilled{.complete = true}); });
      return;
    }
    watch_ = lister.watch([this] {
      if (is_complete()) return end(GapsFilled{.complete = true});
      if (looked_up_ && !check_ && lister_.has_heard_all(holders_known_at_)) check_holders();
    });
    ask();
  }

 private:
  bool is_complete() const {
    if (!scope_) return log_.last_gap() <= tolerated_;
    return std::ranges::all_of(*scope_, [&](ExtentId id) { return log_.unseen(id).empty(); });
  }

  // A copy may pass from a holder that has yet to answer to one that already has. So all are asked
  // again after the last has given its first answer (R11).
  bool has_proof(Time since) {
    return lister_.has_heard_all(std::max(since, lister_.last_newcomer_at()));
  }

  // Every holder has answered without the missing headers. There is then nothing to wait for,
  // provided that they are still the holders.
  void check_holders() {
    const auto on_view = [this](const Result<wire::SessionView>& view) {
      const Pending finished = std::move(check_);
      const Time asked_since = std::exchange(holders_known_at_, now());
      if (!view) return;
      log_.update_holders(*view);
      const int64_t revision = view->revision() + revisions_of_ancestors(*view);
      if (std::exchange(holders_revision_, revision) == revision &&
          (log_.is_frozen() || !may_explain_a_gap(view->manifest())) && has_proof(asked_since)) {
        context_.runtime.counters.add("table.gaps_confirmed");
        log_.note_gaps_proven();
        end(GapsFilled{.complete = is_complete()});
      }
    };
    check_ = context_.catalog_client.reload(log_.manifest(), Freshness::kLogged, on_view);
  }

  // Time is counted in ticks, so that a pause of this process is not taken for the slots' silence.
  void ask() {
    lister_.ask_for_gaps(scope_);
    const Duration tick = std::min(flow::kLeastSilence / 2 + waited_, kRetryHolderAfter);
    timer_ = context_.runtime.clock.after(tick, [this, tick] {
      // Time does not count while the catalog is silent too, because this process may be cut off.
      if (!reload_) waited_ += tick;
      // Repair may have moved the slots.
      const bool is_due = waited_ >= (looked_up_ ? kSilenceBeforeLost : kRetryHolderAfter);
      if (is_due && !reload_ && context_.peers.may_react(1, now() - began_)) reload();
      ask();
    });
  }

  void reload() {
    looked_up_ = true;
    scope_.reset();
    lister_.ask_former_holders_too();
    const bool last_lookup = waited_ >= kSilenceBeforeLost;
    reload_ = context_.catalog_client.refresh(
        log_.manifest(), log_.newest_revision(),
        [this, last_lookup](auto refreshed) {
          const Pending finished = std::move(reload_);
          if (!refreshed) return end(refreshed.error());
          wire::SessionView& view = refreshed->view;
          log_.update_holders(view);
          if (!log_.is_frozen() && view.revision() > log_.view().revision() &&
              may_explain_a_gap(view.manifest())) {
            return end(GapsFilled{.newer_view = std::move(view)});
          }
          const bool has_new_holders = has_changed_a_gap(view.manifest());
          last_manifest_ = view.manifest();
          const Time asked_since = std::exchange(last_manifest_at_, now());
          const bool proves_nothing =
              refreshed->freshness == Freshness::kMaybeStale ||
              (lister_.has_heard_all(asked_since) && !has_proof(asked_since));
          if (last_lookup && (proves_nothing || has_new_holders || awaits_live_holder(view))) {
            waited_ = kSilenceBeforeLost / 2;
          } else if (last_lookup) {
            context_.runtime.counters.add("table.gaps_left");
            if (has_proof(asked_since)) log_.note_gaps_proven();
            end(GapsFilled{.complete = is_complete()});
          }
        },
        /*is_logged=*/last_lookup, revisions_of_ancestors(log_.view()));
  }

  // Whether the session was recovered, or an extent with a gap was sealed or dropped. Other changes
  // say nothing about the missing headers, and a busy session makes them all the time.
  bool may_explain_a_gap(const wire::Manifest& newer) const {
    if (has_same_extents(newer, log_.manifest())) return false;
    if (newer.recoveries() != log_.manifest().recoveries()) return true;
    return std::ranges::any_of(log_.manifest().extents(), [&](const wire::Extent& extent) {
      const ExtentId id{extent.id()};
      return !is_inherited(extent) && !log_.unseen(id).empty() &&
             (!extent.mark().closed() || !find_extent(newer, id));
    });
  }

  // Whether an extent with a gap has changed in any way since the last look-up.
  bool has_changed_a_gap(const wire::Manifest& newer) const {
    if (!last_manifest_) return true;
    return std::ranges::any_of(log_.manifest().extents(), [&](const wire::Extent& extent) {
      const ExtentId id{extent.id()};
      if (log_.unseen(id).empty()) return false;
      const wire::Extent* before = find_extent(*last_manifest_, id);
      const wire::Extent* after = find_extent(newer, id);
      if (!before || !after) return before != after;
      return before->SerializeAsString() != after->SerializeAsString();
    });
  }

  bool awaits_live_holder(const wire::SessionView& view) const {
    return std::ranges::any_of(lister_.awaited(began_), [&](const Source& source) {
      return may_still_answer(context_.peers, view, source, began_);
    });
  }

  Time now() const { return context_.runtime.clock.now(); }

  void end(Result<GapsFilled> result) {
    watch_ = nullptr;
    timer_ = nullptr;
    reload_ = nullptr;
    check_ = nullptr;
    finish(done_, std::move(result));
  }

  Context& context_;
  Log& log_;
  HeaderLister& lister_;
  ListingScope scope_;
  const std::optional<LogPlace> tolerated_;
  Callback<GapsFilled> done_;
  const Time began_ = now();
  Duration waited_{};
  bool looked_up_ = false;
  std::optional<wire::Manifest> last_manifest_;
  Time last_manifest_at_{};
  Pending watch_;
  Pending timer_;
  Pending reload_;
  // The holders that are asked from this time on are those of this revision of the manifests.
  Time holders_known_at_ = now();
  int64_t holders_revision_ = log_.newest_revision() + revisions_of_ancestors(log_.view());
  Pending check_;
};

struct LastSeen {
  ExtentId extent{};
  RecordId record{};
};

LastSeen last_seen_in(const Log& log) {
  const wire::Run& run = log.mark().last_run();
  if (run.end() == 0) return {};
  return {ExtentId{open_extent(log.manifest()).id()}, {run.end() - 1, Ballot{run.ballot()}}};
}

class CatchUp : public Operation {
 public:
  CatchUp(Context& context, Log& log, HeaderLister& lister, const wire::SessionView& view,
          log_end::Action action, Headers headers, Callback<Ok> done)
      : context_(context),
        log_(log),
        lister_(lister),
        action_(action),
        headers_(headers),
        tolerated_(log.shown_last_gap()),
        done_(std::move(done)) {
    const bool is_new = log.manifest().extents().empty();
    if (is_new && std::holds_alternative<log_end::Resume>(action)) start_from_cache(view);
    const bool is_behind = source_ == LogSource::kReader && log.view().revision() > view.revision();
    if (is_new && source_ == LogSource::kItsOwn && !view.ancestors().empty()) start_from_base(view);
    // Only the first promises carry the outlines. They are asked for before `find_end` returns.
    if (is_new) first_view_ = &view;
    find_end(is_behind ? log.view() : view);
    first_view_ = nullptr;
    if (is_new) lister.ask_ahead(view, scope_in(view));
  }

 private:
  enum class LogSource : uint8_t { kItsOwn, kClosedHandle, kReader, kBase };

  ListingScope scope_in(const wire::SessionView& view) const {
    if (headers_ != Headers::kFirstStep) return std::nullopt;
    return first_listing_step(log_, lister_, view.manifest(), context_.limits);
  }

  void start_from_cache(const wire::SessionView& view) {
    const std::shared_ptr<const Log> cached = context_.closed_logs.take(view.manifest());
    if (cached) {
      context_.runtime.counters.add("table.taken_from_cache");
      log_ = cached->reopened(view);
      source_ = LogSource::kClosedHandle;
    } else if (const Log* lent = context_.closed_logs.find_lent(view.manifest())) {
      context_.runtime.counters.add("table.taken_from_a_reader");
      log_ = *lent;
      log_.show_latest();
      source_ = LogSource::kReader;
    }
  }

  // The log has none of the session's own extents yet, so it fits whatever end is found.
  void start_from_base(const wire::SessionView& view) {
    log_.begin_at_base(view);
    if (headers_ != Headers::kAllAnew) context_.closed_logs.share_base(log_, view);
    source_ = LogSource::kBase;
  }

  Pending ask_for_promise(Peer& peer, const wire::Request& promise, ReplyHandler on_vote) {
    return first_view_ ? lister_.call_with_outline(*first_view_, peer, promise, std::move(on_vote))
                       : peer.call(promise, std::move(on_vote));
  }

  void find_end(wire::SessionView view) {
    const auto on_end = [this](Result<LogEnd> end) {
      if (!end) return finish(done_, end.error());
      // The first view was stale, and the session may have been recovered since.
      const wire::Manifest& found = end->view.manifest();
      const LogSource source = std::exchange(source_, LogSource::kItsOwn);
      if ((source == LogSource::kClosedHandle && !has_same_extents(log_.manifest(), found)) ||
          (source == LogSource::kReader && log_.manifest().recoveries() != found.recoveries()) ||
          (source != LogSource::kItsOwn && !log_.is_continued_by(*end))) {
        log_ = {};
      }
      // This handle may know of records that are no longer in the log.
      if (!log_.manifest().extents().empty() && source != LogSource::kBase &&
          log_.manifest().recoveries() != end->view.manifest().recoveries()) {
        return finish(done_, recovered_error());
      }
      if (!log_.is_continued_by(*end)) return finish(done_, went_back_error());
      if (std::holds_alternative<log_end::Observe>(action_) && source != LogSource::kBase)
        log_.hold_shown();
      const LastSeen seen = last_seen_in(log_);
      log_.advance(*end);
      lister_.release();
      auto on_filled = [this, seen, source](Result<GapsFilled> filled) {
        if (!filled) return finish(done_, filled.error());
        // A mark shows only its last run, and the headers show those before it (R25).
        if (log_.excludes(seen.extent, seen.record)) {
          if (source == LogSource::kItsOwn) return finish(done_, went_back_error());
          return find_end(std::exchange(log_, {}).view());
        }
        if (!filled->newer_view) {
          log_.show_latest();
          return finish(done_, Ok{});
        }
        context_.runtime.counters.add("table.stale_manifests");
        find_end(*std::move(filled->newer_view));
      };
      step_ = fill_gaps(context_, log_, lister_, scope_in(log_.view()), tolerated_, on_filled);
    };
    step_ = find_log_end(context_, std::move(view), action_, on_end, nullptr,
                         std::bind_front(&CatchUp::ask_for_promise, this));
  }

  Context& context_;
  Log& log_;
  HeaderLister& lister_;
  const log_end::Action action_;
  const Headers headers_;
  const std::optional<LogPlace> tolerated_;
  Callback<Ok> done_;
  LogSource source_ = LogSource::kItsOwn;  // Until the end has been found once.
  const wire::SessionView* first_view_ = nullptr;
  Pending step_;
};

}  // namespace

Pending fill_gaps(Context& context, Log& log, HeaderLister& lister, ListingScope scope,
                  std::optional<LogPlace> tolerated, Callback<GapsFilled> done) {
  return std::make_unique<FillGaps>(context, log, lister, std::move(scope), tolerated,
                                    std::move(done));
}

Pending catch_up(Context& context, Log& log, HeaderLister& lister, const wire::SessionView& view,
                 log_end::Action action, Headers headers, Callback<Ok> done) {
  return std::make_unique<CatchUp>(context, log, lister, view, action, headers, std::move(done));
}

}  // namespace shardkeep
