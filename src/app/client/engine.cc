#include "app/client/engine.h"

#include <pthread.h>

#include <algorithm>
#include <csignal>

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

Duration Client::Impl::timeout_or_default(Timeout timeout) const {
  return std::clamp(timeout.value_or(timeout_), std::chrono::milliseconds(0), kLongestTimeout);
}

}  // namespace shardkeep
