#include "core/session/log/end_verdict.h"

#include <gtest/gtest.h>

namespace shardkeep {
namespace {

using enum EndVerdict;

TEST(EndVerdict, FollowsFromTheFacts) {
  const std::vector<std::pair<EndFacts, EndVerdict>> cases{
      {{.slots = 14, .gone = 6, .has_waited = true}, kKeepTrying},
      {{.slots = 14, .gone = 7}, kLost},
      {{.slots = 15, .gone = 7, .has_waited = true}, kKeepTrying},
      {{.slots = 15, .gone = 8}, kLost},
      {{.slots = 14, .gone = 6, .given_up = 1}, kKeepTrying},
      {{.slots = 14, .gone = 6, .given_up = 1, .has_waited = true}, kSilent},
      {{.slots = 14, .gone = 7, .has_successors = true}, kLost},
      {{.slots = 14, .gone = 7, .is_for_an_application = true, .has_successors = true},
       kKeepTrying},
      {{.slots = 14,
        .gone = 7,
        .has_waited = true,
        .is_for_an_application = true,
        .has_successors = true},
       kUnsealed},
      {{.slots = 14, .gone = 14, .awaits_recovery = true}, kLost},
      {{.slots = 14, .gone = 14, .is_for_an_application = true, .awaits_recovery = true},
       kKeepTrying},
      {{.slots = 14,
        .gone = 14,
        .has_waited = true,
        .is_for_an_application = true,
        .awaits_recovery = true},
       kUnrecovered},
      {{.slots = 14, .gone = 7, .may_be_revived = true}, kRevive},
      {{.slots = 14, .gone = 7, .awaits_recovery = true, .may_be_revived = true}, kLost},
      {{.slots = 14, .gone = 6, .may_be_revived = true, .presumed_dead = 1}, kRevive},
      {{.slots = 14, .gone = 6, .has_waited = true, .presumed_dead = 1}, kKeepTrying},
      {{.slots = 14, .gone = 6, .given_up = 1, .may_be_revived = true}, kKeepTrying},
      {{.slots = 14, .gone = 6, .given_up = 1, .has_waited = true, .may_be_revived = true},
       kRevive},
  };
  for (size_t i = 0; i < cases.size(); ++i) {
    EXPECT_EQ(verdict_on(cases[i].first), cases[i].second) << "case " << i;
  }
}

TEST(EndVerdict, IsNeverLostForSilenceAlone) {
  for (int slots = 1; slots <= 32; ++slots) {
    for (int gone = 0; slots - gone > slots / 2; ++gone) {
      EXPECT_NE(verdict_on({slots, gone, slots - gone, /*has_waited=*/true}), kLost);
    }
  }
}

}  // namespace
}  // namespace shardkeep
