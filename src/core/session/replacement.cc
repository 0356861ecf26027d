#include "core/session/replacement.h"

#include "core/session/read/wholeness.h"
#include "core/session/sessions.h"
#include "core/session/tuning.h"
#include "wire/draft.h"

namespace shardkeep {
namespace {

// The caller has not asked for this deletion, so nothing of its own is in doubt if it fails.
Pending finish_replacement(Context& context, const wire::SessionView& replaced, Callback<Ok> done) {
  context.runtime.counters.add("drafts.replacements_met");
  return delete_session(context, replaced, kReplacementPatience, [done](const Status& deleted) {
    if (deleted) return done(deleted);
    done(Error{deleted.is(ErrorCode::kInDoubt) ? ErrorCode::kLostForNow : deleted.error().code,
               "the session is being replaced, and the old one cannot be deleted yet: " +
                   deleted.error().message});
  });
}

class LookUp : public Operation {
 public:
  LookUp(Context& context, std::string name, Freshness freshness, Callback<wire::SessionView> done)
      : context_(context), name_(std::move(name)), done_(std::move(done)) {
    look(freshness);
  }

 private:
  void look(Freshness freshness) {
    step_ =
        context_.catalog_client.lookup(name_, freshness, [this](Result<wire::SessionView> view) {
          if (!view || view->manifest().heir() == 0) return finish(done_, std::move(view));
          step_ = finish_replacement(context_, *view, [this](const Status& finished) {
            finished ? look(Freshness::kLinearizable) : finish(done_, finished.error());
          });
        });
  }

  Context& context_;
  const std::string name_;
  Callback<wire::SessionView> done_;
  Pending step_;
};

class Discard : public Operation {
 public:
  Discard(Context& context, const wire::Manifest& draft, Callback<Ok> done,
          std::function<void()> on_published)
      : context_(context), publication_(publication_of(draft)), done_(std::move(done)) {
    wire::Request request = publication_;
    request.mutable_publish()->set_discards(true);
    step_ = context.catalog_client.ask(
        std::move(request),
        [this, on_published = std::move(on_published)](const wire::Reply& reply) {
          if (reply.status() == wire::Reply::NOT_FOUND) return finish(done_, Ok{});
          if (!reply.has_view()) return finish(done_, error_of(reply));
          on_published();
          see_it_named();
        });
  }

 private:
  // For a draft that is published, the request only tells who has the name.
  void see_it_named() {
    step_ = context_.catalog_client.ask(publication_, [this](const wire::Reply& reply) {
      if (reply.status() == wire::Reply::NOT_FOUND) return refuse();
      if (!reply.has_view()) return finish(done_, error_of(reply));
      if (reply.view().manifest().id() == publication_.publish().session_id()) return refuse();
      step_ = finish_replacement(context_, reply.view(), [this](const Status& finished) {
        finished ? refuse() : finish(done_, finished);
      });
    });
  }

  void refuse() { finish(done_, published_error()); }

  Context& context_;
  const wire::Request publication_;
  Callback<Ok> done_;
  Pending step_;
};

class SettleReplacement : public Operation {
 public:
  SettleReplacement(Context& context, wire::Manifest session, uint64_t draft_id,
                    Callback<uint64_t> done)
      : context_(context), session_(std::move(session)), done_(std::move(done)) {
    context.runtime.counters.add("drafts.warnings_met");
    draft_.set_name(draft_name(public_name(session_.name()), draft_id));
    draft_.set_id(draft_id);
    step_ = context.catalog_client.reload(
        draft_, Freshness::kLinearizable, [this](const Result<wire::SessionView>& draft) {
          if (!draft) return end(draft.error());
          draft->manifest().stage() == wire::Manifest::DRAFT ? check_draft(*draft) : discard();
        });
  }

 private:
  // A recovery may have cut the draft short.
  void check_draft(const wire::SessionView& draft) {
    step_ = check_wholeness(context_, draft, [this](const Result<wire::SessionView>& whole) {
      if (!whole && !whole.is_loss() && !whole.is(ErrorCode::kFenced)) return end(whole.error());
      whole && whole->manifest().recoveries() == 0 ? publish() : discard();
    });
  }

  void publish() {
    step_ = context_.catalog_client.ask(
        replacement_of(session_, draft_), [this](const wire::Reply& reply) {
          if (reply.has_view() || reply.status() == wire::Reply::CONFLICT) {
            return finish(done_, uint64_t{0});
          }
          reply.status() == wire::Reply::EXISTS ? discard() : end(error_of(reply));
        });
  }

  void discard() {
    step_ = discard_draft(context_, draft_, [this](const Status& gone) {
      gone || gone.is(ErrorCode::kInvalid) ? finish(done_, draft_.id()) : end(gone.error());
    });
  }

  void end(const Error& error) {
    error.code == ErrorCode::kNotFound ? finish(done_, draft_.id()) : finish(done_, error);
  }

  Context& context_;
  const wire::Manifest session_;
  wire::Manifest draft_;  // Only its name and its id.
  Callback<uint64_t> done_;
  Pending step_;
};

class Withdraw : public Operation {
 public:
  Withdraw(Context& context, const wire::Manifest& draft, Duration patience,
           std::function<void()> done)
      : done_(std::move(done)),
        deadline_(context.runtime.clock.after(patience, [this] { end(); })) {
    const auto on_holder = [this, &context,
                            id = draft.id()](const Result<wire::SessionView>& holder) {
      if (!holder || holder->manifest().heir() != 0) return end();
      step_ = find_log_end(context, *holder, log_end::Warn{.settled = id},
                           [this](const auto&) { end(); });
    };
    step_ = context.catalog_client.lookup(std::string(public_name(draft.name())),
                                          Freshness::kLinearizable, on_holder);
  }

 private:
  void end() {
    step_ = nullptr;
    deadline_ = nullptr;
    finish(done_);
  }

  std::function<void()> done_;
  Pending deadline_;
  Pending step_;
};

}  // namespace

Pending withdraw_warning(Context& context, const wire::Manifest& draft, Duration patience,
                         std::function<void()> done) {
  return std::make_unique<Withdraw>(context, draft, patience, std::move(done));
}

Pending look_up_past_replacements(Context& context, const std::string& name, Freshness freshness,
                                  Callback<wire::SessionView> done) {
  return std::make_unique<LookUp>(context, name, freshness, std::move(done));
}

Pending settle_replacement(Context& context, const wire::Manifest& session, uint64_t draft_id,
                           Callback<uint64_t> done) {
  return std::make_unique<SettleReplacement>(context, session, draft_id, std::move(done));
}

wire::Request publication_of(const wire::Manifest& draft) {
  wire::Request request;
  request.mutable_publish()->set_session(draft.name());
  request.mutable_publish()->set_session_id(draft.id());
  return request;
}

wire::Request replacement_of(const wire::Manifest& session, const wire::Manifest& draft) {
  wire::Request request = publication_of(draft);
  request.mutable_publish()->set_replaces(true);
  request.mutable_publish()->mutable_target()->set_session_id(session.id());
  request.mutable_publish()->mutable_target()->set_recoveries(session.recoveries());
  return request;
}

Pending discard_draft(Context& context, const wire::Manifest& draft, Callback<Ok> done,
                      std::function<void()> on_published) {
  return std::make_unique<Discard>(context, draft, std::move(done), std::move(on_published));
}

Error published_error() {
  return {ErrorCode::kInvalid, "the draft has been published: delete the session instead"};
}

}  // namespace shardkeep
