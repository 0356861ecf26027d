#include "core/session/sessions.h"

#include <fmt/core.h>

#include <list>

#include "core/paxos/roll.h"
#include "core/paxos/rounds.h"
#include "core/session/damaged_manifest.h"
#include "core/session/multi_step_call.h"
#include "core/session/tuning.h"
#include "wire/extent.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

Error in_doubt() {
  return {ErrorCode::kInDoubt, "no answer in time; the change may yet take effect"};
}

class Create : public MultiStepCall<std::unique_ptr<Handle>> {
 public:
  Create(Context& context, const std::string& name, const CreateOptions& options, Duration timeout,
         HandleCallback done)
      : MultiStepCall(context, timeout, std::move(done)),
        give_up_on_racks_(context.runtime.clock.now() +
                          std::min(timeout / 2, kTooFewRacksTimeout)) {
    manifest_.set_name(name);
    manifest_.set_critical_first(options.critical_first);
    manifest_.set_critical_last(options.critical_last);
    manifest_.set_ttl_ms(options.ttl.count());
    manifest_.set_created_s(std::max<int64_t>(0, context.runtime.clock.wall_time() / 1s));
    manifest_.set_evictable(options.evictable);
    if (options.ttl < 0ms) {
      step_ = context.runtime.clock.after({}, [this] { end(negative_ttl_error()); });
    } else if (accepts_name(name)) {
      prepare();
    }
  }

 private:
  void prepare() {
    manifest_.clear_extents();
    manifest_.set_id(raw(context_.runtime.random.id<SessionId>()));
    step_ = context_.catalog_client.prepare(manifest_, {}, [this](Result<Preparation> result) {
      if (result.is(ErrorCode::kUnavailable) && context_.runtime.clock.now() < give_up_on_racks_) {
        return retry(10 * kCreateRetryDelay);
      }
      if (!result) return end(result.error());
      if (result->awaits_room) {
        on_timeout_.message = no_room_yet().message;
        return retry(kStuckRollRetryDelay);
      }
      if (result->prepared) return publish(*result->prepared);
      end(Error{ErrorCode::kExists,
                fmt::format("session '{}' exists: resume it or delete it", manifest_.name())});
    });
  }

  void publish(const wire::Prepared& prepared) {
    wire::Extent& first = *manifest_.add_extents() = prepared.extent();
    first.mutable_mark()->set_owner(raw(context_.runtime.random.id<HandleId>()));
    wire::Request request;
    *request.mutable_create()->mutable_manifest() = manifest_;
    request.mutable_create()->set_prepared_at(prepared.revision());
    on_timeout_ = in_doubt();
    step_ = context_.catalog_client.ask(std::move(request), [this](const wire::Reply& reply) {
      const bool raced = reply.status() == wire::Reply::CONFLICT;
      // A retry could create the session a second time.
      if (reply.was_resent() && raced) {
        return end(Error{ErrorCode::kInDoubt,
                         "the session may have been created and deleted meanwhile: resume it, "
                         "or create it again"});
      }
      if (raced) {
        on_timeout_ = {ErrorCode::kUnavailable, "no answer in time"};
        return retry(kCreateRetryDelay);
      }
      if (reply.status() != wire::Reply::OK || !reply.has_view()) return end(error_of(reply));
      auto handle = std::make_unique<Handle>(context_);
      handle->start_as_creator(reply.view(), manifest_.extents(0));
      end(std::move(handle));
    });
  }

  void retry(Duration delay) {
    step_ = context_.runtime.clock.after(delay, [this] { prepare(); });
  }

  const Time give_up_on_racks_;
  wire::Manifest manifest_;
};

class Open : public MultiStepCall<std::unique_ptr<Handle>> {
 public:
  Open(Context& context, const std::string& name, log_end::Action action, Headers headers,
       Duration timeout, HandleCallback done, bool touches_first = false)
      : MultiStepCall(context, timeout, std::move(done)),
        name_(name),
        action_(action),
        headers_(headers),
        touches_first_(touches_first) {
    if (accepts_name(name)) look_up(Freshness::kMaybeStale);
  }
  ~Open() override { step_ = nullptr; }  // It may be using the handle.

 private:
  void look_up(Freshness freshness) {
    step_ =
        context_.catalog_client.lookup(name_, freshness, [this](Result<wire::SessionView> view) {
          if (!view) return end(view.error());
          on_timeout_.message =
              "too few of the session's nodes answered in time: see `shardkeep status`";
          touches_first_ ? touch(*view) : start(*view);
        });
  }

  // For a salvage. An end that is lost can take no touch, and is what the salvage is for.
  void touch(const wire::SessionView& view) {
    step_ = find_log_end(context_, view, log_end::Touch{}, [this, view](Result<LogEnd> touched) {
      touched || touched.is_loss() ? start(touched ? touched->view : view) : fail(touched.error());
    });
  }

