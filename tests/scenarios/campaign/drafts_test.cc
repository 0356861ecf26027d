// The campaign's runs with drafts, by themselves.
#include "sim/campaign/drafts.h"

#include <gtest/gtest.h>

namespace shardkeep::sim {
namespace {

// Each case has ten seeds, so that none takes long under a sanitizer.
constexpr uint64_t kSeedsPerCase = 10;

class DraftRuns : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(FromSeed, DraftRuns, testing::Range<uint64_t>(1, 151, kSeedsPerCase));

TEST_P(DraftRuns, BreakNoPromiseOfAReplacement) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerCase; ++seed) {
    ASSERT_EQ(run_drafts(seed, nullptr).violation, "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace shardkeep::sim
