#include "shardkeep/client.h"

#include <stdexcept>

#include "app/client/engine.h"
#include "app/client/settings.h"
#include "core/session/sessions.h"
#include "core/session/usage.h"

namespace shardkeep {
namespace {

using Engine = std::shared_ptr<Client::Impl>;

// What a cancelled call reports, if it only reads and if it changes the catalog.
Error unanswered() { return {ErrorCode::kUnavailable, "the call was cancelled"}; }
Error in_doubt() {
  return {ErrorCode::kInDoubt, "the call was cancelled, and may yet take effect"};
}

// Starts `start(context, timeout, callback)` on the client's thread.
template <typename T, typename Start>
Call launch(const Engine& client, const char* kind, Error if_cancelled, Timeout timeout,
            Callback<T> done, Start start) {
  done = or_nothing(std::move(done));
  if (client->is_inherited()) {
    done(inherited_error());
    return {};
  }
  const uint64_t id = client->new_call_id();
  client->post([=, done = std::move(done), start = std::move(start)] {
    const Callback<T> keeping_client = [client, kind, done,
                                        began = client->now()](Result<T> result) {
      client->call_times().add(kind, client->now() - began, result.ok());
      done(std::move(result));
    };
    client->run(id, if_cancelled, keeping_client, [&](Callback<T> end) {
      return start(client->context(), client->timeout_or_default(timeout), std::move(end));
    });
  });
  return Call([weak = std::weak_ptr(client), id] {
    if (const Engine client = weak.lock()) client->post([client, id] { client->cancel(id); });
  });
}

HandleCallback as_session(const Engine& client, Callback<Session> done) {
  return [client, done = or_nothing(std::move(done))](Result<std::unique_ptr<Handle>> handle) {
    if (!handle) return done(handle.error());
    done(Session(std::make_shared<Session::Impl>(client, *std::move(handle))));
  };
}

Call launch_remove_lost(const Engine& client, const std::string& prefix, Timeout timeout,
                        Callback<LostSessions> done,
                        std::function<void(const std::string&)> on_removed) {
  Callback<LostSessions> shorten = [client, done = or_nothing(std::move(done))](auto lost) {
    if (lost) {
      for (std::string& name : lost->removed) name = client->short_name(name);
      for (auto& [name, why] : lost->undecided) name = client->short_name(name);
    }
    done(std::move(lost));
  };
  const auto tell = [client, on_removed = std::move(on_removed)](const std::string& name) {
    if (on_removed) on_removed(client->short_name(name));
  };
  return launch(
      client, "remove_lost", in_doubt(), timeout, std::move(shorten),
      [tell, prefix = client->prefix() + prefix](Context& context, Duration limit, auto end) {
        return delete_lost_sessions(context, prefix, limit, std::move(end), tell);
      });
}

}  // namespace

Client::Client(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

Result<Client> Client::connect(const ClientOptions& options) {
  if (options.timeout.count() <= 0) {
    return Error{ErrorCode::kInvalid, "the timeout must be positive"};
  }
  Result<Seeds> seeds = find_seeds(options);
  if (!seeds) return seeds.error();
  Result<Credentials> credentials = find_credentials(options);
  if (!credentials) return credentials.error();
  const Result<DscpMarks> marks = parse_dscp(given_or_inherited(options.dscp, "SHARDKEEP_DSCP"));
  if (!marks) return marks.error();
  const LoopOptions loop{
      .threads = {.most_threads = net::usable_cores(), .makes_up_for_waits = true}, .dscp = *marks};
  Engine impl;
  try {
    impl = std::make_shared<Impl>(std::move(seeds->addresses), options.timeout, *credentials, loop);
  } catch (const std::runtime_error& refusal) {  // The system has no descriptor or thread left.
    return Error{ErrorCode::kUnavailable, std::string("cannot start a client: ") + refusal.what()};
  }
  impl->post([&context = impl->context(), wanted = seeds->cluster] {
    context.catalog_client.insist_on_cluster(wanted);
  });
  return Client(std::move(impl));
}

Call Client::create_async(const std::string& name, CreateOptions options, Callback<Session> done) {
  return launch(
      impl_, "create", in_doubt(), options.timeout, as_session(impl_, std::move(done)),
      [name = impl_->full_name(name), options](Context& context, Duration timeout, auto end) {
        return create_session(context, name, options, timeout, std::move(end));
      });
}

Call Client::resume_async(const std::string& name, Timeout timeout, Callback<Session> done) {
  return launch(impl_, "resume", unanswered(), timeout, as_session(impl_, std::move(done)),
                [name = impl_->full_name(name)](Context& context, Duration limit, auto end) {
                  return resume_session(context, name, limit, std::move(end), Headers::kFirstStep);
                });
}

Call Client::open_async(const std::string& name, OpenOptions options, Callback<Session> done) {
  return launch(
      impl_, "open", unanswered(), options.timeout, as_session(impl_, std::move(done)),
      [name = impl_->full_name(name), options](Context& context, Duration timeout, auto end) {
        return open_session(context, name, options, timeout, std::move(end));
      });
}

Call Client::recover_async(const std::string& name, RecoverOptions options,
                           Callback<Recovery> done) {
  return launch(
      impl_, "recover", in_doubt(), options.timeout, std::move(done),
      [name = impl_->full_name(name), options](Context& context, Duration timeout, auto end) {
        return recover_session(context, name, timeout, std::move(end));
      });
}

Call Client::sessions_async(const std::string& prefix, Timeout timeout,
                            Callback<std::vector<std::string>> done) {
  Callback<std::vector<std::string>> shorten = [client = impl_,
                                                done = or_nothing(std::move(done))](auto names) {
    if (names) {
      std::erase_if(*names, is_draft_name);
      for (std::string& name : *names) name = client->short_name(name);
    }
    done(std::move(names));
  };
  return launch(impl_, "list", unanswered(), timeout, std::move(shorten),
                [prefix = impl_->prefix() + prefix](Context& context, Duration limit, auto end) {
                  return list_sessions(context, prefix, limit, std::move(end));
                });
}

Call Client::remove_async(const std::string& name, RemoveOptions options, Callback<Ok> done) {
  return launch(
      impl_, "remove", in_doubt(), options.timeout, std::move(done),
      [name = impl_->full_name(name), options](Context& context, Duration timeout, auto end) {
        return delete_session(context, name, timeout, std::move(end));
      });
}

Call Client::remove_lost_async(const std::string& prefix, Timeout timeout,
                               Callback<LostSessions> done) {
  return launch_remove_lost(impl_, prefix, timeout, std::move(done), nullptr);
}

Call Client::usage_async(UsageOptions options, Callback<Usage> done) {
  const UsageBy by = options.by;
  Callback<Usage> shorten = [client = impl_, by, done = or_nothing(std::move(done))](auto usage) {
    if (usage && client->quota_bytes() > 0) usage->quota_bytes = client->quota_bytes();
    if (usage && by == UsageBy::kSession) {
      for (Usage::Part& part : usage->parts) part.name = client->short_name(part.name);
    }
    done(std::move(usage));
  };
  return launch(
      impl_, "usage", unanswered(), options.timeout, std::move(shorten),
      [prefix = impl_->prefix() + options.prefix, by](Context& context, Duration limit, auto end) {
        return ask_for_usage(context, prefix, by, limit, std::move(end));
      });
}

Result<LostSessions> Client::remove_lost(const std::string& prefix, Timeout timeout) {
  return remove_lost(prefix, timeout, nullptr);
}

Result<LostSessions> Client::remove_lost(const std::string& prefix, Timeout timeout,
                                         std::function<void(const std::string&)> on_removed) {
  return impl_->wait<LostSessions>(
      [&](auto done) { launch_remove_lost(impl_, prefix, timeout, done, std::move(on_removed)); });
}

Result<Usage> Client::usage(UsageOptions options) {
  return impl_->wait<Usage>([&](auto done) { usage_async(options, done); });
}

Result<Session> Client::create(const std::string& name, CreateOptions options) {
  return impl_->wait<Session>([&](auto done) { create_async(name, options, done); });
}

Result<Session> Client::resume(const std::string& name, Timeout timeout) {
  return impl_->wait<Session>([&](auto done) { resume_async(name, timeout, done); });
}

Result<Session> Client::open(const std::string& name, OpenOptions options) {
  return impl_->wait<Session>([&](auto done) { open_async(name, options, done); });
}

Result<std::vector<std::string>> Client::sessions(const std::string& prefix, Timeout timeout) {
  return impl_->wait<std::vector<std::string>>(
      [&](auto done) { sessions_async(prefix, timeout, done); });
}

Status Client::sessions_by_page(const std::string& prefix,
                                const std::function<void(std::vector<std::string>)>& take,
                                Timeout timeout) {
  for (std::string after;;) {
    const auto list = [after, prefix = impl_->prefix() + prefix](Context& context, Duration limit,
                                                                 auto end) {
      return list_a_page(context, prefix, after, limit, std::move(end));
    };
    const Result<wire::Names> page = impl_->wait<wire::Names>([&](Callback<wire::Names> done) {
      launch(impl_, "list", unanswered(), timeout, std::move(done), list);
    });
    if (!page) return page.error();
    if (page->names().empty()) return Ok{};
    std::vector<std::string> names;
    for (const std::string& name : page->names()) {
      if (!is_draft_name(name)) names.push_back(impl_->short_name(name));
    }
    take(std::move(names));
    if (!page->more()) return Ok{};
    after = *page->names().rbegin();
  }
}

Result<Recovery> Client::recover(const std::string& name, RecoverOptions options) {
  return impl_->wait<Recovery>([&](auto done) { recover_async(name, options, done); });
}

Status Client::remove(const std::string& name, RemoveOptions options) {
  return impl_->wait<Ok>([&](auto done) { remove_async(name, options, done); });
}

void Client::close() {
  impl_->is_closing = true;
  if (impl_->is_own_thread()) return impl_->post([client = impl_] { client->close(); });
  impl_->call([this] { impl_->close(); });
}

std::map<std::string, uint64_t> Client::counters() const {
  return impl_->call([this] {
    std::map<std::string, uint64_t> values;
    for (const auto& [name, value] : impl_->context().runtime.counters.values()) {
      values.emplace(name, value);
    }
    impl_->call_times().add_to(values);
    return values;
  });
}

}  // namespace shardkeep
