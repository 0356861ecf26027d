// Measures how long one turn of an event loop keeps its thread from all other work.
#pragma once

#include "base/runtime.h"

namespace shardkeep::net {

// It counts the thread's processor time, so that neither waiting for events nor the machine's other
// processes pass for a long turn. All calls come from the loop's thread.
class TurnMeter {
 public:
  // Reading processor time takes a system call, so it is read at most this often. The shorter turns
  // since the last reading are added to the one that is measured.
  static constexpr Duration kResolution = 500us;
  // At least as long as the time between two scrapes of the metrics.
  static constexpr Duration kWorstTurnPeriod = 1min;

  void start();
  void end_turn();
  // Of this period and the one before.
  Duration longest() const { return std::max(longest_, longest_before_); }

 private:
  Time read_at_{};
  Duration processor_time_{};
  Time period_ends_{};
  Duration longest_{};
  Duration longest_before_{};
};

}  // namespace shardkeep::net
