// A recovery that fails harms neither the session nor its owner.
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

using Texts = std::vector<std::string>;

// Only processes crash, in the middle of a roll, and an operator tries to recover the session. It
// must leave the reserved successor as it is, since the roll is finished when the nodes are back.
class FailedRecovery : public testing::Test {
 protected:
  Texts after_an_outage(bool tries_to_recover) {
    EXPECT_TRUE(s.create("a").append("a0", kCritical).ok());
    const std::vector<Node*> first = s.holders();
    GatePtr closing = s.hold(closed_marks());
    first[0]->crash();  // The steward begins a roll.
    EXPECT_TRUE(s.world().run_until([&] { return !closing->held().empty(); }, 5min));
    std::vector<Node*> staying = holders_of(s, s.manifest(kName)->successors(0));
    std::ranges::stable_sort(staying, {},
                             [&](Node* node) { return std::ranges::count(first, node); });
    staying.resize(8);
    for (Node& node : s.nodes()) {
      if (std::ranges::count(staying, &node) == 0) node.crash();
    }
    closing->drop();
    closing.reset();
    s.wait(1min);
    if (tries_to_recover) {
      EXPECT_EQ(recover(s).outcome(), "lost_for_now");
    }
    for (Node& node : s.nodes()) {
      if (!node.is_up()) node.start();
    }
    s.wait(10min);
    const Result<ScriptedSession> resumed = s.resume("b").wait();
    return resumed ? ScriptedSession(*resumed).blocks() : std::vector{resumed.error().message};
  }

  Scenario s;
};

TEST_F(FailedRecovery, LeavesTheSessionAsItWas) {
  EXPECT_THAT(after_an_outage(true), ElementsAre("a0"));
}
TEST_F(FailedRecovery, ControlTheOutageAloneLeavesTheSessionAsItWas) {
  EXPECT_THAT(after_an_outage(false), ElementsAre("a0"));
}

// A recovery has ended the votes of a successor, and fails. The roll into that one was chosen, and
// etcd hears of it afterwards.
TEST(EndedSuccessor, LosesNoWriteIfItIsSealedAfterAll) {
  Scenario s({.nodes_per_rack = 2});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0", kCritical).ok());
  const std::vector<Node*> first = s.holders();
  GatePtr late_seal = s.hold(requests(Request::kSeal));
  ASSERT_TRUE(ask(s.client("by-hand"), *first[0], prepare_successor(s, first)).has_view());
  ASSERT_TRUE(s.until_held(late_seal));
  ASSERT_TRUE(a.append("a1", kCritical).ok());
  power_cycle(first);
  s.wait(5s);
  GatePtr cut_short = s.hold(requests(Request::kPrepare) & from(s.client("operator").host()));
  ASSERT_EQ(recover(s).outcome(), "in_doubt");
  cut_short->drop();
  cut_short.reset();
  // If the owner reserved a successor before the resume, the end would be lost only for now.
  GatePtr no_successor = s.hold(requests(Request::kPrepare) & from(a.host()));
  late_seal.reset();
  ASSERT_TRUE(s.until_rolled_to(1));

  // Nobody has taken over, so the owner is not told that, and no rollback is blamed.
  EXPECT_EQ(a.read(1).outcome(), "lost");
  EXPECT_EQ(a.append("a2").outcome(), "lost");
  const Result<ScriptedSession> resumed = s.resume("b").wait();
  ASSERT_TRUE(resumed.is(ErrorCode::kLost));
  EXPECT_THAT(resumed.error().message, testing::Not(testing::HasSubstr("snapshot")));
  no_successor.reset();
  const Recovery recovery = *recover(s);
  EXPECT_FALSE(recovery.writes_may_be_missing);
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre(testing::StartsWith("<lost"), "a1"));
}

// The only mark that is remembered is from an attempt to roll under an earlier owner. A recovery
// that fails must not make the present owner pass for deposed.
TEST(RefusedRecovery, FencesNoLaterOwner) {
  Scenario s({.nodes_per_rack = 2});
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  const std::vector<Node*> first = s.holders();
  std::vector<Memory> memories;
  s.wait(1s);
  for (Node* node : first) memories.push_back(node->copy_memory());
  ScriptedSession b = *s.resume("b");
  GatePtr late_seal = s.hold(requests(Request::kSeal));
  ASSERT_TRUE(ask(s.client("by-hand"), *first[0], prepare_successor(s, first)).has_view());
  ASSERT_TRUE(s.until_held(late_seal));
  for (size_t slot = 0; slot < first.size(); ++slot) {
    first[slot]->crash();
    first[slot]->set_memory(memories[slot]);
    first[slot]->start();
  }
  s.wait(5s);
  GatePtr cut_short = s.hold(requests(Request::kPrepare) & from(s.client("operator").host()));
  ASSERT_EQ(recover(s).outcome(), "in_doubt");
  cut_short->drop();
  late_seal.reset();
  ASSERT_TRUE(s.until_rolled_to(1));
  EXPECT_THAT(b.read(0).outcome(), testing::AnyOf("ok", "lost"));
}

}  // namespace
}  // namespace shardkeep::sim
