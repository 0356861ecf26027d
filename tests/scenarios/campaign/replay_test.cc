#include <gtest/gtest.h>

#include <sstream>

#include "sim/campaign/run.h"

namespace shardkeep::sim {
namespace {

std::string trace_of(uint64_t seed) {
  std::ostringstream trace;
  run_seed(seed, &trace);
  return trace.str();
}

// The second run finds the heap in another state, so an order that depends on addresses shows.
TEST(Replay, ASeedGivesTheSameRunMessageForMessage) {
  std::string previous;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const std::string first = trace_of(seed);
    EXPECT_TRUE(first == trace_of(seed)) << "seed " << seed;
    EXPECT_TRUE(first != previous);
    previous = first;
  }
}

TEST(Replay, TracingChangesNothing) {
  for (uint64_t seed = 21; seed <= 30; ++seed) {
    std::ostringstream trace;
    EXPECT_EQ(run_seed(seed).counters, run_seed(seed, &trace).counters) << "seed " << seed;
  }
}

}  // namespace
}  // namespace shardkeep::sim
