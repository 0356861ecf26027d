#include "core/session/replacement.h"

#include "core/paxos/rounds.h"
#include "core/session/log/log_end.h"
#include "core/session/tuning.h"
#include "wire/draft.h"

namespace shardkeep {
namespace {

std::string name_of_the_heir(const wire::Manifest& session) {
  return draft_name(public_name(session.name()), session.heir());
}

// The caller has not asked for this deletion, so nothing of its own is in doubt if it fails.
Error not_replaced_yet(const Error& why) {
  return {why.code == ErrorCode::kInDoubt ? ErrorCode::kLostForNow : why.code,
          "the session is being replaced, and the old one cannot be deleted yet: " + why.message};
}

// Deletes a session for another's draft, which may have waited for long. That is touched first, so
// its time to live runs from here, and no session is deleted for one that is gone or lost. Then
// `on_unfit` runs in place of `done`, and must end the operation.
class GiveWayToTheHeir : public Operation {
 public:
  GiveWayToTheHeir(Context& context, wire::SessionView view, ForTheHeir how,
                   std::function<void()> on_unfit, Callback<Ok> done)
      : context_(context),
        view_(std::move(view)),
        how_(std::move(how)),
        on_unfit_(std::move(on_unfit)),
        done_(std::move(done)) {
    // After a rollback of etcd, the heir has yet to be recovered too.
    awaits_recovery(view_.manifest()) ? close() : find_the_heir();
  }

 private:
  void find_the_heir() {
    const auto on_heir = [this](const Result<wire::SessionView>& heir) {
      heir ? touch(*heir) : fail(heir.error());
    };
    step_ = context_.catalog_client.lookup(name_of_the_heir(view_.manifest()),
                                           Freshness::kMaybeStale, on_heir);
  }

  // The touches of an heir of 0.3.0 must go on showing whether its owner lives.
  void touch(const wire::SessionView& heir) {
    log_end::Action action = log_end::Touch{};
    if (!view_.manifest().has_heir_of_tenure()) action = log_end::Observe{};
    step_ = find_log_end(context_, heir, action,
                         [this](const Result<LogEnd>& end) { end ? close() : fail(end.error()); });
  }

  void fail(const Error& why) {
    const bool is_final = why.code == ErrorCode::kNotFound || why.code == ErrorCode::kLost;
    is_final ? finish(on_unfit_) : finish(done_, not_replaced_yet(why));
  }

  void close() {
    step_ = delete_for_the_heir(context_, view_, how_, [this](const Status& gone) {
      finish(done_, gone ? gone : not_replaced_yet(gone.error()));
    });
  }

  Context& context_;
  const wire::SessionView view_;
  const ForTheHeir how_;
  std::function<void()> on_unfit_;
  Callback<Ok> done_;
  Pending step_;
};

class SettleReplacement : public Operation {
 public:
  SettleReplacement(Context& context, wire::Manifest session, Duration owner_is_gone_after,
                    Callback<Ok> done)
      : context_(context),
        session_(std::move(session)),
        owner_is_gone_after_(owner_is_gone_after),
        done_(std::move(done)) {
    context.runtime.counters.add("drafts.replacements_met");
    // While etcd takes no writes, the old owner is left to go on.
    step_ = context.catalog_client.reload(session_, Freshness::kWritable, [this](const auto& view) {
      if (!view) return end(view.is(ErrorCode::kNotFound) ? Status(Ok{}) : view.error());
      session_ = view->manifest();
      session_.heir() == 0 ? end(Ok{}) : close(*view);
    });
  }

 private:
  void close(const wire::SessionView& view) {
    const auto on_lapsed = [this](uint64_t) {
      step_ = context_.runtime.clock.after(kLapseWaitsForThePublisher, [this] {
        session_.has_heir_of_tenure() ? withdraw() : find_the_heir();
      });
    };
    step_ = std::make_unique<GiveWayToTheHeir>(
        context_, view, ForTheHeir{.on_lapsed = on_lapsed},
        std::bind_front(&SettleReplacement::on_unfit, this, view),
        [this](const Status& gone) { end(gone); });
  }

  // A replacement that is decided stands, and a look at the session's mark finishes it.
  void on_unfit(const wire::SessionView& view) {
    step_ = find_log_end(context_, view, log_end::Observe{}, [this](const Result<LogEnd>& left) {
      if (left || left.is(ErrorCode::kLost)) return withdraw();
      end(left.is(ErrorCode::kNotFound) ? Status(Ok{}) : not_replaced_yet(left.error()));
    });
  }

