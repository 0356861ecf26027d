// The order in which a thread does its work, across all of its connections.
//
// Votes and working sessions' reads and writes are served as they arrive, and never come here. All
// else waits for a turn, which the thread takes when no such event is ready: first the pieces of
// resumes, and then background work. Each of those two levels has a least share of the thread.
//
// It has no clock or socket of its own, so the fleet simulator runs it too.
#pragma once

#include <map>
#include <optional>

#include "base/runtime.h"

namespace shardkeep::wire {
class Request;
enum Priority : int;
}  // namespace shardkeep::wire

namespace shardkeep::net {

// A task's place in the order. A less urgent task is treated as if it had arrived later, by a
// bounded time. So shorter resumes overtake a long one, but cannot starve it.
struct Rank {
  enum class Level : uint8_t { kResume, kBackground };

  Level level;
  Time due;
  auto operator<=>(const Rank&) const = default;
};

// Returns nothing for a request that is served as it arrives.
std::optional<Rank> rank_of(const wire::Request& request, Time arrived);
Rank rank_of_idle_work(Time arrived);
// Such a hint ranks behind other background work, and a later one for its session replaces it.
bool is_a_bulky_hint(const wire::Request& request);

// How often a thread has been given a core, and how long in all it has waited for one and had one.
struct CoreWaits {
  int64_t turns = 0;
  Duration waited{};
  Duration ran{};
};

class Scheduler {
 public:
  Scheduler(std::function<Time()> now, std::function<CoreWaits()> core_waits)
      : now_(std::move(now)), core_waits_(std::move(core_waits)) {}

  // Tasks of equal rank run in the order in which they were pushed.
  [[nodiscard]] Pending push(Rank rank, std::function<void()> work);

  // From when a turn may be taken if no event is ready, and from when it goes ahead of events. Both
  // are Time::max() while no task waits.
  Time ready_at() const;
  Time owed_at() const;
  // Runs one task, or several very short ones. A turn must be ready.
  void take_turn();

  // Whether the thread has lately had to queue for a core.
  bool is_machine_busy();
  double core_share();  // As in Clock.

 private:
  class Task;

  struct Queue {
    Time ready_at() const { return tasks.empty() ? Time::max() : rests_until; }
    Time owed_at() const { return std::max(ready_at(), starved_at); }

    std::multimap<Time, Task*> tasks;
    Time starved_at{};
    Time rests_until{};
  };

  void rest_background(Time began, Time ended, Duration took);

  std::function<Time()> now_;
  std::function<CoreWaits()> core_waits_;
  Queue resumes_;
  Queue background_;
  Time paid_until_{};  // When the background work that has run is back within its largest share.
  CoreWaits last_waits_;
  Time next_look_{};
  bool is_machine_busy_ = false;
  CoreWaits waits_of_last_share_;
  double core_share_ = 1;
};

}  // namespace shardkeep::net
