#include "io/net/turn_meter.h"

#include <ctime>

namespace shardkeep::net {
namespace {

Duration processor_time_of_this_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

void TurnMeter::start() { processor_time_ = processor_time_of_this_thread(); }

void TurnMeter::end_turn() {
  const Time now = std::chrono::steady_clock::now();
  if (now - read_at_ < kResolution) return;
  read_at_ = now;
  if (now >= period_ends_) {
    period_ends_ = now + kWorstTurnPeriod;
    longest_before_ = std::exchange(longest_, {});
  }
  const Duration before = std::exchange(processor_time_, processor_time_of_this_thread());
  longest_ = std::max(longest_, processor_time_ - before);
}

}  // namespace shardkeep::net
