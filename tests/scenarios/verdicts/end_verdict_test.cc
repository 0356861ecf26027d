#include "core/session/log/end_verdict.h"

#include <gtest/gtest.h>

namespace shardkeep {
namespace {

using enum EndVerdict;

// Of the slots that are left, `cold` are cold, and `given_up` of the warm ones are given up.
struct Count {
  int slots = 14;
  int gone = 0;
  int given_up = 0;
  int cold = 0;
  int cold_given_up = 0;
};

EndVerdict verdict(Count count, EndFacts facts = {}) {
  facts.quorum = {count.slots, 3};
  facts.left = {count.slots - count.gone - count.cold, count.cold};
  facts.awaited = {facts.left.warm - count.given_up, count.cold - count.cold_given_up};
  return verdict_on(facts);
}

constexpr EndFacts kHasWaited{.has_waited = true};

TEST(EndVerdict, FollowsFromTheFacts) {
  EXPECT_EQ(verdict({.gone = 6}, kHasWaited), kKeepTrying);
  EXPECT_EQ(verdict({.gone = 7}), kLost);
  EXPECT_EQ(verdict({.slots = 15, .gone = 7}, kHasWaited), kKeepTrying);
  EXPECT_EQ(verdict({.slots = 15, .gone = 8}), kLost);
  EXPECT_EQ(verdict({.gone = 6, .given_up = 1}), kKeepTrying);
  EXPECT_EQ(verdict({.gone = 6, .given_up = 1}, kHasWaited), kSilent);

  EndFacts rolling{.has_successors = true};
  EXPECT_EQ(verdict({.gone = 7}, rolling), kLost);
  rolling.is_for_an_application = true;
  EXPECT_EQ(verdict({.gone = 7}, rolling), kKeepTrying);
  rolling.has_waited = true;
  EXPECT_EQ(verdict({.gone = 7}, rolling), kUnsealed);

  EndFacts rolled_back{.awaits_recovery = true};
  EXPECT_EQ(verdict({.gone = 14}, rolled_back), kLost);
  rolled_back.is_for_an_application = true;
  EXPECT_EQ(verdict({.gone = 14}, rolled_back), kKeepTrying);
  rolled_back.has_waited = true;
  EXPECT_EQ(verdict({.gone = 14}, rolled_back), kUnrecovered);
}

TEST(EndVerdict, NeedsAllButTOfTheVotesUnlessAMajorityAreWarm) {
  EXPECT_EQ(verdict({.gone = 3, .cold = 11}, kHasWaited), kKeepTrying);
  EXPECT_EQ(verdict({.gone = 4, .cold = 10}), kLost);
  EXPECT_EQ(verdict({.gone = 4, .cold = 3}), kLost);
  EXPECT_EQ(verdict({.gone = 4, .cold = 2}, kHasWaited), kKeepTrying);
  EXPECT_EQ(verdict({.gone = 3, .cold = 11, .cold_given_up = 1}, kHasWaited), kSilent);
  EXPECT_EQ(verdict({.given_up = 4, .cold = 10}, kHasWaited), kSilent);
}

TEST(EndVerdict, IsNotLostWhileARecoveryMayBeExact) {
  EXPECT_EQ(verdict({.gone = 14}, {.may_be_whole = true}), kKeepTrying);
  EXPECT_EQ(verdict({.gone = 14}, {.has_waited = true, .may_be_whole = true}), kWhole);
}

TEST(EndVerdict, IsNeverLostForSilenceAlone) {
  for (int slots = 1; slots <= 32; ++slots) {
    for (int gone = 0; slots - gone > slots / 2; ++gone)
      EXPECT_NE(verdict({slots, gone, slots - gone}, kHasWaited), kLost);
  }
}

}  // namespace
}  // namespace shardkeep
