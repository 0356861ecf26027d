// Work of an event loop that must not delay the rest. The loop runs one task at a time, when no
// other event is ready, so a request waits for one task and not for all that are queued.
#pragma once

#include <list>

#include "base/runtime.h"

namespace shardkeep::net {

class IdleQueue {
 public:
  explicit IdleQueue(Clock& clock) : clock_(clock) {}

  // Tasks run in the order in which they were pushed.
  [[nodiscard]] Pending push(std::function<void()> work);

  // Whether there is a task, and the tasks have not used up their share of the thread's time.
  bool is_ready() const { return !tasks_.empty() && !rest_; }
  // Whether other events have had their share, so that the next task goes ahead of them.
  bool is_starved() const { return clock_.now() >= starved_at_; }
  void run_one();

 private:
  class Task;

  Clock& clock_;
  std::list<Task*> tasks_;
  Time starved_at_{};
  Time paid_until_{};  // When the tasks that have run are back within their largest share.
  Pending rest_;
};

}  // namespace shardkeep::net
