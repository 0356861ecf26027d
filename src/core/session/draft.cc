#include "core/session/draft.h"

#include "core/paxos/ttl.h"
#include "core/session/log/log_end.h"
#include "core/session/read/wholeness.h"
#include "core/session/replacement.h"
#include "core/session/sessions.h"
#include "core/session/tuning.h"
#include "wire/draft.h"

namespace shardkeep {
namespace {

class KeepAlive : public Operation {
 public:
  KeepAlive(Context& context, const Log& log, uint64_t coming_ttl_ms)
      : context_(context), log_(log), coming_ttl_ms_(coming_ttl_ms) {
    if (coming_ttl_ms != 0) touch();
    wait();
  }

 private:
  void wait() {
    uint64_t ms = kDraftTouchPeriod / 1ms;
    for (const uint64_t ttl_ms : {ttl_of(log_.manifest(), log_.mark()).ms(), coming_ttl_ms_}) {
      if (ttl_ms != 0) ms = std::clamp<uint64_t>(ttl_ms / 3, 10, ms);
    }
    timer_ = context_.runtime.clock.after(std::chrono::milliseconds(ms), [this] {
      if (!touch_) touch();
      wait();
    });
  }

  void touch() {
    touch_ = find_log_end(context_, log_.view(), log_end::Touch{}, [this](const auto& end) {
      const Pending finished = std::move(touch_);
      if (end.is(ErrorCode::kNotFound) || end.is(ErrorCode::kDenied)) timer_ = nullptr;
    });
  }

  Context& context_;
  const Log& log_;
  const uint64_t coming_ttl_ms_;
  Pending timer_;
  Pending touch_;
};

class Publish : public Operation {
 public:
  // The check is a use, so no expiry that is under way takes the session (R12).
  Publish(Context& context, const wire::SessionView& draft, bool replaces, Duration timeout,
          std::function<void()> on_progress, std::function<void()> on_sent, Callback<Ok> done)
      : context_(context),
        draft_(draft.manifest()),
        timeout_(timeout),
        on_sent_(std::move(on_sent)),
        done_(std::move(done)) {
    const auto on_checked = [this, replaces](const auto& whole) {
      if (whole.is(ErrorCode::kNotFound)) return finish(done_, fenced_by(whole.error()));
      if (whole.is(ErrorCode::kLost)) return give_up(incomplete(whole.error()));
      if (whole.is_loss()) return finish(done_, incomplete(whole.error()));
      if (!whole) return finish(done_, whole.error());
      if (whole->manifest().recoveries() != draft_.recoveries())
        return finish(done_, recovered_error());
      replaces ? find_target() : ask(publication_of(draft_));
    };
    step_ = check_wholeness(context, draft, std::move(on_progress), on_checked);
  }

 private:
  static Error incomplete(Error loss) {
    loss.message = "the draft cannot be published: " + loss.message;
    return loss;
  }

  void find_target() {
    const std::string name(public_name(draft_.name()));
    step_ =
        context_.catalog_client.lookup(name, Freshness::kLinearizable, [this](const auto& holder) {
          if (holder.is(ErrorCode::kNotFound)) return ask_to_replace({}, 0);
          holder ? replace(*holder) : finish(done_, holder.error());
        });
  }

  // An heir may be a rival's draft, which is then replaced in its turn.
  void replace(const wire::SessionView& holder) {
    if (holder.manifest().id() == draft_.id()) return finish(done_, Ok{});
    on_sent_();
    if (holder.manifest().heir() == 0) return read_the_tenure(holder);
    if (holder.manifest().heir() == draft_.id()) return inherit(holder);
    const auto on_settled = [this](const Status& settled) {
      settled ? find_target() : finish(done_, settled);
    };
    step_ = settle_replacement(context_, holder.manifest(), on_settled, {.awaits_the_heir = false});
  }

  // A tenure that is too old only makes the replacement lapse, so the latest that is known will do.
  void read_the_tenure(const wire::SessionView& holder) {
    const auto go_on = [this, holder](const Result<LogEnd>& end) {
      const Pending finished = std::move(patience_);
      if (end.is(ErrorCode::kNotFound)) return find_target();
      if (end) return ask_to_replace(end->view.manifest(), tenure_of(end->mark));
      ask_to_replace(holder.manifest(), tenure_of(open_extent(holder.manifest()).mark()));
    };
    step_ = find_log_end(context_, holder, log_end::Salvage{}, go_on);
    patience_ = context_.runtime.clock.after(timeout_ / 2, [go_on] {
      go_on(Error{ErrorCode::kUnavailable, "its slots are silent"});
    });
  }

