// Work of an event loop that must not delay the rest. The loop runs one task at a time, when no
// other event is ready, so a request waits for one task and not for all that are queued. The
// work also gives way to other processes: while they keep the cores busy, it gets only its least
// share.
#pragma once

#include <list>

#include "base/runtime.h"

namespace shardkeep::net {

// How often a thread has been given a core, and how long it has waited for one in all.
struct CoreWaits {
  int64_t turns = 0;
  Duration waited{};
};

// Those of the calling thread, or zeros if the kernel does not say.
CoreWaits read_core_waits();

class IdleQueue {
 public:
  explicit IdleQueue(Clock& clock, std::function<CoreWaits()> core_waits = read_core_waits)
      : clock_(clock), core_waits_(std::move(core_waits)) {}

  // Tasks run in the order in which they were pushed.
  [[nodiscard]] Pending push(std::function<void()> work);

  // Whether there is a task, and the tasks have not used up their share of the thread's time.
  bool is_ready() const { return !tasks_.empty() && !rest_; }
  // Whether other events have had their share, so that the next task goes ahead of them.
  bool is_starved() const { return clock_.now() >= starved_at_; }
  void run_one();

  bool is_machine_busy(Time now);

 private:
  class Task;

  Clock& clock_;
  std::function<CoreWaits()> core_waits_;
  std::list<Task*> tasks_;
  Time starved_at_{};
  Time paid_until_{};  // When the tasks that have run are back within their largest share.
  Pending rest_;
  CoreWaits last_waits_;
  Time next_look_{};
  bool is_machine_busy_ = false;
};

}  // namespace shardkeep::net
