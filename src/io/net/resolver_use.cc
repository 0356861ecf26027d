#include "io/net/resolver_use.h"

#include <pthread.h>

#include <chrono>
#include <condition_variable>
#include <mutex>

namespace shardkeep::net {
namespace {

// A call that is older than this is waiting for a name server.
constexpr std::chrono::seconds kLongestWork{2};

struct ResolverGate {
  std::mutex entrance;  // Taken before `mutex`. A fork keeps it until the child exists.
  std::mutex mutex;
  std::condition_variable has_left;
  int running = 0;
  std::chrono::steady_clock::time_point last_start;
};

ResolverGate* gate = nullptr;  // Never freed, because lookups outlive the exit handlers.

void await_running() {
  gate->entrance.lock();
  std::unique_lock lock(gate->mutex);
  gate->has_left.wait_until(lock, gate->last_start + kLongestWork,
                            [] { return gate->running == 0; });
}

// Later than OpenSSL's handlers, so a fork waits here first, and TLS goes on meanwhile.
[[gnu::constructor(103)]] void install_handlers() {
  gate = new ResolverGate;
  pthread_atfork(
      await_running, [] { gate->entrance.unlock(); }, [] { new (gate) ResolverGate; });
}

}  // namespace

ResolverUse::ResolverUse() {
  const std::lock_guard entering(gate->entrance);
  const std::lock_guard lock(gate->mutex);
  ++gate->running;
  gate->last_start = std::chrono::steady_clock::now();
}

ResolverUse::~ResolverUse() {
  const std::lock_guard lock(gate->mutex);
  --gate->running;
  gate->has_left.notify_all();
}

}  // namespace shardkeep::net
