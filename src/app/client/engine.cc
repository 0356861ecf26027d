#include "app/client/engine.h"

#include <pthread.h>

#include <algorithm>
#include <csignal>
#include <tuple>

#include "app/client/settings.h"
#include "io/crypto/token.h"
#include "io/net/dial.h"

namespace shardkeep {
namespace {

constexpr std::chrono::milliseconds kLongestTimeout = std::chrono::days(365);

// Blocks all signals, so that they are delivered to the application's own threads.
void ignore_signals_on_this_thread() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
}

template <typename T>
void never_destroy(T value) {
  std::ignore = std::make_unique<T>(std::move(value)).release();
}

constexpr Duration kGraceForSeeds = 2s;
// A dial that takes longer than this to fail counts as silence.
constexpr Duration kLongestRefusal = 1s;

bool has_been_answered(EventLoop& loop) {
  const auto& counters = loop.runtime().counters.values();
  const auto received = counters.find("net.bytes_received");
  return received != counters.end() && received->second > 0;
}

// Finds out whether a client's seeds are plainly wrong, so that its calls need not wait in vain.
// After a grace for nodes that are just starting, it dials each seed. If all of them refuse, and no
// node has ever answered this loop, it ends with an error. Otherwise it ends with Ok: a seed that
// is silent may be behind a passing outage, and so may one that has answered before.
class SeedCheck : public Operation {
 public:
  SeedCheck(EventLoop& loop, std::vector<Address> seeds, Callback<Ok> done)
      : loop_(loop), seeds_(std::move(seeds)), done_(std::move(done)) {
    timer_ = loop.runtime().clock.after(kGraceForSeeds, [this] { dial_next(); });
  }

 private:
  void dial_next() {
    if (has_been_answered(loop_)) return end(Ok{});
    timer_ = loop_.runtime().clock.after(kLongestRefusal, [this] { end(Ok{}); });
    dial_ = net::dial(loop_.io(), loop_.runtime(), seeds_.back(), {}, [this](auto stream) {
      if (stream || has_been_answered(loop_)) return end(Ok{});
      if (seeds_.size() == 1) {
        return end(Error{ErrorCode::kUnavailable,
                         "every seed refuses the connection: check their addresses, and that the "
                         "cluster is running (" +
                             seeds_.back() + ": " + stream.error().message + ")"});
      }
      seeds_.pop_back();
      timer_ = loop_.runtime().clock.after({}, [this] { dial_next(); });
    });
  }

  void end(Status status) {
    timer_ = nullptr;
    dial_ = nullptr;
    finish(done_, std::move(status));
  }

  EventLoop& loop_;
  std::vector<Address> seeds_;  // Those that have yet to refuse.
  Callback<Ok> done_;
  Pending timer_;
  Pending dial_;
};

}  // namespace

Error inherited_error() {
  return {ErrorCode::kInvalid, "this belongs to the process before the fork: connect again here"};
}

Client::Impl::Impl(std::vector<Address> seeds, std::chrono::milliseconds timeout,
                   const Credentials& credentials, LoopOptions options)
    : timeout_(timeout),
      prefix_(claims_in(credentials.token).value_or(Claims{}).prefix()),
      is_secure_(credentials.tls != nullptr),
      token_(credentials.token),
      quota_bytes_(claims_in(credentials.token).value_or(Claims{}).quota_bytes),
      core_(std::make_shared<Core>(std::move(seeds), credentials, options)),
      thread_([core = core_] {
        pthread_setname_np(pthread_self(), "shardkeep");
        ignore_signals_on_this_thread();
        const Pending reserving = net::reserve_descriptors_aside();
        core->loop.run();
      }) {
  post([core = core_.get(), claims = claims_in(credentials.token).value_or(Claims{})] {
    core->context.may_write = !claims.is_read_only;
  });
}

Client::Impl::~Impl() {
  if (is_inherited()) {
    never_destroy(std::pair(std::move(core_), std::move(thread_)));
    return;
  }
  post([loop = &core_->loop] { loop->stop(); });
  is_own_thread() ? thread_.detach() : thread_.join();
}

void Client::Impl::report_slow_calls(Duration slow_after,
                                     std::function<void(const SlowCall&)> report) {
  SlowCalls& calls = core_->slow_calls.emplace(context().runtime.clock, slow_after);
  core_->on_slow_call = std::move(report);
  context().peers.watch_requests(std::bind_front(&SlowCalls::watch, &calls));
}

void Client::Impl::on_call_ended(const char* kind, Time began, std::optional<ErrorCode> error,
                                 const std::string& session, const wire::Manifest* manifest) {
  call_times().add(kind, now() - began, !error);
  if (!core_->slow_calls || kind == std::string_view("await_changes")) return;
  std::optional<SlowCall> slow = core_->slow_calls->explain(began, full_name(session), manifest);
  if (!slow) return;
  slow->call = kind;
  slow->session = session;
  slow->error = error;
  core_->on_slow_call(*slow);
}

void Client::Impl::cancel(uint64_t id) {
  const auto call = core_->calls.extract(id);
  if (call.empty()) return;
  const Doubt doubt = call.mapped().work->doubt();
  call.mapped().work = nullptr;
  call.mapped().fail(doubt.apply(Error{ErrorCode::kUnavailable, "the call was cancelled"}));
}

Status Client::Impl::check_successor(const std::string& token) const {
  const std::optional<Claims> claims = claims_in(token);
  if (!claims) return not_a_token_error();
  if (!is_secure_) return token_in_the_clear_error();
  if (claims->prefix() == prefix_) return Ok{};
  return Error{ErrorCode::kDenied, "a client stays with its tenant: connect again with that token"};
}

void Client::Impl::use_token(const std::string& token) {
  const Claims claims = claims_in(token).value_or(Claims{});
  token_ = token;
  quota_bytes_ = claims.quota_bytes;
  context().may_write = !claims.is_read_only;
  core_->loop.set_token(token);
}

// Every call begins by asking a question, so one that no node has answered has changed nothing.
void Client::Impl::watch_seeds() {
  if (core_->seed_check || has_been_answered(core_->loop)) return;
  core_->seed_check =
      std::make_unique<SeedCheck>(core_->loop, core_->seeds, [core = core_.get()](Status seeds) {
        const Pending finished = std::move(core->seed_check);
        if (seeds) return;
        for (auto& [id, call] : std::exchange(core->calls, {})) {
          call.work = nullptr;
          call.fail(seeds.error());
        }
      });
}

void Client::Impl::close() {
  core_->closed = true;
  core_->seed_check = nullptr;
  while (!core_->calls.empty()) cancel(core_->calls.begin()->first);
  for (const auto& handle : std::exchange(core_->handles, {})) handle->close();
}

void Client::Impl::release(std::shared_ptr<Handle> handle) {
  if (is_inherited()) return never_destroy(std::move(handle));
  post([core = core_.get(), handle = std::move(handle)] {
    handle->close();
    core->handles.erase(handle);
  });
}

Duration Client::Impl::timeout_or_default(Timeout timeout) const {
  return std::clamp(timeout.value_or(timeout_), std::chrono::milliseconds(0), kLongestTimeout);
}

Session::Impl::~Impl() { client->release(std::move(handle)); }

}  // namespace shardkeep
