#include "core/session/replacement.h"

#include "core/session/sessions.h"
#include "core/session/tuning.h"
#include "wire/draft.h"

namespace shardkeep {
namespace {

class SettleReplacement : public Operation {
 public:
  SettleReplacement(Context& context, wire::Manifest session, WithoutEtcd without_etcd,
                    Callback<Ok> done)
      : context_(context),
        session_(std::move(session)),
        without_etcd_(without_etcd),
        done_(std::move(done)) {
    context.runtime.counters.add("drafts.replacements_met");
    look();
  }

 private:
  // A session that is closed leaves the name useless until etcd has removed it.
  void look() {
    await_etcd();
    step_ =
        context_.catalog_client.reload(session_, Freshness::kWritable, [this](const auto& view) {
          patience_ = nullptr;
          if (!view) return end(view.is(ErrorCode::kNotFound) ? Status(Ok{}) : view.error());
          session_ = view->manifest();
          session_.heir() == 0 ? end(Ok{}) : close(*view);
        });
  }

  // The caller has not asked for this deletion, so nothing of its own is in doubt if it fails.
  void close(const wire::SessionView& view) {
    const auto on_lapsed = [this](uint64_t) {
      step_ = context_.runtime.clock.after(kLapseWaitsForThePublisher, [this] { withdraw(); });
    };
    step_ = delete_for_anothers_draft(context_, view, on_lapsed, [this](const Status& deleted) {
      if (deleted) return end(deleted);
      end(Error{deleted.is(ErrorCode::kInDoubt) ? ErrorCode::kLostForNow : deleted.error().code,
                "the session is being replaced, and the old one cannot be deleted yet: " +
                    deleted.error().message});
    });
  }

  void withdraw() {
    context_.runtime.counters.add("drafts.lapses_met");
    await_etcd();
    step_ = context_.catalog_client.ask(lapse_in(session_), [this](const wire::Reply& reply) {
      const bool is_done = reply.has_view() || reply.status() == wire::Reply::NOT_FOUND;
      end(is_done ? Status(Ok{}) : error_of(reply));
    });
  }

  void await_etcd() {
    if (without_etcd_ == WithoutEtcd::kWaits) return;
    patience_ = context_.runtime.clock.after(kOpeningWaitsForEtcd, [this] {
      end(Error{ErrorCode::kUnavailable, "etcd takes no writes"});
    });
  }

  void end(Status outcome) {
    step_ = nullptr;
    patience_ = nullptr;
    finish(done_, std::move(outcome));
  }

  Context& context_;
  wire::Manifest session_;
  const WithoutEtcd without_etcd_;
  Callback<Ok> done_;
  Pending patience_;
  Pending step_;
};

class LookUp : public Operation {
 public:
  LookUp(Context& context, std::string name, Freshness freshness, WithoutEtcd without_etcd,
         Callback<wire::SessionView> done)
      : context_(context),
        name_(std::move(name)),
        without_etcd_(without_etcd),
        done_(std::move(done)) {
    look(freshness);
  }

 private:
  void look(Freshness freshness) {
    step_ =
        context_.catalog_client.lookup(name_, freshness, [this](Result<wire::SessionView> view) {
          if (!view || view->manifest().heir() == 0) return finish(done_, std::move(view));
          settle(*view);
        });
  }

  void settle(const wire::SessionView& view) {
    // No resume can cancel the heir that 0.3.0 has named, since it is of any tenure.
    const WithoutEtcd without_etcd =
        view.manifest().has_heir_of_tenure() ? without_etcd_ : WithoutEtcd::kWaits;
    const auto on_outcome = [this, view, without_etcd](const Status& settled) {
      if (settled) return look(Freshness::kLinearizable);
      if (without_etcd == WithoutEtcd::kGoesOn && settled.is(ErrorCode::kUnavailable))
        return finish(done_, view);
      finish(done_, settled.error());
    };
    step_ = settle_replacement(context_, view.manifest(), on_outcome, without_etcd);
  }

  Context& context_;
  const std::string name_;
  const WithoutEtcd without_etcd_;
  Callback<wire::SessionView> done_;
  Pending step_;
};

class Discard : public Operation {
 public:
  Discard(Context& context, const wire::Manifest& draft, Callback<Ok> done,
          std::function<void()> on_published)
      : context_(context),
        request_(publication_of(draft)),
        on_published_(std::move(on_published)),
        done_(std::move(done)) {
    request_.mutable_publish()->set_discards(true);
    ask();
  }

 private:
  void ask() {
    step_ = context_.catalog_client.ask(request_, [this](const wire::Reply& reply) {
      if (reply.status() == wire::Reply::NOT_FOUND) return finish(done_, Ok{});
      if (!reply.has_view()) return finish(done_, error_of(reply));
      if (reply.view().revision() == was_no_heir_at_) return refuse();
      on_published_();
      see_it_named(reply.view().revision());
    });
  }

  // An heir either gets the name, or becomes a draft again.
  void see_it_named(int64_t revision) {
    const auto on_holder = [this, revision](const Result<wire::SessionView>& holder) {
      const uint64_t id = request_.publish().session_id();
      if (!holder && !holder.is(ErrorCode::kNotFound)) return finish(done_, holder.error());
      if (holder && holder->manifest().id() == id) return refuse();
      if (!holder || holder->manifest().heir() != id) {
        was_no_heir_at_ = revision;
        return ask();
      }
      step_ = settle_replacement(context_, holder->manifest(), [this](const Status& settled) {
        settled ? ask() : finish(done_, settled);
      });
    };
    step_ = context_.catalog_client.lookup(std::string(public_name(request_.publish().session())),
                                           Freshness::kLogged, on_holder);
  }

  void refuse() { finish(done_, published_error()); }

  Context& context_;
  wire::Request request_;
  const std::function<void()> on_published_;
  Callback<Ok> done_;
  int64_t was_no_heir_at_ = 0;  // A revision of the draft's manifest.
  Pending step_;
};

}  // namespace

Pending look_up_past_replacements(Context& context, const std::string& name, Freshness freshness,
                                  Callback<wire::SessionView> done, WithoutEtcd without_etcd) {
  return std::make_unique<LookUp>(context, name, freshness, without_etcd, std::move(done));
}

Pending settle_replacement(Context& context, const wire::Manifest& session, Callback<Ok> done,
                           WithoutEtcd without_etcd) {
  return std::make_unique<SettleReplacement>(context, session, without_etcd, std::move(done));
}

wire::Request publication_of(const wire::Manifest& draft) {
  wire::Request request;
  request.mutable_publish()->set_session(draft.name());
  request.mutable_publish()->set_session_id(draft.id());
  return request;
}

wire::Request lapse_in(const wire::Manifest& session) {
  wire::Request request;
  wire::Publish& publish = *request.mutable_publish();
  publish.set_session(draft_name(public_name(session.name()), session.heir()));
  publish.set_session_id(session.heir());
  publish.mutable_lapse()->set_ended_tenure(session.heir_of_tenure());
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