  // An empty manifest stands for a free name.
  void ask_to_replace(const wire::Manifest& session, uint64_t tenure) {
    wire::Request request = publication_of(draft_);
    request.mutable_publish()->set_replaces(true);
    wire::Publish::Target& target = *request.mutable_publish()->mutable_target();
    target.set_session_id(session.id());
    target.set_recoveries(session.recoveries());
    target.set_tenure(tenure);
    ask(std::move(request));
  }

  // A resume that has come first has met this call, and so may be undone.
  void inherit(const wire::SessionView& holder) {
    const auto renew = [this, lapse = lapse_in(holder.manifest())](const Spared& spared) {
      wire::Request request;
      *request.mutable_publish() = lapse;
      request.mutable_publish()->mutable_lapse()->set_renewed_for(spared.tenure);
      step_ = context_.catalog_client.ask(std::move(request), [this](const wire::Reply& reply) {
        if (reply.status() == wire::Reply::NOT_FOUND) return find_target();
        reply.has_view() ? replace(reply.view()) : finish(done_, error_of(reply));
      });
    };
    const ForTheHeir how{.is_publisher = true, .on_spared = renew};
    step_ = delete_for_the_heir(context_, holder, how, [this](const Status& deleted) {
      is_its_target_gone_ = deleted.ok();
      deleted ? find_target() : finish(done_, deleted);
    });
  }

  void ask(wire::Request request) {
    on_sent_();
    step_ = context_.catalog_client.ask(std::move(request), [this](const wire::Reply& reply) {
      if (reply.status() == wire::Reply::CONFLICT) return find_target();
      // It has been replaced or deleted in its turn.
      if (reply.status() == wire::Reply::NOT_FOUND && is_its_target_gone_)
        return finish(done_, Ok{});
      if (reply.status() == wire::Reply::EXISTS) {
        return give_up({ErrorCode::kExists, "a session of that name exists"});
      }
      reply.has_view() ? replace(reply.view()) : finish(done_, error_of(reply));
    });
  }

  // An earlier call that ended in doubt may have published it.
  void give_up(Error why) {
    why.message += ", so the draft was discarded";
    step_ = discard_draft(
        context_, draft_,
        [this, why](const Status& gone) {
          if (gone || why.code == ErrorCode::kExists) return finish(done_, why);
          finish(done_, gone.is(ErrorCode::kInvalid) ? Status(Ok{}) : gone);
        },
        on_sent_);
  }

  Context& context_;
  const wire::Manifest draft_;
  const Duration timeout_;
  const std::function<void()> on_sent_;
  Callback<Ok> done_;
  bool is_its_target_gone_ = false;
  Pending patience_;
  Pending step_;
};

class DiscardUnoffered : public Operation {
 public:
  DiscardUnoffered(Context& context, const Log& log, Callback<Ok> done)
      : context_(context), draft_(log.manifest()), done_(std::move(done)) {
    // Another handle may have resumed the draft by its hidden name, and published it.
    const log_end::DeleteIfUnused action{.mark = log.mark()};
    step_ = find_log_end(context, log.view(), action, [this](const Result<LogEnd>& left) {
      if (!left.is(ErrorCode::kNotFound)) return ask_etcd();
      patience_ = nullptr;
      finish(done_, Ok{});
    });
    patience_ = context.runtime.clock.after(kDiscardWaitsForNodes, [this] { ask_etcd(); });
  }

 private:
  void ask_etcd() {
    const Pending finished = std::move(patience_);
    step_ = discard_draft(context_, draft_, [this](const Status& gone) { finish(done_, gone); });
  }

  Context& context_;
  const wire::Manifest draft_;
  Callback<Ok> done_;
  Pending patience_;
  Pending step_;
};

}  // namespace

Pending discard_unoffered_draft(Context& context, const Log& log, Callback<Ok> done) {
  return std::make_unique<DiscardUnoffered>(context, log, std::move(done));
}

Pending keep_draft_alive(Context& context, const Log& log, uint64_t coming_ttl_ms) {
  return std::make_unique<KeepAlive>(context, log, coming_ttl_ms);
}

Pending publish_draft(Context& context, const wire::SessionView& draft, bool replaces,
                      Duration timeout, std::function<void()> on_progress,
                      std::function<void()> on_sent, Callback<Ok> done) {
  return std::make_unique<Publish>(context, draft, replaces, timeout, std::move(on_progress),
                                   std::move(on_sent), std::move(done));
}

}  // namespace shardkeep
