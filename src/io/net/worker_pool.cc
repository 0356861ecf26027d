#include "io/net/worker_pool.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <ctime>

#include "io/net/limits.h"

namespace shardkeep::net {
namespace {

Duration processor_time_of(pthread_t thread) {
  clockid_t clock{};
  timespec time{};
  if (pthread_getcpuclockid(thread, &clock) == 0) clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

size_t usable_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) == 0) return CPU_COUNT(&cores);
  return std::max(1U, std::thread::hardware_concurrency());
}

struct WorkerPool::Job final : Operation, Hook {
  enum class State : uint8_t { kQueued, kRunning, kFinished, kReported };

  Job(WorkerPool& pool, std::function<void()> work, std::function<void()> done)
      : pool(pool), work(std::move(work)), done(std::move(done)) {}
  ~Job() override { pool.cancel(*this); }

  WorkerPool& pool;
  std::function<void()> work;
  std::function<void()> done;
  State state = State::kQueued;
};

Pending WorkerPool::run(size_t bytes, std::function<void()> work, std::function<void()> done) {
  const bool may_share = bytes >= kMinSharedJobBytes && limits_.most_threads > 1;
  if (may_share) measure_load();
  if (!may_share || wanted_workers_ == 0) {
    work();
    return nullptr;
  }
  counters_.add("threads.shared_jobs");
  were_workers_used_ = true;
  auto job = std::make_unique<Job>(*this, std::move(work), std::move(done));
  Lock lock(mutex_);
  queued_.push_back(*job);
  // Waking a worker costs a good part of a job, so one job may always wait for the loop's thread.
  if (awake_workers_ >= wanted_workers_ || queued_.size() <= waking_workers_ + 1) {
    post_turn(lock);
  } else {
    ++awake_workers_;
    ++waking_workers_;
    lock.unlock();
    woken_.notify_one();
  }
  return job;
}

// It counts processor time, so a thread that waits for a core is not taken for a busy one: more
// threads would not help it. The number of workers falls by one in a period, to ride out a pause.
void WorkerPool::measure_load() {
  const Time now = clock_.now();
  const Duration elapsed = now - measured_at_;
  if (elapsed < kLoadPeriod) return;
  const Duration before = std::exchange(processor_time_, processor_time());
  const double busy_threads = (processor_time_ - before) / (elapsed * limits_.busy_share);
  const auto periods = static_cast<size_t>(elapsed / kLoadPeriod);
  wanted_workers_ =
      std::max(static_cast<size_t>(std::clamp<double>(busy_threads, 0, limits_.most_threads - 1)),
               wanted_workers_ - std::min(wanted_workers_, periods));
  start_workers();
  measured_at_ = now;
}

Duration WorkerPool::processor_time() {
  Duration sum = processor_time_of(pthread_self());
  for (std::thread& worker : workers_) sum += processor_time_of(worker.native_handle());
  return sum;
}

void WorkerPool::start_workers() {
  try {
    while (workers_.size() < wanted_workers_) {
      workers_.emplace_back([this] { serve(); });
      counters_.add("threads.started");
    }
  } catch (const std::system_error&) {
    wanted_workers_ = workers_.size();  // The system has no more threads to give.
  }
  if (!idle_check_ && !workers_.empty()) stop_workers_when_unused();
}

void WorkerPool::stop_workers_when_unused() {
  idle_check_ = clock_.after(kWorkerIdlePeriod, [this] {
    std::exchange(were_workers_used_, false) ? stop_workers_when_unused() : stop_workers();
  });
}

// A worker empties the queue before it stops.
void WorkerPool::stop_workers() {
  Lock lock(mutex_);
  is_stopping_ = true;
  lock.unlock();
  woken_.notify_all();
  for (std::thread& worker : workers_) {
    worker.join();
    counters_.add("threads.stopped");
  }
  workers_.clear();
  wanted_workers_ = 0;
  processor_time_ = processor_time();
  measured_at_ = clock_.now();
  idle_check_ = nullptr;
  is_stopping_ = false;
}

void WorkerPool::serve() {
  pthread_setname_np(pthread_self(), "shardkeep-work");
  Lock lock(mutex_);
  while (true) {
    woken_.wait(lock, [this] { return waking_workers_ > 0 || is_stopping_; });
    if (waking_workers_ == 0) return;
    --waking_workers_;
    while (!queued_.empty()) do_first_job(lock);
    --awake_workers_;
  }
}

void WorkerPool::do_first_job(Lock& lock) {
  Job& job = static_cast<Job&>(queued_.front());
  queued_.pop_front();
  job.state = Job::State::kRunning;
  lock.unlock();
  job.work();
  lock.lock();
  job.state = Job::State::kFinished;
  finished_.push_back(job);
  job_finished_.notify_one();
  post_turn(lock);
}

// Posting may take a system call, so it is done without the lock.
void WorkerPool::post_turn(Lock& lock) {
  if (std::exchange(is_turn_posted_, true)) return;
  lock.unlock();
  boost::asio::post(io_, [this] { take_turn(); });
  lock.lock();
}

// Only the loop's thread can report a job, and the next jobs come of those reports. So it does a
// job itself only in a turn in which it has nothing to report.
void WorkerPool::take_turn() {
  Lock lock(mutex_);
  const bool has_reports = !finished_.empty();
  for (size_t left = finished_.size(); left > 0 && !finished_.empty(); --left) {
    Job& job = static_cast<Job&>(finished_.front());
    finished_.pop_front();
    job.state = Job::State::kReported;
    lock.unlock();
    finish(job.done);
    lock.lock();
  }
  if (!has_reports && queued_.size() > waking_workers_) do_first_job(lock);
  is_turn_posted_ = false;
  if (!finished_.empty() || queued_.size() > waking_workers_) post_turn(lock);
}

void WorkerPool::cancel(Job& job) {
  Lock lock(mutex_);
  job_finished_.wait(lock, [&] { return job.state != Job::State::kRunning; });
  if (job.state == Job::State::kQueued) queued_.erase(queued_.iterator_to(job));
  if (job.state == Job::State::kFinished) finished_.erase(finished_.iterator_to(job));
}

}  // namespace shardkeep::net
