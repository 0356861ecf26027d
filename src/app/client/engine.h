// The thread on which a client's core runs, and how other threads pass work to it and wait for it.
#pragma once

#include <array>
#include <atomic>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <thread>

#include "app/client/call_times.h"
#include "app/client/process_id.h"
#include "app/client/slow_calls.h"
#include "core/session/handle.h"
#include "io/net/event_loop.h"
#include "shardkeep/client.h"
#include "shardkeep/session.h"
#include "wire/draft.h"

namespace shardkeep {

Error inherited_error();
std::optional<Recovered> recovery_in(const wire::Manifest& manifest);

template <typename T>
std::optional<ErrorCode> failure_in(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

// A caller who does not care for the outcome may pass an empty callback.
template <typename Outcome>
std::function<void(Outcome)> or_nothing(std::function<void(Outcome)> done) {
  if (done) return done;
  return [](const Outcome&) {};
}

struct Client::Impl {
 public:
  Impl(std::vector<Address> seeds, std::chrono::milliseconds timeout,
       const Credentials& credentials, LoopOptions options);
  ~Impl();

  // These are for the client's own thread.
  Context& context() { return core_->context; }
  CallTimes& call_times() { return core_->call_times; }
  void report_slow_calls(Duration slow_after, std::function<void(const SlowCall&)> report);
  // Counts a call that ends now, and reports it if it was slow. `session` is the caller's name.
  void on_call_ended(const char* kind, Time began, std::optional<ErrorCode> error,
                     const std::string& session, const wire::Manifest* manifest = nullptr);
  Time now() { return context().runtime.clock.now(); }
  // Keeps an operation alive until its callback runs or it is cancelled.
  template <typename T, typename Start>
  void run(uint64_t id, Callback<T> done, Start start) {
    if (core_->closed) return done(Error{ErrorCode::kInvalid, "the client is closed"});
    Running& call = core_->calls[id];
    call.fail = done;
    call.work = start([core = core_.get(), id, done = std::move(done)](Result<T> result) {
      const auto finished = core->calls.extract(id);
      done(std::move(result));
    });
    watch_seeds();
  }
  void cancel(uint64_t id);
  // Why the token cannot take the place of the present one, if that is plain without a node.
  Status check_successor(const std::string& token) const;
  const std::string& token() const { return token_; }
  void use_token(const std::string& token);
  // Makes `close` close this handle too.
  void adopt(std::shared_ptr<Handle> handle) { core_->handles.insert(std::move(handle)); }
  void close();

  // The rest may be called from any thread. In the cluster, the names of a tenant's sessions begin
  // with this prefix, which the tenant never sees.
  const std::string& prefix() const { return prefix_; }
  std::string full_name(const std::string& name) const {
    return name.empty() ? "" : prefix_ + name;
  }
  Snapshot full_name(Snapshot snapshot) const {
    snapshot.session = full_name(snapshot.session);
    return snapshot;
  }
  std::string short_name(const std::string& name) const {
    return name.starts_with(prefix_) ? name.substr(prefix_.size()) : name;
  }
  uint64_t quota_bytes() const { return quota_bytes_; }  // The token's. 0 is none.
  // Set as soon as `Client::close` is called, whereas the client's thread gets to it in its turn.
  std::atomic<bool> is_closing = false;
  void release(std::shared_ptr<Handle> handle);  // Closes an adopted handle, and drops it.
  uint64_t new_call_id() { return next_call_++; }
  Duration timeout_or_default(Timeout timeout) const;
  bool is_own_thread() const { return std::this_thread::get_id() == thread_.get_id(); }
  // Whether this process is a child of the one that has the client's thread. Nothing runs there,
  // and any lock may be held for good. So calls fail at once, and the core is never destroyed.
  bool is_inherited() const { return process_id() != process_; }
  void post(std::function<void()> work) {
    if (!is_inherited()) core_->loop.post(std::move(work));
  }

  // Runs `work` on the client's thread, and waits for it. After a fork the result is empty.
  template <typename Work, typename Outcome = std::invoke_result_t<Work>>
  Outcome call(Work work) {
    if (is_inherited()) {
      if constexpr (std::is_constructible_v<Outcome, Error>) {
        return inherited_error();
      } else {
        return Outcome();
      }
    }
    if (is_own_thread()) return work();
    auto task = std::make_shared<std::packaged_task<Outcome()>>(std::move(work));
    auto result = task->get_future();
    post([task] { (*task)(); });
    return result.get();
  }

  // Starts an asynchronous call, and blocks until it has ended.
  template <typename T, typename Start>
  Result<T> wait(Start start) {
    if (is_inherited()) return inherited_error();
    if (is_own_thread()) {
      return Error{ErrorCode::kInvalid, "a callback must not block: use the call's _async form"};
    }
    auto promise = std::make_shared<std::promise<Result<T>>>();
    auto result = promise->get_future();
    start([promise](Result<T> value) { promise->set_value(std::move(value)); });
    return result.get();
  }

 private:
  struct Running {
    PendingCall work;
    std::function<void(Error)> fail;
  };

  struct Core {
    Core(std::vector<Address> seeds, const Credentials& credentials, LoopOptions options)
        : seeds(seeds),
          loop(credentials, options),
          context(loop.runtime(), loop.transport(), std::move(seeds)) {}
    const std::vector<Address> seeds;
    EventLoop loop;
    std::optional<SlowCalls> slow_calls;
    std::function<void(const SlowCall&)> on_slow_call;
    Context context;
    CallTimes call_times;
    std::map<uint64_t, Running> calls;
    std::set<std::shared_ptr<Handle>> handles;
    Pending seed_check;
    bool closed = false;
  };

  void watch_seeds();

  const pid_t process_ = process_id();
  const std::chrono::milliseconds timeout_;
  const std::string prefix_;
  const bool is_secure_;
  std::string token_;  // Only for the client's thread.
  std::atomic<uint64_t> quota_bytes_;
  std::atomic<uint64_t> next_call_ = 0;
  // Shared with the thread, because the last reference to the client may be dropped there.
  std::shared_ptr<Core> core_;
  std::thread thread_;
};

// The state behind a public Session. Every call in progress keeps this alive, and this keeps the
// client alive.
struct Session::Impl {
  Impl(std::shared_ptr<Client::Impl> client, std::unique_ptr<Handle> handle)
      : client(std::move(client)),
        name(this->client->short_name(std::string(public_name(handle->log().manifest().name())))),
        created_s(handle->log().manifest().created_s()),
        recovered(recovery_in(handle->log().manifest())),
        first_options(handle->options()),
        is_known_listed(handle->is_listed()),
        handle(std::move(handle)) {
    this->client->adopt(this->handle);
    on_call_ended();
  }
  ~Impl();

  bool is_closed() const { return closed || client->is_closing; }
  // Call it just before the caller's callback.
  void on_call_ended() {
    if (batches_failing == 0) failures_reported = handle->failures_reported();
    last_size = handle->log().table().shown_size();
    last_ttl = handle->options().ttl;
    last_generation = handle->generation();
    const std::string& label = handle->label();
    const std::lock_guard lock(last_owner_mutex);
    last_owner_bytes = label.copy(last_owner.data(), last_owner.size());
  }

  const std::shared_ptr<Client::Impl> client;
  const std::string name;
  const uint64_t created_s;
  const std::optional<Recovered> recovered;
  const SessionOptions first_options;
  // The child of a fork answers from these, because the handle may be in the middle of a change.
  // The generation and the label always come from here, since the client's thread may be busy.
  std::atomic<uint32_t> last_size;
  std::atomic<std::chrono::milliseconds> last_ttl;
  std::atomic<uint64_t> last_generation;
  std::mutex last_owner_mutex;
  std::array<char, kMaxOwnerBytes> last_owner{};
  size_t last_owner_bytes = 0;
  // Calls of many writes, of which one has failed while others have yet to end. Until their
  // callbacks run, that failure does not count as reported.
  size_t batches_failing = 0;
  static inline std::atomic<uint64_t> handles_made = 0;
  const uint64_t number = ++handles_made;       // By which it knows its own pipelines.
  std::atomic<uint64_t> failures_reported = 0;  // The handle's, for callers on other threads.
  std::atomic<bool> closed = false;
  std::atomic<bool> is_known_listed;
  std::shared_ptr<Handle> handle;  // Used, and destroyed, only on the client's thread.
};

}  // namespace shardkeep
