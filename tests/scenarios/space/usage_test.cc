// Who uses the space, and removing the sessions that are lost.
#include "core/session/usage.h"

#include "core/session/sessions.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

Usage usage_of(Scenario& s, const std::string& prefix, UsageBy by) {
  const Future<Usage> usage(s.world());
  const Pending call =
      ask_for_usage(s.client("du").context(), prefix, by, kScriptTimeout, usage.callback());
  return *usage;
}

TEST(Usage, CountsParityAndNeedsNoEtcdButSaysHowManyNodesAreSilent) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append(std::string(800'000, 'x')).ok());
  ASSERT_TRUE(s.create("a", {.draft = true}).append(std::string(400'000, 'x'), kCritical).ok());
  s.wait(10s);
  s.stop_etcd();
  const Usage usage = usage_of(s, "", UsageBy::kSession);
  EXPECT_NEAR(usage.bytes, 1'630'000, 30'000);
  ASSERT_EQ(usage.parts.size(), 1);
  EXPECT_EQ(usage.parts[0].name, kName);
  EXPECT_EQ(usage.silent_nodes, 0);
  EXPECT_EQ(usage_of(s, "other", UsageBy::kTotal).bytes, 0);
  s.holders()[0]->crash();
  const Usage partial = usage_of(s, "", UsageBy::kTotal);
  EXPECT_LT(partial.bytes, usage.bytes);
  EXPECT_EQ(partial.silent_nodes, 1);
}

TEST(Usage, OfMoreSessionsThanFitAPageCountsEachWholeAndOnce) {
  Scenario s({.arena_bytes = 4 * kMiB});
  for (int i = 0; i < 1500; ++i)
    (*ScriptedSession::create(s.client("a"), std::to_string(i))).close();
  const Usage usage = usage_of(s, "", UsageBy::kSession);
  EXPECT_EQ(usage.parts.size(), 1500);
  EXPECT_EQ(usage.bytes, usage_of(s, "", UsageBy::kTotal).bytes);
}

class RemovingTheLost : public testing::Test {
 protected:
  Future<LostSessions> start(const std::string& prefix = "") {
    Future<LostSessions> lost(s.world());
    call = delete_lost_sessions(s.client("rm").context(), prefix, kScriptTimeout, lost.callback());
    return lost;
  }

  Scenario s;
  ScriptedSession owner = s.create("a");
  Pending call;
};

TEST_F(RemovingTheLost, TakesThoseUnderThePrefixAndFencesNoOther) {
  power_cycle(s.holders());
  s.wait(30s);
  ScriptedSession sound = *ScriptedSession::create(s.client("a"), "sound");
  EXPECT_THAT((*start("so")).removed, ElementsAre());
  EXPECT_THAT((*start("s")).removed, ElementsAre(kName));
  EXPECT_EQ(s.open("b").outcome(), "not_found");
  EXPECT_TRUE(sound.append("x").ok());
}

TEST_F(RemovingTheLost, LeavesOneWhoseNodesAreOnlySilent) {
  const std::vector<Node*> holders = s.holders();
  for (Node* node : holders) node->crash();
  const LostSessions lost = *start();
  ASSERT_EQ(lost.undecided.size(), 1);
  EXPECT_EQ(lost.undecided[0].second.code, ErrorCode::kLostForNow);
  for (Node* node : holders) node->start();
  s.wait(10s);
  EXPECT_TRUE(owner.append("x").ok());
}

TEST_F(RemovingTheLost, LeavesOneThatIsRecoveredMeanwhile) {
  power_cycle(s.holders());
  s.wait(30s);
  GatePtr late = s.hold(requests(Request::kRemove));
  const Future<LostSessions> lost = start();
  ASSERT_TRUE(s.until_held(late));
  const Future<Recovery> recovery(s.world());
  s.client("b").recover(kName, {}, kScriptTimeout, recovery.callback());
  ASSERT_TRUE(recovery.ok());
  late.reset();
  EXPECT_THAT((*lost).removed, ElementsAre());
  EXPECT_TRUE(s.resume("b").ok());
}

}  // namespace
}  // namespace shardkeep::sim
