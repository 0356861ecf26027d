// What a recovery needs to hear from the slots, and what it can then prove (R8).
#include "core/paxos/roll.h"
#include "core/store/storage.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

// Half of the nodes have lost their memory, and the others are frozen.
class SilentSurvivors : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(s.create("a").append("a0").ok());
    holders = s.holders();
    for (size_t slot = 7; slot < holders.size(); ++slot) holders[slot]->process().pause();
    power_cycle({holders.begin(), holders.begin() + 7});
    s.wait(30s);
  }

  Scenario s{{.racks = 14, .nodes_per_rack = 2}};
  std::vector<Node*> holders;
};

TEST_F(SilentSurvivors, AreWaitedForByARecovery) {
  const Result<Recovery> refused = recover(s).wait();
  ASSERT_TRUE(refused.is(ErrorCode::kLostForNow));
  for (size_t slot = 7; slot < holders.size(); ++slot) holders[slot]->process().resume();
  s.wait(10s);
  EXPECT_EQ((*recover(s)).blocks, 1);
}

TEST_F(SilentSurvivors, AreNamedAndGivenUpOnceTheyAreForgotten) {
  const std::vector<Node*> silent(holders.begin() + 7, holders.end());
  std::string command = "`shardkeep forget";
  for (Node* node : silent) command += " " + node->name();
  EXPECT_THAT(recover(s).wait().error().message, testing::HasSubstr(command + "`"));
  ASSERT_TRUE(forget(s, silent));
  EXPECT_TRUE((*recover(s)).was_lost);
}

// Half of the slots have lost their votes. Any majority includes one of the others.
class HalfOfTheVotes : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(a.append("a0", kCritical).ok()); }

  void lose_votes(size_t count) {
    const std::vector<Node*> holders = s.holders();
    for (size_t slot = 0; slot < count; ++slot) restart_without_witness(*holders[slot]);
    s.wait(5s);
  }

  Scenario s;
  ScriptedSession a = s.create("a");
};

TEST_F(HalfOfTheVotes, ProveThatNoWriteIsMissing) {
  lose_votes(7);
  const Recovery recovery = *recover(s);
  EXPECT_TRUE(recovery.was_lost);
  EXPECT_FALSE(recovery.writes_may_be_missing);
  const wire::Manifest seen = (*s.resume("b")).handle().log().manifest();
  EXPECT_EQ(seen.recovered_blocks(), 1);
  EXPECT_TRUE(seen.recoveries_were_exact());
}

TEST_F(HalfOfTheVotes, LessOneRecordThatTheyHaveKeptNothing) {
  ASSERT_TRUE(a.truncate(0).ok());
  lose_votes(8);
  ASSERT_TRUE((*recover(s)).writes_may_be_missing);
  EXPECT_EQ(blocks_kept_by_recovery(*s.manifest(kName)), 0);
}

TEST_F(HalfOfTheVotes, LessOneLeaveWritesInDoubtAndNoLaterRecoveryHidesThat) {
  lose_votes(8);
  EXPECT_TRUE((*recover(s)).writes_may_be_missing);
  lose_votes(7);
  EXPECT_TRUE((*recover(s)).writes_may_be_missing);
}

// Seven slots accept a mark and then lose their memory. The eighth gets it after it has testified.
TEST_F(HalfOfTheVotes, CannotCompleteAMajorityAfterTheyHaveTestified) {
  const std::vector<Node*> holders = s.holders();
  GatePtr late = s.hold(requests(Request::kAccept) & to(s.slots(7, 7)) & from(a.host()));
  const Future<uint32_t> appended = a.append("a1", kCritical);
  s.wait(5ms);
  ASSERT_FALSE(late->held().empty());
  a.client().process().pause();
  power_cycle({holders.begin(), holders.begin() + 7});
  const GatePtr unaware = s.hold(requests(Request::kManifestChanged));
  ASSERT_EQ((*recover(s)).blocks, 1);
  late.reset();
  s.wait(5ms);
  a.client().process().resume();
  EXPECT_NE(appended.outcome(), "ok");
}

// The resumer reaches no slot, and the answer to its look at the manifest is held up. Meanwhile the
// session rolls, and the empty extent is freed.
TEST(Session, IsNotLostForSlotsThatWereFreedAfterItsManifestWasRead) {
  Scenario s({.nodes_per_rack = 2});
  s.create("a").close();
  const std::vector<Node*> first = s.holders();
  Host& resumer = s.client("b").host();
  GatePtr apart = s.hold(requests(Request::kPromise) & from(resumer));
  const GatePtr deaf = s.hold(requests(Request::kPing) & from(resumer) & to(hosts_of(first)));
  GatePtr late = s.hold(replies(Request::kLookup) & to(resumer) & [](const Packet& packet) {
    return packet.request->lookup().linearizable();
  });
  const Future<ScriptedSession> resumed = s.resume("b");
  ASSERT_TRUE(s.until_held(late));
  const GatePtr no_copies = s.hold(requests(Request::kLookup) & from(resumer));
  ASSERT_TRUE(ask(s.client("a"), *first[0], prepare_successor(s, first)).has_view());
  ASSERT_TRUE(s.world().run_until([&] {
    return std::ranges::count_if(
               first, [](Node* node) { return node->server().store().sessions().empty(); }) >= 8;
  }));
  apart.reset();
  s.wait(1s);
  late.reset();
  s.wait(1s);
  EXPECT_FALSE(resumed.is_ready() && resumed.wait().is(ErrorCode::kLost));
}

TEST(Recover, FinishesADeletionThatWasDecided) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  GatePtr untold = s.hold(requests(Request::kRemove) & ~from(s.client("operator").host()));
  ASSERT_EQ(ScriptedSession::remove(s.client("a"), kName).outcome(), "in_doubt");
  for (Node& node : s.nodes()) restart_without_witness(node);
  untold->drop();
  EXPECT_EQ(recover(s).outcome(), "not_found");
  EXPECT_FALSE(s.manifest(kName));
}

}  // namespace
}  // namespace shardkeep::sim
