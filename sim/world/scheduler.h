// The simulator's event queue and virtual clock. Time jumps from one event to the next, so a long
// wait takes no real time.
#pragma once

#include <boost/intrusive/set.hpp>
#include <functional>

#include "base/runtime.h"

namespace shardkeep::sim {

class Scheduler {
  struct Event;
  using Hook =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using Events = boost::intrusive::multiset<Event, boost::intrusive::base_hook<Hook>,
                                            boost::intrusive::constant_time_size<false>>;

 public:
  class Lane;

  Scheduler() = default;
  ~Scheduler() { clear(); }

  // The time since the start of the run.
  Duration now() const { return now_; }
  uint64_t events_run() const { return events_run_; }

  // Events that are due together run in the order in which they were set.
  [[nodiscard]] Pending at(Duration due, std::function<void()> fire, Lane* lane = nullptr);
  [[nodiscard]] Pending after(Duration delay, std::function<void()> fire) {
    return at(now_ + delay, std::move(fire));
  }
  // The same, for an event that is never cancelled.
  void post(Duration delay, std::function<void()> fire);

  void stop(Lane& lane);
  // Events that fell due while the lane was stopped run next, in their order.
  void restart(Lane& lane);

  void run_for(Duration span);
  // Runs until `done` holds. Returns false if `limit` passes first.
  bool run_until(const std::function<bool()>& done, Duration limit);

  void clear();

 private:
  struct Event final : Operation, Hook {
    bool operator<(const Event& other) const { return due < other.due; }

    Duration due{};
    std::function<void()> fire;
    Lane* lane = nullptr;
    bool posted = false;  // Owned by the scheduler.
  };

  bool run_next(Duration latest);

  Duration now_{};
  uint64_t events_run_ = 0;
  Events events_;
};

// A group of events that can be stopped together, such as the timers of one process. It must
// outlive them.
class Scheduler::Lane {
 private:
  friend Scheduler;
  bool stopped_ = false;
  Events overdue_;
};

}  // namespace shardkeep::sim
