#include "app/daemon/priority.h"

#include <fmt/core.h>
#include <sched.h>
#include <sys/resource.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <system_error>

#include "app/daemon/fatal_error.h"
#include "io/net/worker_pool.h"

namespace shardkeep {
namespace {

// This weighs nine ordinary threads (journal/decisions/flow/scheduler.md).
constexpr int kNiceWhenBusy = -10;
// The verdict changes after so many looks in a row, which outlast the resumes of a few racks'
// sessions (journal/bugs/flow/bug-H7-others-latency.md). Cores are busy if idle for less than that
// share.
constexpr Duration kLookPeriod = 250ms;
constexpr int kLooksUntilBusy = 2;
constexpr int kLooksUntilFree = 8;
constexpr double kLeastIdleShare = 0.15;
// etcd is quick again as soon as the nodes give way, so that is no sign that they may stop doing
// so.
constexpr Duration kGiveWayToEtcdFor = 10s;
// On a busy machine, repair takes up to a third of a node's thread. So with more nodes than this it
// can fill all cores, and would go ahead of their clients
// (journal/runs/power-cut-with-cold-votes.md).
constexpr size_t kMostNodesPerCore = 3;

// Linux keeps the value for each thread, and a new thread has that of its parent.
std::error_code renice(int nice) {
  if (setpriority(PRIO_PROCESS, 0, nice) != 0) return {errno, std::generic_category()};
  std::error_code error;
  for (std::filesystem::directory_iterator thread("/proc/self/task", error);
       !error && thread != end(thread); thread.increment(error)) {
    setpriority(PRIO_PROCESS, std::stoi(thread->path().filename()), nice);
  }
  return {};
}

struct Ticks {
  double idle = 0;
  double all = 0;
};

// Of the cores that this thread may use, since the machine started.
Ticks read_ticks() {
  cpu_set_t usable;
  const bool is_known = sched_getaffinity(0, sizeof usable, &usable) == 0;
  Ticks sum;
  std::ifstream file("/proc/stat");
  std::string rest;
  for (std::string name; std::getline(file, rest) >> name && name.starts_with("cpu");) {
    std::array<double, 8> ticks{};
    for (double& count : ticks) file >> count;
    if (is_known && !CPU_ISSET(std::stoul(name.substr(3)), &usable)) continue;
    sum.idle += ticks[3] + ticks[4];  // The second is idle too, while a disk is at work.
    sum.all += std::reduce(ticks.begin(), ticks.end());
  }
  return sum;
}

class CoreWatch final : public Operation {
 public:
  CoreWatch(Clock& clock, std::function<Time()> etcd_was_slow_at,
            std::function<size_t()> nodes_here)
      : clock_(clock),
        etcd_was_slow_at_(std::move(etcd_was_slow_at)),
        nodes_here_(std::move(nodes_here)) {
    look();
  }

 private:
  void look() {
    timer_ = clock_.after(kLookPeriod, [this] { look(); });
    const Ticks before = std::exchange(ticks_, read_ticks());
    const bool seems_busy = ticks_.idle - before.idle < kLeastIdleShare * (ticks_.all - before.all);
    dissents_ = seems_busy == is_busy_ ? 0 : dissents_ + 1;
    if (dissents_ >= (is_busy_ ? kLooksUntilFree : kLooksUntilBusy)) {
      is_busy_ = seems_busy;
      dissents_ = 0;
    }
    const int nice = is_busy_ && !must_give_way() ? kNiceWhenBusy : 0;
    if (std::exchange(nice_, nice) != nice && renice(nice)) timer_ = nullptr;
  }

  bool must_give_way() const {
    return etcd_was_slow_at_() > clock_.now() - kGiveWayToEtcdFor ||
           nodes_here_() > kMostNodesPerCore * net::usable_cores();
  }

  Clock& clock_;
  const std::function<Time()> etcd_was_slow_at_;
  const std::function<size_t()> nodes_here_;
  Ticks ticks_ = read_ticks();
  bool is_busy_ = false;
  int dissents_ = 0;
  int nice_ = 0;
  Pending timer_;
};

}  // namespace

void set_nice(int nice) {
  if (const std::error_code error = renice(nice)) {
    throw FatalError(ErrorCode::kInvalid,
                     fmt::format("--nice {}: {}. It needs CAP_SYS_NICE, or a higher `ulimit -e`",
                                 nice, error.message()));
  }
}

Pending go_first_while_busy(Clock& clock, std::function<Time()> etcd_was_slow_at,
                            std::function<size_t()> nodes_here) {
  if (getpriority(PRIO_PROCESS, 0) != 0) return nullptr;
  return std::make_unique<CoreWatch>(clock, std::move(etcd_was_slow_at), std::move(nodes_here));
}

}  // namespace shardkeep
