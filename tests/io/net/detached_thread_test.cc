// Threads that need no join, and the workers, which are such threads.
#include "io/net/detached_thread.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "tests/io/net/eager_threads.h"

namespace shardkeep::net {
namespace {

bool is_this_thread_detached() {
  pthread_attr_t attributes;
  int state = PTHREAD_CREATE_JOINABLE;
  pthread_getattr_np(pthread_self(), &attributes);
  pthread_attr_getdetachstate(&attributes, &state);
  pthread_attr_destroy(&attributes);
  return state == PTHREAD_CREATE_DETACHED;
}

TEST(DetachedThread, HasEndedOnlyOnceItsOwnStateIsGone) {
  static std::atomic<bool> is_state_gone;
  is_state_gone = false;
  DetachedThread thread([] {
    thread_local const Pending state = on_destruction([] {
      std::this_thread::sleep_for(1ms);
      is_state_gone = true;
    });
  });
  thread.await_end();
  EXPECT_TRUE(is_state_gone);
}

TEST(DetachedThread, IsWhatAWorkerRunsOn) {
  EventLoop loop({}, kEagerThreads);
  start_workers(loop);
  std::promise<bool> is_detached;
  Executor& executor = loop.runtime().executor;
  const Pending job = executor.run(
      kMiB, [&] { is_detached.set_value(is_this_thread_detached()); }, [] {});
  const Pending second = executor.run(  // A lone job would wait for the loop.
      kMiB, [] {}, [] {});
  EXPECT_TRUE(is_detached.get_future().get());
}

}  // namespace
}  // namespace shardkeep::net
