// The Executor of a real process. It spreads work on bytes over as many threads as that work needs.
//
// The pool measures the processor time that the event loop and the workers use together. While the
// loop's thread has time to spare, it does all work itself and at once, and there are no workers.
// Beyond that, large jobs go to a queue, and so do watched sockets whenever they are readable.
// Workers take them from there. The loop's thread helps if they are all busy and it has no events.
// If other programs leave that thread only a small part of a core, it gives away all that it can.
//
// Waking a thread costs as much as a tenth of a job, so as few as possible are awake. One idle
// worker waits for the sockets. The others sleep, and one is woken only when a task is left over.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/intrusive/list.hpp>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <vector>

#include "base/runtime.h"
#include "io/net/detached_thread.h"
#include "io/net/poller.h"
#include "io/net/scheduler.h"
#include "io/net/thread_limits.h"

namespace shardkeep::net {

// How a socket is read without the event loop.
struct Watcher {
  enum class Next : uint8_t { kRead, kWait, kEnd };
  struct Progress {
    Next next;
    bool has_news;
  };

  int socket;
  // Reads for a short time, on any thread. It must not block.
  std::function<Progress()> step;
  // Runs on the loop's thread, once for any number of steps that had news. If it says that the
  // watch has ended, that must be destroyed.
  std::function<void(bool has_ended)> report;
};

// All calls come from the loop's thread. Workers inherit its blocked signals.
class WorkerPool final : public Executor {
 public:
  WorkerPool(boost::asio::io_context& io, Clock& clock, Counters& counters, ThreadLimits limits,
             std::function<CoreWaits()> core_waits)
      : io_(io),
        clock_(clock),
        counters_(counters),
        limits_(limits),
        core_waits_(std::move(core_waits)) {}
  ~WorkerPool() override { stop_workers(); }

  Pending run(size_t bytes, std::function<void()> work, std::function<void()> done) override;

  // Whether a socket on which so many bytes are due should be watched.
  bool would_watch(size_t bytes);
  // Takes steps whenever the socket is readable, until the result is destroyed. That waits for a
  // step that has begun. The result runs jobs as the pool does, one at a time, but never during a
  // step. `would_watch` must just have said yes.
  std::unique_ptr<Executor> watch(Watcher watcher, Watcher::Next first);
  // Forbidding them also ends those that there are.
  void allow_watches(bool are_allowed);

  // The loop calls `help` in place of sleeping. It returns whether it has done any work.
  bool may_need_help() const { return may_need_help_; }
  bool help();

 private:
  using Lock = std::unique_lock<std::mutex>;
  using Hook = boost::intrusive::list_member_hook<>;

  struct Task : Operation {
    // Both are called with the lock, and release it meanwhile. `report` may destroy the task.
    virtual void work(Lock& lock) = 0;
    virtual void report(Lock& lock) = 0;

    Hook queued;
    Hook reportable;
    bool is_running = false;
  };
  template <Hook Task::*Member>
  using Tasks = boost::intrusive::list<Task, boost::intrusive::member_hook<Task, Hook, Member>>;
  struct LoopTimes {
    Time at{};
    Duration ran{};
    Duration waited{};
  };
  struct Job;
  struct Watch;
  struct Worker {
    DetachedThread thread;
    std::condition_variable woken;
    bool is_asleep = false;
  };

  void end_watches();
  bool would_share(size_t bytes);
  void measure_load();
  void measure_starvation(Time now);
  Duration processor_time();
  void start_workers();
  void stop_workers_when_unused();
  void stop_workers();

  void serve(Worker& self);
  void sleep(Worker& self, Lock& lock);
  bool has_idle_worker() const { return !sleepers_.empty() || is_poller_asleep_; }
  void wake_one(Lock& lock);
  void poll(Lock& lock, bool may_sleep);
  void queue_readable_watches(Lock& lock, bool may_sleep);
  void work_on_first(Lock& lock);
  void work_on_the_loop(Lock& lock);
  bool is_left_to_the_loop() const;
  void find_a_thread(Lock& lock);
  void wake_if_needed(Lock& lock);
  void report_later(Task& task);
  void post_turn(Lock& lock);
  void take_turn();
  void withdraw(Task& task, Lock& lock);

  boost::asio::io_context& io_;
  Clock& clock_;
  Counters& counters_;
  const ThreadLimits limits_;
  const std::function<CoreWaits()> core_waits_;  // Of the loop's thread.

  // Only the loop's thread changes these.
  std::unique_ptr<Poller> poller_;  // While there are workers.
  std::deque<Worker> workers_;
  size_t wanted_workers_ = 0;
  Time measured_at_{};
  Duration processor_time_{};
  LoopTimes loop_times_;
  bool were_workers_used_ = false;
  bool may_need_help_ = false;
  Pending idle_check_;
  bool are_watches_allowed_ = true;
  uint64_t last_key_ = Poller::kWoken;

  std::mutex mutex_;  // Guards what follows, and the state of each task.
  std::condition_variable task_stopped_;
  Tasks<&Task::queued> queued_;
  Tasks<&Task::reportable> reportable_;
  std::map<uint64_t, Watch*> watches_;
  std::vector<Worker*> sleepers_;  // The last is woken first.
  bool is_polling_ = false;
  bool is_poller_asleep_ = false;
  bool is_waking_ = false;  // A worker has been woken, and has yet to notice it.
  bool is_loop_starved_ = false;
  bool is_loop_working_ = false;
  bool is_turn_posted_ = false;
  bool is_stopping_ = false;
};

}  // namespace shardkeep::net
