// The Executor of a real process. It spreads work on bytes over as many threads as that work needs.
//
// The pool measures the processor time that the event loop and the workers use together. While the
// loop's thread has time to spare, it does all work itself and at once, and there are no workers.
// Beyond that, large jobs go to a queue. Workers take them from there, and so does the loop's
// thread when it has no events to handle.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/intrusive/list.hpp>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "base/runtime.h"
#include "io/net/thread_limits.h"

namespace shardkeep::net {

// All calls come from the loop's thread. Workers inherit its blocked signals.
class WorkerPool final : public Executor {
 public:
  WorkerPool(boost::asio::io_context& io, Clock& clock, Counters& counters, ThreadLimits limits)
      : io_(io), clock_(clock), counters_(counters), limits_(limits) {}
  ~WorkerPool() override { stop_workers(); }

  Pending run(size_t bytes, std::function<void()> work, std::function<void()> done) override;

 private:
  struct Job;
  using Hook = boost::intrusive::list_base_hook<>;
  using Jobs = boost::intrusive::list<Hook, boost::intrusive::base_hook<Hook>>;
  using Lock = std::unique_lock<std::mutex>;

  void measure_load();
  Duration processor_time();
  void start_workers();
  void stop_workers_when_unused();
  void stop_workers();

  void serve();
  void do_first_job(Lock& lock);
  void post_turn(Lock& lock);
  void take_turn();
  void cancel(Job& job);

  boost::asio::io_context& io_;
  Clock& clock_;
  Counters& counters_;
  const ThreadLimits limits_;

  // Only the loop's thread uses these.
  std::vector<std::thread> workers_;
  size_t wanted_workers_ = 0;
  Time measured_at_{};
  Duration processor_time_{};
  bool were_workers_used_ = false;
  Pending idle_check_;

  std::mutex mutex_;  // Guards what follows, and each job's state.
  std::condition_variable woken_;
  std::condition_variable job_finished_;
  Jobs queued_;
  Jobs finished_;
  size_t awake_workers_ = 0;
  size_t waking_workers_ = 0;  // Of the awake ones, those that have yet to notice it.
  bool is_turn_posted_ = false;
  bool is_stopping_ = false;
};

}  // namespace shardkeep::net
