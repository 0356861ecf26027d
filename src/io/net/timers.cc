#include "io/net/timers.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <fstream>

#include "io/net/limits.h"

namespace shardkeep::net {

CoreWaits read_core_waits() {
  int64_t ran_ns = 0;
  int64_t waited_ns = 0;
  int64_t turns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> ran_ns >> waited_ns >> turns;
  return {turns, std::chrono::nanoseconds(waited_ns), std::chrono::nanoseconds(ran_ns)};
}

class Timers::Timer final : public Operation {
 public:
  Timer(Queue& queue, Time due, std::function<void()> fire)
      : queue_(queue), place_(queue.emplace(due, this)), fire_(std::move(fire)) {}
  ~Timer() override { leave_queue(); }

  void fire() {
    leave_queue();
    finish(fire_);
  }

 private:
  void leave_queue() {
    if (place_ != queue_.end()) queue_.erase(std::exchange(place_, queue_.end()));
  }

  Queue& queue_;
  Queue::iterator place_;
  std::function<void()> fire_;
};

Pending Timers::after(Duration delay, std::function<void()> fire) {
  const Time start = now();
  const Time due = start + std::clamp(delay, Duration::zero(), Time::max() - start);
  auto timer = std::make_unique<Timer>(queue_, due, std::move(fire));
  wake_by(due);
  return timer;
}

void Timers::wake_by(Time due) {
  if (waking_) return;
  if (due <= now()) {
    waking_ = true;
    boost::asio::post(io_, [this] { wake(); });
  } else if (due < alarm_at_) {
    alarm_at_ = due;
    alarm_.expires_at(due);
    alarm_.async_wait([this](boost::system::error_code replaced) {
      if (replaced) return;
      alarm_at_ = Time::max();
      if (!std::exchange(waking_, true)) wake();
    });
  }
}

void Timers::wake() {
  const Time until = now();
  const bool stalled = !queue_.empty() && until - queue_.begin()->first > kStall;
  if (stalled) on_stall_(true);
  fire_after_turns(stalled ? kTurnsAfterStall : 0, until);
}

void Timers::fire_after_turns(int turns, Time until) {
  if (turns > 0) {
    boost::asio::post(io_, [this, turns, until] { fire_after_turns(turns - 1, until); });
    return;
  }
  on_stall_(false);
  while (!queue_.empty() && queue_.begin()->first <= until) queue_.begin()->second->fire();
  waking_ = false;
  if (!queue_.empty()) wake_by(queue_.begin()->first);
}

}  // namespace shardkeep::net
