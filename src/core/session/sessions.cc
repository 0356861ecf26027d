#include "core/session/sessions.h"

#include <fmt/core.h>

#include "core/session/multi_step_call.h"
#include "core/session/replacement.h"
#include "core/session/tuning.h"
#include "wire/draft.h"
#include "wire/extent.h"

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
    if (options.draft) manifest_.set_stage(wire::Manifest::DRAFT);
    if (options.ttl < 0ms) {
      step_ = context.runtime.clock.after({}, [this] { end(negative_ttl_error()); });
    } else if (is_draft_name(name)) {
      step_ = context.runtime.clock.after({}, [this] {
        end(Error{ErrorCode::kInvalid, "names that end with ~id~ and 16 hex digits are reserved"});
      });
    } else if (accepts_name(name)) {
      prepare();
    }
  }

 private:
  void prepare() {
    manifest_.clear_extents();
    manifest_.set_id(raw(context_.runtime.random.id<SessionId>()));
    if (is_unpublished(manifest_)) {
      manifest_.set_name(draft_name(public_name(manifest_.name()), manifest_.id()));
    }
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
  // A salvage must work while the session cannot be deleted, so it leaves a replacement to others.
  bool salvages() const { return log_end::is<log_end::Salvage>(action_); }

  void look_up(Freshness freshness) {
    const auto on_view = [this](Result<wire::SessionView> view) {
      if (!view) return end(view.error());
      on_timeout_.message =
          "too few of the session's nodes answered in time: see `shardkeep status`";
      touches_first_ ? touch(*view) : start(*view);
    };
    step_ = salvages() ? context_.catalog_client.lookup(name_, freshness, on_view)
                       : look_up_for_opening(context_, name_, freshness, on_view);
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

class ListPage : public MultiStepCall<wire::Names> {
 public:
  ListPage(Context& context, const wire::Request& request, Duration timeout,
           Callback<wire::Names> done)
      : MultiStepCall(context, timeout, std::move(done)) {
    step_ = context_.catalog_client.ask(request, [this](const wire::Reply& reply) {
      reply.status() == wire::Reply::OK ? end(reply.names()) : end(error_of(reply));
    });
  }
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

Pending list_a_page(Context& context, const std::string& prefix, const std::string& after,
                    Duration timeout, Callback<wire::Names> done) {
  wire::Request request;
  request.mutable_list_sessions()->set_prefix(prefix);
  request.mutable_list_sessions()->set_after(after);
  return std::make_unique<ListPage>(context, request, timeout, std::move(done));
}

Pending list_sessions(Context& context, const std::string& prefix, Duration timeout,
                      Callback<std::vector<std::string>> done) {
  return std::make_unique<List>(context, prefix, timeout, std::move(done));
}

}  // namespace shardkeep