  void start(const wire::SessionView& view) {
    handle_ = std::make_unique<Handle>(context_);
    step_ = handle_->start(view, action_, headers_, [this](const Status& status) {
      status ? end(std::move(handle_)) : fail(status.error());
    });
  }

  // If the manifest was that of a deleted session, there may be a new one of that name.
  void fail(const Error& error) {
    error.code == ErrorCode::kNotFound ? look_up(Freshness::kLinearizable) : end(error);
  }

  const std::string name_;
  const log_end::Action action_;
  const Headers headers_;
  const bool touches_first_;
  std::unique_ptr<Handle> handle_;
};

// The closed mark decides the deletion and fences the owner, and etcd is told afterwards (R6). If
// no mark can be chosen, a forced deletion lets etcd decide, and then fences as far as it can.
// Slots that it cannot fence would let a client resume the session from any member of etcd that
// still has the manifest. So it then returns only once no member has.
class Delete : public MultiStepCall<Ok> {
 public:
  Delete(Context& context, const std::string& name, bool force, Duration timeout, Callback<Ok> done)
      : MultiStepCall(context, timeout, std::move(done)), force_(force) {
    if (!accepts_name(name)) return;
    wire::Request request;
    request.mutable_lookup()->set_session(name);
    request.mutable_lookup()->set_linearizable(true);
    request.mutable_lookup()->set_writable(true);
    request.mutable_lookup()->set_even_if_damaged(force);
    step_ = context.catalog_client.ask(std::move(request), [this, name](const wire::Reply& reply) {
      if (force_ && reply.status() == wire::Reply::NOT_FOUND) return confirm_absence(name, reply);
      if (reply.status() != wire::Reply::DENIED) on_timeout_ = in_doubt();
      if (force_ && reply.has_remains()) {
        step_ = erase_damaged(context_, name, reply.remains(),
                              [this](const Status& status) { end(status); });
        return;
      }
      if (reply.status() != wire::Reply::OK || !reply.has_view()) return end(error_of(reply));
      view_ = reply.view();
      const log_end::Delete action{.on_chosen = [this] { is_mark_chosen_ = true; }};
      step_ = find_log_end(context_, view_, action, [this](const auto& left) {
        // A forced deletion may have overtaken this one, and have yet to become final.
        if (left.is(ErrorCode::kNotFound) && !is_mark_chosen_) return on_erased(left.error());
        const bool has_no_majority = left.is_loss() || left.is(ErrorCode::kInDoubt);
        force_&& has_no_majority ? erase() : conclude(left ? unexpected() : left.error());
      });
      if (force_) erase_if_stuck();
    });
  }

 private:
  // The slots of one extent, and a round on them.
  struct Voters {
    Slots slots;
    Pending round = nullptr;
  };

  static Error unexpected() {
    return {ErrorCode::kUnavailable, "the node gave an unexpected answer"};
  }

  void stop_other_work() override {
    timer_ = nullptr;
    voters_.clear();
  }

  // This may repeat a deletion that ended in doubt, and *not found* would be taken as final.
  void confirm_absence(const std::string& name, const wire::Reply& absent) {
    step_ = context_.catalog_client.lookup(
        name, Freshness::kInEveryCopyIfManyAreDown,
        [this, error = error_of(absent)](const auto& view) { end(view ? error : view.error()); });
  }

  // Silent slots are no reason to go on, because they may be serving the owner. Only the verdict
  // that they are lost is (R8).
  void erase_if_stuck() {
    timer_ = context_.runtime.clock.after(kOrderlyDeletionTimeout, [this] {
      voters_.clear();
      Voters& open = voters_.emplace_back(Voters{Slots(context_.peers, view_)});
      open.round = peek_round(open.slots, [this](const Tally& tally) {
        tally.outcome == Tally::Outcome::kMajority ? erase() : erase_if_stuck();
      });
    });
  }

  // The manifest is read again, because the owner may be in a successor that was reserved since.
  void erase(Freshness freshness = Freshness::kLinearizable) {
    stop_other_work();
    CatalogClient& catalog = context_.catalog_client;
    step_ = catalog.reload(view_.manifest(), freshness, [this, &catalog, freshness](auto view) {
      if (!view) return on_erased(view.error());
      view_ = *std::move(view);
      // It is better to leave the session alone than to delete it for only some clients.
      if (freshness != Freshness::kInEveryCopy && are_most_presumed_dead())
        return erase(Freshness::kInEveryCopy);
      context_.runtime.counters.add("delete.forced");
      step_ = catalog.erase(view_.manifest(), ExtentId{}, [this](const auto& left) {
        on_erased(left ? unexpected() : left.error());
      });
    });
  }

  bool are_most_presumed_dead() const {
    const wire::Extent& open = open_extent(view_.manifest());
    const auto is_presumed_dead = [&](const wire::Slot& slot) {
      const NodeId node{slot.holder().node()};
      return !address_of(view_, node).empty() && !may_be_alive(view_, node);
    };
    return std::ranges::count_if(open.slots(), is_presumed_dead) >= majority_of(open);
  }

