// The processor time of one simulated process: until when its event loop is busy with what it has
// been charged for.
#pragma once

#include "io/net/scheduler.h"
#include "lab/fleet/network.h"

namespace shardkeep::fleet {

class Cpu {
 public:
  // `most_threads` includes the event loop's own. A spinning thread has the weight 1.
  Cpu(Host& host, uint32_t most_threads, uint32_t weight)
      : host_(host), most_threads_(most_threads), weight_(weight) {}

  // `on_bytes` is the part that worker threads can share, as in src/io/net/worker_pool.h.
  void charge(Time now, Duration serial, Duration on_bytes);

  void wake_up(Time now, Random& random);

  net::CoreWaits waits() const { return waits_; }
  Time busy_until() const { return busy_until_; }
  Duration used() const { return used_; }

 private:
  void measure_load(Time now);
  Time take_a_core(Time from, Duration work);

  Time busy_until_{};
  Duration used_{};
  Host& host_;
  const uint32_t most_threads_;
  const uint32_t weight_;
  uint32_t threads_ = 1;
  Time measured_at_{};
  Duration used_when_measured_{};
  net::CoreWaits waits_;
};

}  // namespace shardkeep::fleet
