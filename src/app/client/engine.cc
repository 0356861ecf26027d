#include "app/client/engine.h"

#include <pthread.h>

#include <algorithm>
#include <csignal>

#include "app/client/seed_check.h"
#include "io/crypto/token.h"

namespace shardkeep {
namespace {

constexpr std::chrono::milliseconds kLongestTimeout = std::chrono::days(365);

// Blocks all signals, so that they are delivered to the application's own threads.
void ignore_signals_on_this_thread() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
}

}  // namespace

Client::Impl::Impl(std::vector<Address> seeds, std::chrono::milliseconds timeout,
                   const Credentials& credentials, LoopOptions options)
    : timeout_(timeout),
      prefix_(claims_in(credentials.token).value_or(Claims{}).prefix()),
      core_(std::make_shared<Core>(std::move(seeds), credentials, options)),
      thread_([core = core_] {
        pthread_setname_np(pthread_self(), "shardkeep");
        ignore_signals_on_this_thread();
        core->loop.run();
      }) {}

Client::Impl::~Impl() {
  post([loop = &core_->loop] { loop->stop(); });
  is_own_thread() ? thread_.detach() : thread_.join();
}

void Client::Impl::cancel(uint64_t id) {
  const auto call = core_->calls.extract(id);
  if (call.empty()) return;
  call.mapped().work = nullptr;
  call.mapped().fail(call.mapped().if_cancelled);
}

// Every call begins by asking a question, so one that no node has answered has changed nothing.
void Client::Impl::watch_seeds() {
  if (core_->seed_check || has_been_answered(core_->loop)) return;
  core_->seed_check = check_seeds(core_->loop, core_->seeds, [core = core_.get()](Status seeds) {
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
  post([core = core_.get(), handle = std::move(handle)] {
    handle->close();
    core->handles.erase(handle);
  });
}

Duration Client::Impl::timeout_or_default(Timeout timeout) const {
  return std::clamp(timeout.value_or(timeout_), std::chrono::milliseconds(0), kLongestTimeout);
}

}  // namespace shardkeep
