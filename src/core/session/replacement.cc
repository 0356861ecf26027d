#include "core/session/replacement.h"

#include "core/paxos/rounds.h"
#include "core/session/read/wholeness.h"
#include "core/session/tuning.h"
#include "wire/draft.h"

namespace shardkeep {
namespace {

using log_end::IfDue;

std::string name_of_the_heir(const wire::Manifest& session) {
  return draft_name(public_name(session.name()), session.heir());
}

// The caller has not asked for this deletion, so nothing of its own is in doubt if it fails.
Error not_replaced_yet(const Error& why) {
  return {why.code == ErrorCode::kInDoubt ? ErrorCode::kLostForNow : why.code,
          "the session is being replaced, and the old one cannot be deleted yet: " + why.message};
}

// Without a known end it is not intact. After a rollback of etcd, it may also be a remnant of a
// session that the heir has long replaced.
bool is_its_end_known(const wire::Manifest& session, const Spared& spared) {
  return spared.has_an_end || (awaits_recovery(session) && !session.was_cut_short());
}

// The heir may have waited for long, so it gets the check that its publisher gave it. Its time to
// live runs from then. Ends with kLost if it is gone, or will never be whole. To replace a session
// whose end is not known, it only needs an end itself.
class CheckTheHeir : public Operation {
 public:
  CheckTheHeir(Context& context, const wire::Manifest& session, const Spared& spared,
               const std::function<void()>& on_progress, Callback<Ok> done)
      : done_(std::move(done)) {
    const bool must_be_whole = is_its_end_known(session, spared);
    const auto on_heir = [=, this, &context](const Result<wire::SessionView>& heir) {
      const auto on_checked = [this](const auto& fit) { end(fit ? Status(Ok{}) : fit.error()); };
      if (!heir) return end(heir.error());
      if (must_be_whole && heir->manifest().was_cut_short())
        return end(Error{ErrorCode::kLost, "its heir was cut short"});
      step_ = must_be_whole ? check_wholeness(context, *heir, on_progress, on_checked)
                            : find_log_end(context, *heir, log_end::Touch{}, on_checked);
    };
    step_ =
        context.catalog_client.lookup(name_of_the_heir(session), Freshness::kMaybeStale, on_heir);
  }

 private:
  void end(const Status& fit) {
    finish(done_, fit.is(ErrorCode::kNotFound) ? Error{ErrorCode::kLost, "its heir is gone"} : fit);
  }

  Callback<Ok> done_;
  Pending step_;
};

class SettleReplacement : public Operation {
 public:
  SettleReplacement(Context& context, const wire::Manifest& session, Settling how,
                    Callback<Ok> done)
      : context_(context), how_(std::move(how)), done_(std::move(done)) {
    context.runtime.counters.add("drafts.replacements_met");
    // While etcd takes no writes, the old owner is left to go on.
    step_ = context.catalog_client.reload(session, Freshness::kWritable, [this](const auto& view) {
      if (!view) return end(view.is(ErrorCode::kNotFound) ? Status(Ok{}) : view.error());
      view_ = *view;
      if (manifest().heir() == 0) return end(Ok{});
      ask_the_mark(IfDue::kOnlyLook, [this](const Spared& spared) {
        spared.is_heir_due ? check_the_heir(spared) : decide(IfDue::kCancel);
      });
    });
  }

 private:
  const wire::Manifest& manifest() const { return view_.manifest(); }

  void ask_the_mark(IfDue if_due, std::function<void(Spared)> on_spared) {
    const ForTheHeir how{.if_due = if_due, .on_spared = std::move(on_spared)};
    step_ = delete_for_the_heir(context_, view_, how, [this](const Status& gone) {
      end(gone ? gone : not_replaced_yet(gone.error()));
    });
  }

  void check_the_heir(const Spared& spared) {
    const bool waits = how_.awaits_the_heir || !spared.has_an_end;
    const auto on_checked = [this, waits](const Status& whole) {
      if (whole) return decide(IfDue::kClose);
      const bool goes = waits ? whole.is(ErrorCode::kLost) : whole.is_loss();
      goes ? decide(IfDue::kCancel) : end(not_replaced_yet(whole.error()));
    };
    step_ =
        std::make_unique<CheckTheHeir>(context_, manifest(), spared, how_.on_progress, on_checked);
  }

  // An heir is withdrawn only once its tenure has ended, so nobody closes the mark for it later.
  void decide(IfDue if_due) {
    ask_the_mark(if_due, [this](const Spared&) {
      step_ = context_.runtime.clock.after(kLapseWaitsForThePublisher, [this] {
        manifest().has_heir_of_tenure() ? withdraw() : find_the_heir();
      });
    });
  }

  void find_the_heir() {
    const std::string name = name_of_the_heir(manifest());
    step_ =
        context_.catalog_client.lookup(name, Freshness::kLinearizable, [this](const auto& heir) {
          if (heir) return withdraw_if_abandoned(*heir);
          heir.is(ErrorCode::kNotFound) ? withdraw() : end(heir.error());
        });
  }

