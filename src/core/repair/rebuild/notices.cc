#include "core/repair/rebuild/notices.h"

#include "core/paxos/rounds.h"
#include "core/repair/scan/log_summary.h"
#include "core/repair/tuning.h"
#include "core/session/log/log_end.h"

namespace shardkeep::repair {
namespace {

// Gives a majority this notice, and ends with all of theirs.
class Exchange : public Operation {
 public:
  Exchange(RepairContext& ctx, const wire::SessionView& view, const wire::Notice& notice,
           Callback<wire::Notice> done)
      : slots_(ctx.client.peers, view), done_(std::move(done)) {
    round_ = notice_round(slots_, notice, [this, &ctx, &view](const Tally& tally) {
      if (tally.later_manifest) ctx.cache.hear(*tally.later_manifest);
      // During a roll, other stewards may be using the votes of another extent.
      const bool is_rolling = tally.highest.closed() || view.has_unsealed();
      tally.outcome == Tally::Outcome::kMajority && !is_rolling ? end(tally.notice)
                                                                : end(outdated());
    });
    deadline_ = ctx.runtime.clock.after(kLogEndTimeout, [this] { end(outdated()); });
  }

 private:
  void end(Result<wire::Notice> heard) {
    round_ = nullptr;
    deadline_ = nullptr;
    finish(done_, std::move(heard));
  }

  Slots slots_;
  Callback<wire::Notice> done_;
  Pending round_;
  Pending deadline_;
};

class CheckLength : public Operation {
 public:
  CheckLength(RepairContext& ctx, const wire::SessionView& view, uint32_t blocks,
              std::function<void(bool)> done)
      : done_(std::move(done)) {
    search_ = find_log_end(
        ctx.client, view, log_end::Observe{},
        [=, this](const Result<LogEnd>& found) { end(found && found->mark.blocks() >= blocks); });
    deadline_ = ctx.runtime.clock.after(kLogEndTimeout, [this] { end(false); });
  }

 private:
  void end(bool is_as_long) {
    search_ = nullptr;
    deadline_ = nullptr;
    finish(done_, is_as_long);
  }

  std::function<void(bool)> done_;
  Pending search_;
  Pending deadline_;
};

class GiveNotice : public Operation {
 public:
  GiveNotice(RepairContext& ctx, const wire::SessionView& view, const wire::Notice& notice,
             uint32_t blocks, std::function<void(bool)> done)
      : done_(std::move(done)) {
    const auto on_given = [this, &ctx, &view, blocks](const Result<wire::Notice>& heard) {
      if (!heard) return finish(done_, false);
      step_ = check_length(ctx, view, blocks, std::move(done_));
    };
    step_ = std::make_unique<Exchange>(ctx, view, notice, on_given);
  }

 private:
  std::function<void(bool)> done_;
  Pending step_;
};

}  // namespace

Pending give_notice(RepairContext& ctx, const wire::SessionView& view, const wire::Notice& notice,
                    uint32_t blocks, std::function<void(bool)> done) {
  return std::make_unique<GiveNotice>(ctx, view, notice, blocks, std::move(done));
}

Pending hear_notices(RepairContext& ctx, const wire::SessionView& view,
                     Callback<wire::Notice> done) {
  wire::Notice of_nobody;
  of_nobody.set_revision(view.revision());
  return std::make_unique<Exchange>(ctx, view, of_nobody, std::move(done));
}

Pending check_length(RepairContext& ctx, const wire::SessionView& view, uint32_t blocks,
                     std::function<void(bool)> done) {
  if (view.manifest().critical_last() == 0)
    return ctx.runtime.clock.after({}, [done = std::move(done)] { done(true); });
  return std::make_unique<CheckLength>(ctx, view, blocks, std::move(done));
}

}  // namespace shardkeep::repair
