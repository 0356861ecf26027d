#include "core/session/draft.h"

#include "core/paxos/ttl.h"
#include "core/session/log/log_end.h"
#include "core/session/sessions.h"
#include "core/session/tuning.h"

namespace shardkeep {
namespace {

wire::Request request_about(const wire::Manifest& draft) {
  wire::Request request;
  request.mutable_publish()->set_session(draft.name());
  request.mutable_publish()->set_session_id(draft.id());
  return request;
}

class KeepAlive : public Operation {
 public:
  KeepAlive(Context& context, const Log& log) : context_(context), log_(log) { wait(); }

 private:
  void wait() {
    const uint64_t ttl_ms = ttl_of(log_.manifest(), log_.mark()).ms();
    const uint64_t usual_ms = kDraftTouchPeriod / 1ms;
    const uint64_t ms = ttl_ms == 0 ? usual_ms : std::clamp<uint64_t>(ttl_ms / 3, 10, usual_ms);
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
  Pending timer_;
  Pending touch_;
};

class Publish : public Operation {
 public:
  // The touch makes the publication a use, so no expiry that is under way takes the session (R12).
  Publish(Context& context, const wire::SessionView& draft, bool replaces, Duration timeout,
          const std::function<void()>& on_sent, Callback<Ok> done)
      : context_(context),
        draft_(draft.manifest()),
        replaces_(replaces),
        timeout_(timeout),
        done_(std::move(done)) {
    step_ = find_log_end(context, draft, log_end::Touch{}, [this, on_sent](const auto& end) {
      if (end.is(ErrorCode::kNotFound)) return finish(done_, fenced_by(end.error()));
      if (!end) return finish(done_, end.error());
      on_sent();
      ask();
    });
  }

 private:
  void ask() {
    wire::Request request = request_about(draft_);
    request.mutable_publish()->set_replaces(replaces_);
    step_ = context_.catalog_client.ask(std::move(request), [this](const wire::Reply& reply) {
      if (reply.status() == wire::Reply::EXISTS) return give_up();
      if (!reply.has_view()) return finish(done_, error_of(reply));
      if (reply.view().manifest().id() == draft_.id()) return finish(done_, Ok{});
      succeed(reply.view());
    });
  }

  // Its heir may be a rival's draft, which is then replaced in its turn.
  void succeed(const wire::SessionView& holder) {
    const bool is_heir = holder.manifest().heir() == draft_.id();
    step_ = delete_session(context_, holder, timeout_, [this, is_heir](const Status& deleted) {
      deleted && !is_heir ? ask() : finish(done_, deleted);
    });
  }

  void give_up() {
    step_ = discard_draft(context_, draft_, [this](const Status&) {
      finish(done_, Error{ErrorCode::kExists,
                          "a session of that name exists, so the draft was discarded"});
    });
  }

  Context& context_;
  const wire::Manifest draft_;
  const bool replaces_;
  const Duration timeout_;
  Callback<Ok> done_;
  Pending step_;
};

}  // namespace

Pending keep_draft_alive(Context& context, const Log& log) {
  return std::make_unique<KeepAlive>(context, log);
}

Pending publish_draft(Context& context, const wire::SessionView& draft, bool replaces,
                      Duration timeout, std::function<void()> on_sent, Callback<Ok> done) {
  return std::make_unique<Publish>(context, draft, replaces, timeout, std::move(on_sent),
                                   std::move(done));
}

Pending discard_draft(Context& context, const wire::Manifest& draft, Callback<Ok> done) {
  wire::Request request = request_about(draft);
  request.mutable_publish()->set_discards(true);
  return context.catalog_client.ask(std::move(request), [done](const wire::Reply& reply) {
    if (reply.status() == wire::Reply::NOT_FOUND) return done(Ok{});
    if (!reply.has_view()) return done(error_of(reply));
    done(Error{ErrorCode::kInvalid, "the draft has been published: delete the session instead"});
  });
}

}  // namespace shardkeep
