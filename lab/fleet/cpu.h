// The processor time of one simulated process: until when its event loop is busy with what it has
// been charged for.
#pragma once

#include "lab/fleet/network.h"

namespace shardkeep::fleet {

class Cpu {
 public:
  // `most_threads` includes the event loop's own.
  Cpu(Host& host, uint32_t most_threads) : host_(host), most_threads_(most_threads) {}

  // `on_bytes` is the part that worker threads can share, as in src/io/net/worker_pool.h.
  void charge(Time now, Duration serial, Duration on_bytes);

  void wake_up(Time now, Random& random);

  bool is_machine_busy(Time now);  // By the rule of src/io/net/idle_queue.h.

  Time busy_until() const { return busy_until_; }
  Duration used() const { return used_; }

 private:
  void measure_load(Time now);
  Time take_a_core(Time from, Duration work);

  Time busy_until_{};
  Duration used_{};
  Host& host_;
  const uint32_t most_threads_;
  uint32_t threads_ = 1;
  Time measured_at_{};
  Duration used_when_measured_{};
  int64_t turns_ = 0;  // On a core, since it last judged whether the machine is busy.
  Duration waited_{};
  Time next_look_{};
  bool is_machine_busy_ = false;
};

// How much of a thread its idle work has had, by the rules of src/io/net/idle_queue.h.
class IdleShare {
 public:
  void on_waiting(Time now);  // For the first of the tasks that wait.
  void on_task(Time began, Time ended, bool is_machine_busy);

  Time rests_until() const { return rests_until_; }
  bool is_starved(Time now) const { return now >= starved_at_; }

 private:
  Time rests_until_{};
  Time starved_at_{};
  Time paid_until_{};
};

}  // namespace shardkeep::fleet
