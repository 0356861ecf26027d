#include "io/net/idle_queue.h"

#include <algorithm>
#include <fstream>

#include "io/net/limits.h"

namespace shardkeep::net {

class IdleQueue::Task final : public Operation {
 public:
  Task(std::list<Task*>& tasks, std::function<void()> work)
      : tasks_(tasks), place_(tasks.insert(tasks.end(), this)), work_(std::move(work)) {}
  ~Task() override { leave_queue(); }

  void run() {
    leave_queue();
    finish(work_);
  }

 private:
  void leave_queue() {
    if (place_ != tasks_.end()) tasks_.erase(std::exchange(place_, tasks_.end()));
  }

  std::list<Task*>& tasks_;
  std::list<Task*>::iterator place_;
  std::function<void()> work_;
};

CoreWaits read_core_waits() {
  int64_t ran_ns = 0;
  int64_t waited_ns = 0;
  int64_t turns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> ran_ns >> waited_ns >> turns;
  return {turns, std::chrono::nanoseconds(waited_ns)};
}

Pending IdleQueue::push(std::function<void()> work) {
  if (tasks_.empty()) starved_at_ = std::max(starved_at_, clock_.now() + kIdleBurst);
  return std::make_unique<Task>(tasks_, std::move(work));
}

// The time that a task waited for a core counts as its own, so a busy host does less of this work.
void IdleQueue::run_one() {
  const Time began = clock_.now();
  tasks_.front()->run();
  const Time ended = clock_.now();
  const Duration took = std::min(ended - began, kLongestIdleCharge);
  starved_at_ = ended + (kIdleLeastOneIn - 1) * took;
  paid_until_ = std::max(paid_until_, began) +
                (is_machine_busy(ended) ? took * kIdleLeastOneIn : took * 100 / kIdleMostPercent);
  if (paid_until_ - ended > kIdleBurst) {
    rest_ = clock_.after(paid_until_ - ended, [this] { rest_ = nullptr; });
  }
}

// A thread that has to queue for a core shows that there is no free one. Every moment that it runs
// is then taken from another thread.
bool IdleQueue::is_machine_busy(Time now) {
  if (now < next_look_) return is_machine_busy_;
  next_look_ = now + kCoreWaitsPeriod;
  const CoreWaits before = std::exchange(last_waits_, core_waits_());
  is_machine_busy_ =
      last_waits_.turns > before.turns &&
      last_waits_.waited - before.waited > (last_waits_.turns - before.turns) * kLongestWakeUp;
  return is_machine_busy_;
}

}  // namespace shardkeep::net