  void find_the_heir() {
    const std::string name = name_of_the_heir(session_);
    step_ =
        context_.catalog_client.lookup(name, Freshness::kLinearizable, [this](const auto& heir) {
          if (heir) return withdraw_if_abandoned(*heir);
          heir.is(ErrorCode::kNotFound) ? withdraw() : end(heir.error());
        });
  }

  void withdraw_if_abandoned(const wire::SessionView& heir) {
    slots_ = std::make_unique<Slots>(context_.peers, heir);
    step_ = peek_round(*slots_, [this](const Tally& tally) {
      if (std::cmp_greater_equal(tally.untouched_ms, owner_is_gone_after_ / 1ms)) return withdraw();
      end(Error{ErrorCode::kUnavailable, "the draft's owner may still replace the session"});
    });
  }

  void withdraw() {
    context_.runtime.counters.add("drafts.lapses_met");
    wire::Request request;
    *request.mutable_publish() = lapse_in(session_);
    step_ = context_.catalog_client.ask(std::move(request), [this](const wire::Reply& reply) {
      const bool is_done = reply.has_view() || reply.status() == wire::Reply::NOT_FOUND;
      end(is_done ? Status(Ok{}) : error_of(reply));
    });
  }

  void end(Status outcome) {
    step_ = nullptr;
    finish(done_, std::move(outcome));
  }

  Context& context_;
  wire::Manifest session_;
  const Duration owner_is_gone_after_;
  Callback<Ok> done_;
  std::unique_ptr<Slots> slots_;  // The heir's.
  Pending step_;
};

class LookUp : public Operation {
 public:
  LookUp(Context& context, std::string name, Freshness freshness, bool is_for_opening,
         Callback<wire::SessionView> done)
      : context_(context),
        name_(std::move(name)),
        is_for_opening_(is_for_opening),
        done_(std::move(done)) {
    look(freshness);
  }

 private:
  void look(Freshness freshness) {
    step_ = context_.catalog_client.lookup(name_, freshness, std::bind_front(&LookUp::take, this));
  }

  void take(Result<wire::SessionView> view) {
    without_the_link_ = nullptr;
    if (!view || view->manifest().heir() == 0) return end(std::move(view));
    if (is_for_opening_) return decide(*view);
    step_ = settle_replacement(context_, view->manifest(), [this](const Status& settled) {
      settled ? look(Freshness::kLinearizable) : end(settled.error());
    });
  }

  void decide(const wire::SessionView& view) {
    const ForTheHeir how{.on_lapsed = [this, view](uint64_t) { end(view); },
                         .on_decided = std::bind_front(&LookUp::await_the_link, this)};
    const auto on_unfit = [this, view] { end(view); };
    step_ = std::make_unique<GiveWayToTheHeir>(
        context_, view, how, on_unfit,
        [this](const Status& gone) { gone ? look(Freshness::kLinearizable) : end(gone.error()); });
  }

  void await_the_link(uint64_t heir) {
    const auto on_heir = [this](Result<wire::SessionView> view) {
      if (!view) return;
      context_.runtime.counters.add("drafts.heirs_followed");
      take(std::move(view));
    };
    without_the_link_ = context_.runtime.clock.after(kOpeningWaitsForEtcd, [=, this] {
      without_the_link_ =
          context_.catalog_client.lookup(draft_name(name_, heir), Freshness::kMaybeStale, on_heir);
    });
  }

  void end(Result<wire::SessionView> view) {
    step_ = nullptr;
    without_the_link_ = nullptr;
    finish(done_, std::move(view));
  }

  Context& context_;
  const std::string name_;
  const bool is_for_opening_;
  Callback<wire::SessionView> done_;
  Pending without_the_link_;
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
                                  Callback<wire::SessionView> done) {
  return std::make_unique<LookUp>(context, name, freshness, /*is_for_opening=*/false,
                                  std::move(done));
}

Pending look_up_for_opening(Context& context, const std::string& name, Freshness freshness,
                            Callback<wire::SessionView> done) {
  return std::make_unique<LookUp>(context, name, freshness, /*is_for_opening=*/true,
                                  std::move(done));
}

Pending settle_replacement(Context& context, const wire::Manifest& session, Callback<Ok> done,
                           Duration owner_is_gone_after) {
  return std::make_unique<SettleReplacement>(context, session, owner_is_gone_after,
                                             std::move(done));
}

wire::Request publication_of(const wire::Manifest& draft) {
  wire::Request request;
  request.mutable_publish()->set_session(draft.name());
  request.mutable_publish()->set_session_id(draft.id());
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