  void withdraw_if_abandoned(const wire::SessionView& heir) {
    slots_ = std::make_unique<Slots>(context_.peers, heir);
    step_ = peek_round(*slots_, [this](const Tally& tally) {
      if (std::cmp_greater_equal(tally.untouched_ms, how_.owner_is_gone_after / 1ms))
        return withdraw();
      end(Error{ErrorCode::kUnavailable, "the draft's owner may still replace the session"});
    });
  }

  void withdraw() {
    context_.runtime.counters.add("drafts.lapses_met");
    wire::Request request;
    *request.mutable_publish() = lapse_in(manifest());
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
  const Settling how_;
  Callback<Ok> done_;
  wire::SessionView view_;
  std::unique_ptr<Slots> slots_;  // The heir's.
  Pending step_;
};

class LookUp : public Operation {
 public:
  LookUp(Context& context, std::string name, Freshness freshness, std::optional<Settling> settling,
         Callback<wire::SessionView> done)
      : context_(context),
        name_(std::move(name)),
        settling_(std::move(settling)),
        done_(std::move(done)) {
    look(freshness);
  }

 private:
  void look(Freshness freshness) {
    step_ = context_.catalog_client.lookup(name_, freshness, std::bind_front(&LookUp::take, this));
  }

  void take(Result<wire::SessionView> view) {
    patience_ = nullptr;
    if (!view || view->manifest().heir() == 0) return end(std::move(view));
    if (!settling_) return ask_the_mark(*view, IfDue::kOnlyLook);
    const auto on_settled = [this](const Status& settled) {
      settled ? look(Freshness::kLinearizable) : end(settled.error());
    };
    step_ = settle_replacement(context_, view->manifest(), on_settled, *settling_);
  }

  void ask_the_mark(const wire::SessionView& view, IfDue if_due) {
    const auto on_spared = [=, this](const Spared& spared) {
      if (spared.is_heir_due && if_due == IfDue::kOnlyLook) return check_the_heir(view, spared);
      step_ = context_.runtime.clock.after(kOpeningWaitsForARenewal, [=, this] { end(view); });
    };
    const ForTheHeir how{.if_due = if_due,
                         .on_spared = on_spared,
                         .on_decided = std::bind_front(&LookUp::await_the_link, this)};
    step_ = delete_for_the_heir(context_, view, how, [this](const Status& gone) {
      gone ? look(Freshness::kLinearizable) : end(not_replaced_yet(gone.error()));
    });
  }

  // Nothing is decided yet, so a session that can be opened need not wait for its heir's nodes.
  void check_the_heir(const wire::SessionView& view, const Spared& spared) {
    const bool can_be_opened = spared.has_an_end;
    const auto be_patient = [=, this] {
      if (!can_be_opened) return;
      patience_ = context_.runtime.clock.after(kOpeningWaitsForTheHeir, [=, this] { end(view); });
    };
    const auto on_checked = [=, this](const Status& whole) {
      patience_ = nullptr;
      if (whole) return ask_the_mark(view, IfDue::kClose);
      if (can_be_opened || whole.is(ErrorCode::kLost)) return end(view);
      end(not_replaced_yet(whole.error()));
    };
    be_patient();
    step_ =
        std::make_unique<CheckTheHeir>(context_, view.manifest(), spared, be_patient, on_checked);
  }

  void await_the_link(uint64_t heir) {
    const auto on_heir = [this](Result<wire::SessionView> view) {
      if (!view) return;
      context_.runtime.counters.add("drafts.heirs_followed");
      take(std::move(view));
    };
    patience_ = context_.runtime.clock.after(kOpeningWaitsForEtcd, [=, this] {
      patience_ =
          context_.catalog_client.lookup(draft_name(name_, heir), Freshness::kMaybeStale, on_heir);
    });
  }

  void end(Result<wire::SessionView> view) {
    step_ = nullptr;
    patience_ = nullptr;
    finish(done_, std::move(view));
  }

  Context& context_;
  const std::string name_;
  const std::optional<Settling> settling_;  // An opening settles nothing.
  Callback<wire::SessionView> done_;
  Pending patience_;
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
      const auto on_settled = [this](const Status& settled) {
        settled ? ask() : finish(done_, settled);
      };
      step_ =
          settle_replacement(context_, holder->manifest(), on_settled, {.awaits_the_heir = false});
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
                                  Callback<wire::SessionView> done, Settling how) {
  return std::make_unique<LookUp>(context, name, freshness, std::move(how), std::move(done));
}

Pending look_up_for_opening(Context& context, const std::string& name, Freshness freshness,
                            Callback<wire::SessionView> done) {
  return std::make_unique<LookUp>(context, name, freshness, std::nullopt, std::move(done));
}

Pending settle_replacement(Context& context, const wire::Manifest& session, Callback<Ok> done,
                           Settling how) {
  return std::make_unique<SettleReplacement>(context, session, std::move(how), std::move(done));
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
