// The simulated environment of all processes: time, the network and randomness.
//
// The same seed and the same script give the same run. Declare the world first, so that it is
// destroyed after everything that runs in it.
#pragma once

#include <deque>
#include <functional>
#include <string>

#include "sim/world/network.h"
#include "sim/world/process.h"
#include "sim/world/scheduler.h"
#include "sim/world/trace.h"

namespace shardkeep::sim {

class World {
 public:
  explicit World(uint64_t seed = 1);
  ~World();

  // Starts a process on the named host. The world owns it, even after it has been killed.
  Process& spawn(const std::string& host, int64_t skew_ppm = 0);

  Duration now() const { return scheduler_.now(); }
  void run_for(Duration span) { scheduler_.run_for(span); }
  // Runs until `done` holds. Returns false if `limit` passes first.
  bool run_until(const std::function<bool()>& done, Duration limit = 60s) {
    return scheduler_.run_until(done, limit);
  }

  // From now on, half of the processes run their executor's jobs a little later, as if on a worker
  // thread. That reorders messages, so scripts that rely on an order leave it off.
  void defer_jobs() { defers_jobs_ = true; }
  bool defers_jobs() const { return defers_jobs_; }

  Scheduler& scheduler() { return scheduler_; }
  Network& network() { return network_; }
  Trace& trace() { return trace_; }
  Random& random() { return random_; }
  BufferPool& buffers() { return buffers_; }
  // The counters are shared by all processes.
  Counters& counters() { return counters_; }
  uint64_t count(std::string_view counter) const;

 private:
  Random random_;
  Counters counters_;
  BufferPool buffers_;
  Scheduler scheduler_;
  Trace trace_{scheduler_};
  Network network_{scheduler_, trace_, random_.next()};
  bool defers_jobs_ = false;
  std::deque<Process> processes_;
};

}  // namespace shardkeep::sim
