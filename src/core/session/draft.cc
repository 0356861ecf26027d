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

bool are_most_slots_down(const wire::SessionView& view) {
  const wire::Extent& open = open_extent(view.manifest());
  const auto is_up = [&](const wire::Slot& slot) {
    return may_be_alive(view, NodeId{slot.holder().node()});
  };
  return std::ranges::count_if(open.slots(), is_up) < majority_of(open);
}

class Publish : public Operation {
 public:
  // The check is a use, so no expiry that is under way takes the session (R12).
  Publish(Context& context, const wire::SessionView& draft, bool replaces, Duration timeout,
          std::function<void()> on_sent, Callback<Ok> done)
      : context_(context),
        draft_(draft.manifest()),
        timeout_(timeout),
        on_sent_(std::move(on_sent)),
        done_(std::move(done)) {
    step_ = check_wholeness(context, draft, [this, replaces](const auto& whole) {
      if (whole.is(ErrorCode::kNotFound)) return finish(done_, fenced_by(whole.error()));
      if (whole.is(ErrorCode::kLost)) return give_up(incomplete(whole.error()));
      if (whole.is_loss()) return finish(done_, incomplete(whole.error()));
      if (!whole) return finish(done_, whole.error());
      if (whole->manifest().recoveries() != draft_.recoveries())
        return finish(done_, recovered_error());
      replaces ? find_target(Freshness::kWritable) : ask(publication_of(draft_));
    });
  }

 private:
  static Error incomplete(Error loss) {
    loss.message = "the draft cannot be published: " + loss.message;
    return loss;
  }

  // A warning holds up resumes until etcd takes a write, so the first read proves that it does.
  void find_target(Freshness freshness = Freshness::kLinearizable) {
    const std::string name(public_name(draft_.name()));
    step_ = context_.catalog_client.lookup(name, freshness, [this](const auto& holder) {
      if (holder.is(ErrorCode::kNotFound)) return ask(replacement_of({}, draft_));
      holder ? replace(*holder) : finish(done_, holder.error());
    });
  }

  // An heir may be a rival's draft, which is then replaced in its turn.
  void replace(const wire::SessionView& holder) {
    if (holder.manifest().id() == draft_.id()) return finish(done_, Ok{});
    on_sent_();
    if (holder.manifest().heir() == 0) return warn(holder);
    const bool is_heir = holder.manifest().heir() == draft_.id();
    step_ = delete_session(context_, holder, timeout_, [this, is_heir](const Status& deleted) {
      deleted && !is_heir ? find_target() : finish(done_, deleted);
    });
  }

  // The verdict on silent slots takes seconds, so the gateway's word for it is tried first.
  void warn(const wire::SessionView& holder) {
    if (are_most_slots_down(holder) && !std::exchange(has_presumed_silence_, true)) {
      return ask_to_replace(holder.manifest(), /*is_silent=*/true);
    }
    const log_end::Warn action{.draft = draft_.id(), .settled = settled_rival_};
    step_ = find_log_end(context_, holder, action, [this, holder](const Result<LogEnd>& end) {
      if (end.is(ErrorCode::kNotFound)) return find_target();
      if (!end && !end.is_loss()) return finish(done_, end.error());
      if (end && end->mark.replacer() != draft_.id()) return settle_rival(*end);
      ask_to_replace((end ? end->view : holder).manifest(), end.is(ErrorCode::kLostForNow));
    });
  }

  void ask_to_replace(const wire::Manifest& target, bool is_silent) {
    wire::Request request = replacement_of(target, draft_);
    request.mutable_publish()->mutable_target()->set_is_silent(is_silent);
    ask(std::move(request));
  }

  void settle_rival(const LogEnd& end) {
    step_ = settle_replacement(context_, end.view.manifest(), end.mark.replacer(),
                               [this](const Result<uint64_t>& settled) {
                                 if (!settled) return finish(done_, settled.error());
                                 settled_rival_ = *settled;
                                 find_target();
                               });
  }

  void ask(wire::Request request) {
    on_sent_();
    step_ = context_.catalog_client.ask(std::move(request), [this](const wire::Reply& reply) {
      if (reply.status() == wire::Reply::CONFLICT) return find_target();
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
  uint64_t settled_rival_ = 0;
  bool has_presumed_silence_ = false;
  Pending step_;
};

}  // namespace

Pending keep_draft_alive(Context& context, const Log& log, uint64_t coming_ttl_ms) {
  return std::make_unique<KeepAlive>(context, log, coming_ttl_ms);
}

Pending publish_draft(Context& context, const wire::SessionView& draft, bool replaces,
                      Duration timeout, std::function<void()> on_sent, Callback<Ok> done) {
  return std::make_unique<Publish>(context, draft, replaces, timeout, std::move(on_sent),
                                   std::move(done));
}

}  // namespace shardkeep
