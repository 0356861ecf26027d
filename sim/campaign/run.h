// One seed, from an empty cluster through faults and healing to an empty cluster again.
#pragma once

#include <cstdint>
#include <map>
#include <ostream>
#include <string>

namespace shardkeep::sim {

using Totals = std::map<std::string, uint64_t>;

struct RunResult {
  std::string violation;  // Empty if the promises held.
  Totals counters;
};

RunResult run_seed(uint64_t seed, std::ostream* trace = nullptr);

}  // namespace shardkeep::sim
