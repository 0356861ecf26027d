// Runs many seeds on many cores. Workers are processes, so that a seed that crashes is only
// reported.
#pragma once

#include <cstdint>
#include <functional>

#include "sim/campaign/run.h"

namespace shardkeep::sim {

struct Campaign {
  uint64_t first_seed = 1;
  uint64_t seeds = 1;
  unsigned jobs = 1;
  uint64_t max_failures = 10;  // Then no more seeds are begun.
  std::function<RunResult(uint64_t seed)> run = [](uint64_t seed) { return run_seed(seed); };
};

struct CampaignResult {
  uint64_t seeds_run = 0;
  uint64_t failures = 0;
  Totals counters;
};

// Prints each failure as it is found, and the progress if stderr is a terminal.
CampaignResult run_campaign(const Campaign& campaign);

}  // namespace shardkeep::sim
