// The campaign's runs with drafts, by themselves.
#include "sim/campaign/drafts.h"

#include <gtest/gtest.h>

namespace shardkeep::sim {
namespace {

TEST(DraftRuns, BreakNoPromiseOfAReplacement) {
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    ASSERT_EQ(run_drafts(seed, nullptr).violation, "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace shardkeep::sim
