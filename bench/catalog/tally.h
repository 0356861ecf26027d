// What the benchmark's processes share: plain counters in shared memory.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace shardkeep::catalogbench {

enum Phase : uint8_t { kWait, kColdStart, kFill, kCalmStorm, kPowerEvent, kRestart, kEnd };

enum Job : uint8_t { kSignIn, kCreate, kLookUp, kRoll, kRepair, kLateLookUp, kJobs };

struct Tally {
  static constexpr int kLongestMs = 120'000;

  struct Times {
    std::atomic<int> begun, ended, failed_tries;
    std::array<std::atomic<int>, kLongestMs> by_ms;
  };

  std::atomic<Phase> phase;
  std::array<std::atomic<int>, kEnd> processes_begun;
  std::array<std::atomic<int64_t>, kEnd> requests;  // To etcd, with all hedges and scouts.
  std::array<std::array<Times, kJobs>, kEnd> times;
};

}  // namespace shardkeep::catalogbench
