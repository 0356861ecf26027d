#include "lab/fleet/cpu.h"

#include <algorithm>

#include "io/net/limits.h"
#include "io/net/thread_limits.h"
#include "lab/fleet/costs.h"

namespace shardkeep::fleet {

// Beside spinning threads, it waits for a slice of each whenever it has used up one of its own. So
// a thread with little to do is seldom held up, and one with much gets its fair share of the core.
void Cpu::charge(Time now, Duration serial, Duration on_bytes) {
  if (serial + on_bytes == Duration{}) return;
  measure_load(now);
  const Duration used_before = std::exchange(used_, used_ + serial + on_bytes);
  const Duration slice = weight_ * kSchedulerSlice;
  const int64_t slices_ended = used_ / slice - used_before / slice;
  const Time from = std::max(busy_until_, now);
  for (uint32_t worker = 1; worker < threads_; ++worker) take_a_core(from, on_bytes / threads_);
  busy_until_ = take_a_core(from, serial + on_bytes / threads_) +
                slices_ended * host_.spinning_threads_per_core * kSchedulerSlice;
  waits_.turns += from == now ? 1 : 0;
  waits_.waited += busy_until_ - from - serial - on_bytes / threads_;
}

void Cpu::wake_up(Time now, Random& random) {
  charge(now, costs.per_wake_up, {});
  if (costs.longest_stall == 0s || random.below(50) != 0) return;
  busy_until_ = std::max(busy_until_, now) + Duration(random.below(costs.longest_stall.count()));
}

// The worker pool's rule: one more thread whenever all were busy enough in the last period.
void Cpu::measure_load(Time now) {
  const Duration elapsed = now - measured_at_;
  if (most_threads_ == 1 || elapsed < net::kLoadPeriod) return;
  const double busy_threads =
      (used_ - used_when_measured_) / (elapsed * net::ThreadLimits().busy_share);
  threads_ = static_cast<uint32_t>(std::min<double>(1 + busy_threads, most_threads_));
  measured_at_ = now;
  used_when_measured_ = used_;
}

// Returns when the work ends. Of the cores that are free by `from`, it takes the one that was busy
// last, which leaves the others to processes that can begin earlier.
Time Cpu::take_a_core(Time from, Duration work) {
  if (!host_.rack.cores) return from + work;
  Time& core = *std::ranges::min_element(*host_.rack.cores, {}, [from](Time free_at) {
    return std::pair(std::max(free_at, from), from - free_at);
  });
  return core = std::max(core, from) + work;
}

}  // namespace shardkeep::fleet
