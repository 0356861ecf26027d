// After a restore of etcd, some of a session's nodes cannot end their surveys, and so withhold
// their votes and take no records (R8).
#include "core/store/storage.h"
#include "tests/bugs/procedures.h"

namespace shardkeep::sim {
namespace {

class WithheldVotes : public testing::Test {
 protected:
  void restore_with_late_voters(size_t count) {
    ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
    s.wait(10s);
    late = s.holders();
    late.resize(count);
    no_survey = s.hold(from(hosts_of(late)) & requests(Request::kOkToStop));
    restore_etcd(s, s.etcd().keys().revision());
  }

  bool do_all_still_withhold() {
    return std::ranges::all_of(
        late, [](Node* node) { return node->server().store().anchor().unchecked(); });
  }

  Scenario s;
  std::vector<Node*> late;
  GatePtr no_survey;
};

TEST_F(WithheldVotes, DoNotHoldUpAWriteWhileTheOtherNodesAreAMajority) {
  restore_with_late_voters(6);
  ScriptedSession b = *s.resume("b");
  const Duration began = s.world().now();
  EXPECT_EQ(b.append("b1").outcome(), "ok");
  EXPECT_LT(s.world().now() - began, 2s);
  EXPECT_TRUE(do_all_still_withhold());
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("a0", "b1"));
}

// A demotion is a record without fragments.
TEST_F(WithheldVotes, NorADemotion) {
  restore_with_late_voters(6);
  EXPECT_EQ((*s.resume("b")).demote(0).outcome(), "ok");
  EXPECT_TRUE(do_all_still_withhold());
}

// Otherwise every restore would have all busy sessions roll at once.
TEST_F(WithheldVotes, CauseNoRollWhileTheOtherNodesAreEnoughForAWrite) {
  restore_with_late_voters(3);
  ScriptedSession b = *s.resume("b");
  for (int i = 0; i < 10; ++i, s.wait(1s)) ASSERT_TRUE(b.append("b", kCritical).ok());
  EXPECT_TRUE(do_all_still_withhold());
  EXPECT_EQ(s.position(), 0);
}

TEST_F(WithheldVotes, AreForgottenOnceTheyAreBack) {
  restore_with_late_voters(6);
  ScriptedSession b = *s.resume("b");
  for (int i = 0; i < 3; ++i, s.wait(1s)) ASSERT_EQ(*b.read(0), "a0");
  no_survey.reset();
  s.wait(10s);
  EXPECT_EQ(b.append("b1").outcome(), "ok");
  s.wait(10s);
  EXPECT_EQ(s.position(), 0);
}

}  // namespace
}  // namespace shardkeep::sim
