#include "sim/world/scheduler.h"

#include <algorithm>

namespace shardkeep::sim {

Pending Scheduler::at(Duration due, std::function<void()> fire, Lane* lane) {
  auto event = std::make_unique<Event>();
  event->due = std::max(due, now_);
  event->fire = std::move(fire);
  event->lane = lane;
  events_.insert(*event);
  return event;
}

void Scheduler::post(Duration delay, std::function<void()> fire) {
  static_cast<Event*>(after(delay, std::move(fire)).release())->posted = true;
}

void Scheduler::stop(Lane& lane) { lane.stopped_ = true; }

void Scheduler::restart(Lane& lane) {
  lane.stopped_ = false;
  events_.merge(lane.overdue_);
}

void Scheduler::run_for(Duration span) {
  run_until([] { return false; }, span);
}

bool Scheduler::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration latest = now_ + limit;
  while (!done()) {
    if (!run_next(latest)) {
      now_ = latest;
      return done();
    }
  }
  return true;
}

void Scheduler::clear() {
  while (!events_.empty()) {
    Event& event = *events_.begin();
    event.unlink();
    if (event.posted) delete &event;
  }
}

bool Scheduler::run_next(Duration latest) {
  if (events_.empty() || events_.begin()->due > latest) return false;
  Event& event = *events_.begin();
  event.unlink();
  now_ = std::max(now_, event.due);
  if (event.lane != nullptr && event.lane->stopped_) {
    event.lane->overdue_.insert(event);
    return true;
  }
  ++events_run_;
  const Pending owned(event.posted ? &event : nullptr);
  finish(event.fire);
  return true;
}

}  // namespace shardkeep::sim
