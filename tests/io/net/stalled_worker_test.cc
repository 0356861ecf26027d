// A worker that loses its core just as it tells the loop what it has read.
#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <thread>

#include "io/net/timers.h"
#include "io/net/worker_pool.h"

static thread_local bool stalls_in_its_next_post = false;
static std::atomic<bool> is_stalled = false;

// Asio calls this in place of the C library's, for what a thread posts.
extern "C" [[gnu::visibility("default")]] void* aligned_alloc(size_t alignment,
                                                              size_t size) noexcept {
  if (std::exchange(stalls_in_its_next_post, false)) {
    for (is_stalled = true; is_stalled;) usleep(100);
  }
  void* memory = nullptr;
  return posix_memalign(&memory, std::max(alignment, sizeof(void*)), size) == 0 ? memory : nullptr;
}

namespace shardkeep::net {
namespace {

TEST(StalledWorker, DoesNotKeepTheLoopFromTakingItsSocketsBack) {
  boost::asio::io_context io;
  Timers clock(io, [](bool /*begins*/) {});
  Counters counters;
  WorkerPool pool(io, clock, counters, {.most_threads = 2, .busy_share = 1e-9}, read_core_waits);
  while (!pool.would_watch(kMiB)) continue;
  const int socket = eventfd(0, 0);
  const Pending closing = on_destruction([socket] { close(socket); });
  bool has_ended = false;
  const auto step = [] {
    stalls_in_its_next_post = true;
    return Watcher::Progress{Watcher::Next::kEnd, true};
  };
  const auto watch =
      pool.watch({socket, step, [&](bool ended) { has_ended = ended; }}, Watcher::Next::kWait);
  eventfd_write(socket, 1);
  for (const Time end = clock.now() + 60s; !is_stalled; usleep(100)) ASSERT_LT(clock.now(), end);

  pool.allow_watches(false);
  io.poll();
  EXPECT_TRUE(has_ended);
  is_stalled = false;
}

}  // namespace
}  // namespace shardkeep::net
