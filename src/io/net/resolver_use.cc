#include "io/net/resolver_use.h"

#include <pthread.h>
#include <unistd.h>

#include <mutex>
#include <vector>

#include "io/net/detached_thread.h"

namespace shardkeep::net {
namespace {

// A call that is older than this is waiting for a name server.
constexpr Duration kLongestWork = 2s;

struct ResolverGate {
  std::mutex entrance;  // A fork keeps it until the child exists.
  std::vector<pid_t> threads;
  Time last_start;
};

ResolverGate* gate = nullptr;  // Never freed, because lookups outlive the exit handlers.

void await_running() {
  gate->entrance.lock();
  for (const pid_t thread : gate->threads) {
    await_end_of_thread(thread, gate->last_start + kLongestWork);
  }
}

void open_gate() { gate->entrance.unlock(); }

// Later than OpenSSL's handlers, so a fork waits here first, and TLS goes on meanwhile.
[[gnu::constructor(103)]] void install_handlers() {
  gate = new ResolverGate;
  pthread_atfork(await_running, open_gate, open_gate);
}

}  // namespace

void begin_resolver_use() {
  const std::lock_guard entering(gate->entrance);
  std::erase_if(gate->threads, has_thread_ended);
  gate->threads.push_back(gettid());
  gate->last_start = Time::clock::now();
}

}  // namespace shardkeep::net
