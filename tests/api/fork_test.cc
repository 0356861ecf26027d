// A fork at every point at which another thread's write allocates memory, and so may hold a lock.
#include <sys/wait.h>

#include <atomic>
#include <cstdlib>
#include <thread>

#include "tests/cluster/fixture.h"

// The sanitizers have allocators of their own.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

namespace {

thread_local int allocations_until_a_pause = 0;
std::atomic<bool> is_paused = false;

void pause_for_the_fork() {
  is_paused = true;
  while (is_paused) usleep(100);
}

}  // namespace

[[gnu::noinline]] void* operator new(size_t bytes) {
  if (allocations_until_a_pause > 0 && --allocations_until_a_pause == 0) pause_for_the_fork();
  if (void* memory = std::malloc(bytes)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t /*bytes*/) noexcept {
  std::free(memory);
}

namespace shardkeep::rig {
namespace {

using Fork = ClusterTest;

TEST_F(Fork, BesideAThreadThatStartsAWriteLeavesAHandleThatFailsAndDoesNotHang) {
  start();
  Client client = cluster->connect();
  bool was_in_the_call = true;
  for (int allocation = 1; was_in_the_call; ++allocation) {
    Session session = must(client.resume("s"));
    const std::jthread writer([&] {
      allocations_until_a_pause = allocation;
      session.truncate_async(0, {}, {});
      was_in_the_call = std::exchange(allocations_until_a_pause, 0) == 0;
      if (!was_in_the_call) pause_for_the_fork();
    });
    while (!is_paused) usleep(100);
    const pid_t child = fork();
    if (child == 0) {
      alarm(30);
      session.truncate_async(0, {}, [](const Status& outcome) { _exit(outcome ? 1 : 0); });
      _exit(1);
    }
    is_paused = false;
    int status = 0;
    waitpid(child, &status, 0);
    ASSERT_EQ(status, 0) << "at allocation " << allocation << ": " << strsignal(WTERMSIG(status));
  }
}

TEST_F(Fork, LeavesTheChildTheTrueSizeAndOptions) {
  start();
  Session session = must(cluster->connect().create("other", {.critical_first = 5}));
  must(session.append({}));
  must(session.set_ttl(1h));
  const pid_t child = fork();
  if (child == 0) {
    const SessionOptions options = session.options();
    _exit(session.size() == 1 && options.critical_first == 5 && options.ttl == 1h ? 0 : 1);
  }
  int status = 0;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace shardkeep::rig

#endif
