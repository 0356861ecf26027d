// Threads that need no join. A program may exit while its client is at work, and ThreadSanitizer
// then calls any thread leaked that has ended and has yet to be joined or detached
// (journal/bugs/libraries/bug-T4060-threads-left-unjoined-at-exit.md).
#pragma once

#include <pthread.h>
#include <sys/types.h>

#include <functional>
#include <future>

#include "base/runtime.h"

namespace shardkeep::net {

// It is detached from its start, and runs on if this is destroyed. It inherits its creator's name
// and blocked signals.
class DetachedThread {
 public:
  DetachedThread() = default;
  // Throws std::system_error if the system has no thread to give.
  explicit DetachedThread(std::function<void()> body);

  // Valid only until the body returns.
  pthread_t handle() const { return handle_; }
  // Does what a join would. It returns at once if there is no thread.
  void await_end();

 private:
  pthread_t handle_{};
  std::future<pid_t> id_once_done_;
};

// Whether the thread of this process with that `gettid` is gone, with its thread-local state.
bool has_thread_ended(pid_t id);
// Waits for that, but not beyond `until`, because a later thread may have been given the id.
void await_end_of_thread(pid_t id, Time until);

}  // namespace shardkeep::net
