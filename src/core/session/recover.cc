// The one way to recover a session (R8): prove that its end is lost, hear its slots, end their
// votes, and let one compare-and-swap decide. Every step can be repeated, by anybody.
#include "base/check.h"
#include "core/paxos/hearing.h"
#include "core/paxos/mark.h"
#include "core/session/log/log_end.h"
#include "core/session/log/revival.h"
#include "core/session/multi_step_call.h"
#include "core/session/replacement.h"
#include "core/session/sessions.h"
#include "core/session/tuning.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

using Kind = Ruling::Kind;

constexpr const char* kVanished =
    "no member had anything of the session when etcd was rolled back. If a node was late, run "
    "`shardkeep accept-restore` again, and otherwise `shardkeep rm` the session";

class Recover : public MultiStepCall<Recovery> {
 public:
  Recover(Context& context, const std::string& name, Duration timeout, Callback<Recovery> done)
      : MultiStepCall(context, timeout, std::move(done)),
        give_up_at_(context.runtime.clock.now() + std::min(timeout / 2, kTooFewRacksTimeout)) {
    on_timeout_.message = "no answer in time, and nothing was changed: see `shardkeep status`";
    if (!accepts_name(name)) return;
    step_ = look_up_past_replacements(context, name, Freshness::kLinearizable, [this](auto view) {
      if (!view) return end(view.error());
      recoveries_before_ = view->manifest().recoveries();
      look_for_the_end(*std::move(view));
    });
  }

 private:
  const wire::Manifest& manifest() const { return view_.manifest(); }

  // A session that is not lost is left alone, and so is its owner.
  void look_for_the_end(wire::SessionView view) {
    view_ = std::move(view);
    if (awaits_late_nodes(manifest())) return end(Error{ErrorCode::kLostForNow, kAwaitsLateNodes});
    if (has_vanished(manifest())) return end(Error{ErrorCode::kLost, kVanished});
    const log_end::Observe action{.for_recovery = true};
    step_ = find_log_end(context_, view_, action, [this](const Result<LogEnd>& found) {
      if (found) return conclude(*found);
      found.is_loss() ? read_again(found.is(ErrorCode::kLost)) : end(found.error());
    });
  }

  // Only a manifest that is read after the loss names all successors in which an owner can be.
  void read_again(bool is_lost) {
    step_ = context_.catalog_client.reload(
        manifest(), Freshness::kLinearizable, [this, is_lost](Result<wire::SessionView> now) {
          if (!now) return end(now.error());
          if (open_extent(now->manifest()).id() != open_extent(manifest()).id()) {
            return look_for_the_end(*std::move(now));
          }
          view_ = *std::move(now);
          is_lost ? hear(Asking::kHarmlessly) : name_the_silent();
        });
  }

  void name_the_silent() {
    const auto is_enough = [](const Testimonies& all) { return all.front().has_majority(); };
    step_ = hear_slots(context_.peers, view_, Asking::kHarmlessly, is_enough, [=, this](auto& all) {
      if (!is_enough(all) && all.front().silent.any()) return await(all.front());
      after_a_pause([this] { look_for_the_end(view_); });
    });
  }

  // No vote is ended until the harmless hearing has shown that the recovery can be finished.
  void hear(Asking asking) {
    const auto is_enough = [](const Testimonies& all) {
      return rule_on_recovery(all).kind != Kind::kAwait;
    };
    if (asking == Asking::kToEndVotes) {
      on_timeout_ = {ErrorCode::kInDoubt, "no answer in time; it may yet be recovered: try again"};
    }
    step_ = hear_slots(context_.peers, view_, asking, is_enough, [=, this](const Testimonies& all) {
      const Ruling ruling = rule_on_recovery(all);
      if (ruling.kind == Kind::kAwait) return await(all[ruling.extent]);
      if (ruling.kind == Kind::kFollow) return follow(roll_at(all, ruling));
      if (asking == Asking::kHarmlessly) return hear(Asking::kToEndVotes);
      check(are_fenced(all), "no handle can use the extents that a recovery leaves behind");
      ruling.kind == Kind::kDelete ? finish_deletion() : open_new_extent(roll_at(all, ruling));
    });
  }

  // A recovery often follows an outage, and some node may be just starting. Or it follows a forget,
  // of which the gateway had yet to hear.
  void await(const Testimony& testimony) {
    const auto on_read = [this, testimony](Result<wire::SessionView> now) {
      if (!now) return end(now.error());
      if (context_.runtime.clock.now() >= give_up_at_ && !shows_more_departures(*now, view_)) {
        return end(awaited_error(view_, testimony));
      }
      after_a_pause([this, view = *std::move(now)] { look_for_the_end(view); });
    };
    step_ = context_.catalog_client.reload(manifest(), Freshness::kLinearizable, on_read);
  }

  wire::Roll roll_at(const Testimonies& all, const Ruling& ruling) {
    return roll_of_recovery(manifest(), all, ruling, context_.runtime.random);
  }

  void follow(const wire::Roll& roll) {
    on_timeout_ = {ErrorCode::kInDoubt, "no answer in time; it may yet be recovered: try again"};
    const auto on_sealed = [this](Result<wire::SessionView> now) {
      if (!now) return end(now.error());
      const bool was_recovered = now->manifest().recoveries() != manifest().recoveries();
      was_recovered ? take_over(*now) : look_for_the_end(*std::move(now));
    };
    step_ = context_.catalog_client.seal(manifest(), roll, on_sealed, /*recovers=*/true);
  }

  // The owner may be writing in the successor, where the manifest alone would not stop it.
  void take_over(const wire::SessionView& view) {
    const log_end::Claim action{context_.runtime.random.id<HandleId>()};
    step_ = find_log_end(context_, view, action, [this, view](const Result<LogEnd>& found) {
      if (found) return conclude(*found);
      found.is_loss() ? look_for_the_end(view) : end(found.error());
    });
  }

  void finish_deletion() {
    const ExtentId open{open_extent(manifest()).id()};
    step_ = context_.catalog_client.erase(manifest(), open, [this](Result<wire::SessionView> left) {
      left ? look_for_the_end(*std::move(left)) : end(left.error());
    });
  }

  void open_new_extent(const wire::Roll& roll) {
    wire::Request request = prepare_for_recovery(manifest(), roll);
    step_ = context_.catalog_client.ask(std::move(request), [this, roll](const wire::Reply& reply) {
      if (reply.has_view()) return look_for_the_end(reply.view());
      const Error error = reply.making_room() ? no_room_yet() : error_of(reply);
      // After an outage, the gateway may not have counted all racks again.
      if (error.code != ErrorCode::kUnavailable || context_.runtime.clock.now() >= give_up_at_) {
        return end(error);
      }
      after_a_pause([this, roll] { open_new_extent(roll); });
    });
  }

  void conclude(const LogEnd& found) {
    const wire::Manifest& now = found.view.manifest();
    const bool was_lost = now.recoveries() != recoveries_before_;
    end(Recovery{was_lost, found.mark.blocks(), was_lost && !now.recoveries_were_exact()});
  }

  void after_a_pause(std::function<void()> then) {
    step_ = context_.runtime.clock.after(10 * kCreateRetryDelay, std::move(then));
  }

  const Time give_up_at_;  // On nodes and racks that are missing.
  uint32_t recoveries_before_ = 0;
  wire::SessionView view_;
};

}  // namespace

Pending recover_session(Context& context, const std::string& name, Duration timeout,
                        Callback<Recovery> done) {
  return std::make_unique<Recover>(context, name, timeout, std::move(done));
}

}  // namespace shardkeep
