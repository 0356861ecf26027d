// Resumes after a power failure use up the cores on which other sessions work.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/flow/power_failure.h"

namespace shardkeep::sim {
namespace {

TEST_F(PowerFailure, ReadsKeepThePromiseWhileResumesUseUpTheirCores) {
  KNOWN_BUG("H7", "slowdown");
  share_slow_processors();
  EXPECT_LE(slowdown(kDisplaced), 2);
}

TEST_F(PowerFailure, ControlReadsKeepThePromiseOnSlowCoresWithoutResumes) {
  share_slow_processors();
  EXPECT_LE(slowdown(0), 2);
}

}  // namespace
}  // namespace shardkeep::sim
