#include "sim/campaign/features.h"

#include <gmock/gmock.h>

namespace shardkeep::sim {
namespace {

using testing::Contains;
using testing::Not;

TEST(Features, CanEachBeForcedAndForbidden) {
  for (const std::string& name : all_features()) {
    for (uint64_t seed = 1; seed <= 10; ++seed) {
      EXPECT_THAT(features_of(draw_config(seed, {.with = {name}}).value()), Contains(name));
      EXPECT_THAT(features_of(draw_config(seed, {.without = {name}}).value()), Not(Contains(name)));
    }
  }
}

TEST(Features, ThatContradictEachOtherAreRefused) {
  EXPECT_FALSE(draw_config(1, {.with = {"power-cuts"}, .without = {"disks"}}));
}

}  // namespace
}  // namespace shardkeep::sim