  void on_erased(const Error& outcome) {
    if (outcome.code != ErrorCode::kNotFound) return end(outcome);
    stop_other_work();
    const auto on_read = [this](const Result<wire::SessionView>& view) {
      is_gone_from_every_copy_ = view.is(ErrorCode::kNotFound);
      end_if_final();
    };
    step_ = context_.catalog_client.reload(view_.manifest(), Freshness::kInEveryCopy, on_read);
    notify_slots(view_);
    for (int index = 0; index < view_.manifest().successors_size(); ++index) {
      wire::Mark closed;
      *closed.mutable_successor() = successor_in(view_, index);
      notify_slots(rolled(view_, closed));
    }
  }

  void notify_slots(const wire::SessionView& view) {
    const auto voters = voters_.insert(voters_.end(), Voters{Slots(context_.peers, view)});
    // A node without an address was forgotten or replaced, which says that its slot is gone.
    for (int slot = 0; slot < voters->slots.size(); ++slot) {
      const NodeId node{voters->slots.extent().slots(slot).holder().node()};
      if (address_of(view, node).empty()) voters->slots.note(slot, reply_of(wire::Reply::NO_SLOT));
    }
    voters->round = deletion_notice_round(voters->slots, [this, voters](const Tally& tally) {
      has_fenced_all_ &= tally.outcome == Tally::Outcome::kMajority ||
                         tally.outcome == Tally::Outcome::kImpossible;
      voters_.erase(voters);
      end_if_final();
    });
  }

  void end_if_final() {
    if (!voters_.empty()) return;
    if (has_fenced_all_) return end(Ok{});
    if (!is_gone_from_every_copy_) return;
    // A handle may have read the manifest just before it went (recheck.h).
    step_ = context_.runtime.clock.after(kWaitForRechecks, [this] { end(Ok{}); });
  }

  // A deletion reports success as kNotFound.
  void conclude(const Error& error) {
    if (error.code == ErrorCode::kNotFound) return end(Ok{});
    if (!error.is_loss()) return end(error);
    if (error.code == ErrorCode::kLostForNow) {
      return end(Error{.code = ErrorCode::kLostForNow,
                       .message = "most of the session's nodes are silent: wait for them, or "
                                  "delete it with `force` if they are gone for good"});
    }
    end(Error{ErrorCode::kLost, "the session's nodes are gone: delete it with `force`"});
  }

  const bool force_;
  wire::SessionView view_;
  Pending timer_;
  std::list<Voters> voters_;
  bool is_mark_chosen_ = false;
  bool has_fenced_all_ = true;
  bool is_gone_from_every_copy_ = false;
};

class List : public MultiStepCall<std::vector<std::string>> {
 public:
  List(Context& context, const std::string& prefix, Duration timeout,
       Callback<std::vector<std::string>> done)
      : MultiStepCall(context, timeout, std::move(done)) {
    request_.mutable_list_sessions()->set_prefix(prefix);
    next_page();
  }

 private:
  void next_page() {
    step_ = context_.catalog_client.ask(request_, [this](const wire::Reply& reply) {
      if (reply.status() != wire::Reply::OK) return end(error_of(reply));
      const auto& page = reply.names().names();
      names_.insert(names_.end(), page.begin(), page.end());
      if (!reply.names().more() || page.empty()) return end(std::move(names_));
      request_.mutable_list_sessions()->set_after(names_.back());
      next_page();
    });
  }

  wire::Request request_;
  std::vector<std::string> names_;
};

}  // namespace

Pending create_session(Context& context, const std::string& name, const CreateOptions& options,
                       Duration timeout, HandleCallback done) {
  return std::make_unique<Create>(context, name, options, timeout, std::move(done));
}

Pending resume_session(Context& context, const std::string& name, Duration timeout,
                       HandleCallback done, Headers headers) {
  const log_end::Claim action{context.runtime.random.id<HandleId>()};
  return std::make_unique<Open>(context, name, action, headers, timeout, std::move(done));
}

Pending open_session(Context& context, const std::string& name, const OpenOptions& options,
                     Duration timeout, HandleCallback done) {
  log_end::Action action = log_end::Observe{};
  if (options.touch) action = log_end::Touch{};
  if (options.salvage) action = log_end::Salvage{};
  return std::make_unique<Open>(context, name, action, Headers::kAll, timeout, std::move(done),
                                options.touch && options.salvage);
}

Pending delete_session(Context& context, const std::string& name, bool force, Duration timeout,
                       Callback<Ok> done) {
  return std::make_unique<Delete>(context, name, force, timeout, std::move(done));
}

Pending list_sessions(Context& context, const std::string& prefix, Duration timeout,
                      Callback<std::vector<std::string>> done) {
  return std::make_unique<List>(context, prefix, timeout, std::move(done));
}

}  // namespace shardkeep
