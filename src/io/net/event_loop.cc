#include "io/net/event_loop.h"

#include <sys/mman.h>
#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "base/check.h"
#include "io/net/rpc_client.h"
#include "io/net/rpc_server.h"
#include "io/net/timers.h"
#include "io/net/turn_meter.h"
#include "io/net/worker_pool.h"

namespace shardkeep {
namespace {

uint64_t entropy() {
  uint64_t bits = 0;
  check(getentropy(&bits, sizeof bits) == 0, "the kernel gives random numbers");
  return bits;
}

// A new process reads into fresh memory, and a fault for every 4 KiB of it costs as much as all the
// rest of the read. So it asks for the huge pages that `size` nearly fills. The system may decline.
void* allocate_buffer(size_t size, size_t capacity) {
  constexpr size_t kHugePageBytes = 2 * kMiB;
  const size_t huge_bytes = (size + kHugePageBytes / 8) / kHugePageBytes * kHugePageBytes;
  if (huge_bytes == 0) return std::malloc(capacity);
  void* data = std::aligned_alloc(kHugePageBytes, capacity);
  if (data != nullptr) madvise(data, huge_bytes, MADV_HUGEPAGE);
  return data;
}

}  // namespace

struct EventLoop::Impl {
  Impl(Credentials given, LoopOptions options) : credentials(std::move(given)), options(options) {}

  // Runs the next event, or some of the workers' work if it would have to wait for that. Returns
  // false once the loop has been stopped.
  bool await_event() {
    if (workers.may_need_help() && (io.poll_one() > 0 || (!io.stopped() && workers.help()))) {
      return true;
    }
    return io.run_one() > 0;
  }

  Credentials credentials;
  const LoopOptions options;
  // No concurrency hint: with one, posts from the loop itself could be overtaken by later ones.
  boost::asio::io_context io;
  net::Timers timers{io, [this](bool begins) { workers.allow_watches(!begins); }};
  Random random{entropy(), entropy};
  Counters counters;
  BufferPool buffers = options.has_huge_buffers ? BufferPool(allocate_buffer) : BufferPool();
  net::WorkerPool workers{io, timers, counters, options.threads, net::read_core_waits};
  Runtime runtime{timers, random, counters, buffers, workers};
  net::RpcClient caller{io,           runtime, credentials, options.connections.outgoing,
                        options.dscp, &workers};
  net::TurnMeter turns;
  Pending rest;  // Wakes the loop when the scheduler has a turn again.
};

EventLoop::EventLoop(Credentials credentials, LoopOptions options)
    : impl_(std::make_unique<Impl>(std::move(credentials), options)) {}
EventLoop::~EventLoop() = default;

Runtime& EventLoop::runtime() { return impl_->runtime; }
void EventLoop::set_token(std::string token) {
  impl_->credentials.token = std::move(token);
  impl_->caller.say_hello_again();
}

Transport& EventLoop::transport() { return impl_->caller; }
boost::asio::io_context& EventLoop::io() { return impl_->io; }
net::Scheduler& EventLoop::scheduler() { return impl_->timers.scheduler(); }
Duration EventLoop::longest_turn() const { return impl_->turns.longest(); }

Result<std::unique_ptr<Listening>> EventLoop::listen(const Address& address, Service& service,
                                                     net::MappedFile mapped) {
  return net::listen(impl_->io, impl_->runtime, scheduler(), address,
                     {.service = &service,
                      .mapped = mapped,
                      .limits = impl_->options.connections,
                      .dscp = impl_->options.dscp,
                      .workers = &impl_->workers});
}

Result<std::unique_ptr<Listening>> EventLoop::listen(const Address& address,
                                                     Authenticator& authenticator) {
  check(impl_->credentials.tls != nullptr, "a door needs TLS");
  return net::listen(impl_->io, impl_->runtime, scheduler(), address,
                     {.authenticator = &authenticator,
                      .tls = impl_->credentials.tls.get(),
                      .limits = impl_->options.connections,
                      .dscp = impl_->options.dscp,
                      .workers = &impl_->workers});
}

void EventLoop::run() {
  {
    const auto even_when_idle = boost::asio::make_work_guard(impl_->io);
    impl_->turns.start();
    while (run_one()) {
      if (impl_->options.measures_turns) impl_->turns.end_turn();
    }
  }
  impl_->io.restart();
}

bool EventLoop::run_one() {
  boost::asio::io_context& io = impl_->io;
  net::Scheduler& scheduler = impl_->timers.scheduler();
  const Time ready_at = scheduler.ready_at();
  if (ready_at == Time::max()) return impl_->await_event();
  const Time now = impl_->timers.now();
  if (ready_at > now) {
    Pending& rest = impl_->rest;
    if (!rest) rest = impl_->timers.after(ready_at - now, [&rest] { rest = nullptr; });
    return impl_->await_event();
  }
  if (scheduler.owed_at() > now && io.poll_one() > 0) return true;
  if (io.stopped()) return false;
  scheduler.take_turn();
  return true;
}

void EventLoop::stop() { impl_->io.stop(); }

void EventLoop::post(std::function<void()> work) { boost::asio::post(impl_->io, std::move(work)); }

}  // namespace shardkeep
