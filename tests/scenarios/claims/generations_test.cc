// What changes a session's generation and label, and what does not (R22).
#include "tests/scenarios/claims/claims.h"
#include "tests/scenarios/lifetime/drafts.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

TEST(Generations, OnlyAResumeOrAReleaseClearsTheLabel) {
  Scenario s;
  ScriptedSession a = s.create("a", {.owner = "a"});
  const uint64_t first = a.handle().generation();
  a.close();
  ScriptedSession reader = *s.open("early");
  EXPECT_EQ(claim_of(reader), (Claim{kName, "a", first}));
  EXPECT_EQ(claim_of(*s.resume("b")), (Claim{kName, "", first + 1}));

  ScriptedSession c = *claim(s, "c", {});
  EXPECT_EQ(claim_of(reader), (Claim{kName, "a", first}));
  reader.blocks();
  EXPECT_EQ(claim_of(reader), (Claim{kName, "c", first + 2}));
  EXPECT_EQ(reader.release().outcome(), "invalid");

  const Future<uint32_t> in_flight = c.append("beside the release");
  EXPECT_TRUE(c.release().ok() && in_flight.ok() && c.append("after it").ok());
  EXPECT_EQ(claim_of(c), (Claim{kName, "", first + 2}));
  EXPECT_EQ(present_claim(s), claim_of(c));
}

TEST(Generations, ADeposedOwnerReleasesNothing) {
  Scenario s;
  ScriptedSession a = s.create("a", {.owner = "a"});
  const ScriptedSession b = *claim(s, "b", {});
  EXPECT_EQ(a.release().outcome(), "fenced");
  EXPECT_EQ(a.handle().label(), "a");
  EXPECT_EQ(present_claim(s), claim_of(b));
}

TEST(Generations, OutliveRollsRepairAndPowerCuts) {
  Scenario s(Shape{.limits = {.extent_records = 2}, .disk_bytes = 64 * kMiB});
  s.create("a");
  ScriptedSession b = *claim(s, "b", {});
  const Claim claimed = claim_of(b);
  for (int i = 0; i < 4; ++i) ASSERT_TRUE(b.append("block").ok());
  b.close();
  s.wait(5s);
  const uint64_t position = s.position();
  restart_without_witness(*s.holders()[0]);
  ASSERT_TRUE(s.until_rolled_to(position + 1));
  EXPECT_EQ(present_claim(s), claimed);

  std::vector<Node*> all;
  for (Node& node : s.nodes()) all.push_back(&node);
  power_cycle(all);
  s.wait(5s);
  EXPECT_THAT(*owned_by(s, {"b"}), ElementsAre(claimed));
  EXPECT_EQ(present_claim(s), claimed);
  EXPECT_EQ(s.manifest(kName)->recoveries(), 0);
  EXPECT_TRUE(claim(s, "c", claimed.generation).ok());
}

TEST(Generations, ALaterSessionOfTheNameHasHigherOnes) {
  Scenario s;
  s.create("a");
  for (int i = 0; i < 20; ++i) (*s.resume("b")).close();
  const uint64_t last = present_claim(s).generation;
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
  EXPECT_GT(s.create("c").handle().generation(), last);
  EXPECT_EQ(claim(s, "stale", last).outcome(), "conflict");
}

TEST(Generations, AnOldDraftGetsHigherOnesThanTheSessionThatItReplaces) {
  Scenario s;
  ScriptedSession draft = draft_of(s, "new", {.owner = "new"});
  old_session(s);
  const uint64_t last = (*s.resume("b")).handle().generation();
  ASSERT_LT(draft.handle().generation(), last);
  ASSERT_TRUE(publish(s, draft).ok());
  EXPECT_GT(draft.handle().generation(), last);
  EXPECT_EQ(present_claim(s), claim_of(draft));
  EXPECT_EQ(claim_of(*claim(s, "c", draft.handle().generation())).generation,
            draft.handle().generation() + 1);
}

TEST(Generations, DoNotRecurAfterARecoveryThatHasLostAResume) {
  Scenario s;
  ASSERT_TRUE(s.create("a", {.owner = "a"}).append("block").ok());
  s.wait(1s);
  const std::vector<Node*> holders = s.holders();
  GatePtr unaware = s.hold(requests(Request::kAccept) & to(s.slots(0, 6)));
  const uint64_t lost = (*claim(s, "b", {})).handle().generation();
  s.client("b").crash();
  unaware->drop();
  unaware.reset();
  for (int slot = 6; slot < 14; ++slot) restart_empty(*holders[slot]);
  s.wait(5s);
  const Future<Recovery> recovery(s.world());
  s.client("operator").recover(kName, {}, kScriptTimeout, recovery.callback());
  ASSERT_TRUE((*recovery).writes_may_be_missing);
  EXPECT_GT(present_claim(s).generation, lost);
}

TEST(Generations, GoOnRisingAfterARollbackOfEtcd) {
  Scenario s(with_extents_of(2));
  s.create("a", {.owner = "a"});
  const Revision backup = s.etcd().keys().revision();
  ScriptedSession b = *claim(s, "b", {});
  for (int i = 0; i < 4; ++i) ASSERT_TRUE(b.append("block").ok());
  s.wait(1s);
  const uint64_t last = b.handle().generation();
  go_through_a_rollback(s, backup);
  EXPECT_EQ(present_claim(s).owner, "b");
  EXPECT_GT(present_claim(s).generation, last);
  EXPECT_THAT(*owned_by(s, {"a", "b"}), ElementsAre(present_claim(s)));
}

TEST(Generations, OfIdleSessionsOutliveRollsAndTwoRollbacks) {
  for (const bool releases : {false, true}) {
    Scenario s;
    ScriptedSession owner = s.create("a", {.owner = "a"});
    ASSERT_TRUE(owner.append("block").ok());
    const Revision backup = s.etcd().keys().revision();
    const auto roll = [&] {
      const uint64_t position = s.position();
      restart_empty(*s.holders()[0]);
      ASSERT_TRUE(s.until_rolled_to(position + 1));
      s.wait(5min);
    };
    for (const std::string label : {"b", "c"}) {
      roll();
      ScriptedSession idle = *claim(s, label, {});
      ASSERT_TRUE(!releases || idle.release().ok());
      const Claim claimed = claim_of(idle);
      roll();
      go_through_a_rollback(s, backup);
      EXPECT_EQ(present_claim(s).owner, claimed.owner);
      EXPECT_GT(present_claim(s).generation, claimed.generation);
    }
  }
}

TEST(Generations, APublisherThatIsOvertakenStillLearnsItsOwn) {
  Scenario s;
  const ScriptedSession draft = draft_of(s, "new");
  const uint64_t replaced = old_session(s).handle().generation();
  GatePtr late = s.hold(replies(Request::kRemove) & to(draft.host()));
  const Future<Ok> published = publish(s, draft);
  ASSERT_TRUE(s.until_held(late));
  const uint64_t generation = present_claim(s).generation;
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
  late.reset();
  ASSERT_TRUE(published.ok());
  EXPECT_EQ(draft.handle().generation(), generation);
  EXPECT_GT(generation, replaced);
}

TEST(Generations, AFullClusterTakesTheLongestLabelForEverySession) {
  Scenario s(Shape{.racks = 14, .arena_bytes = 128 * kKiB});
  std::vector<std::string> names;
  for (;;) {
    const std::string name = fmt::format("s{}", names.size());
    const auto created = ScriptedSession::create(s.client("a"), name);
    if (!created.ok()) break;
    names.push_back(name);
    if (names.size() % 8 == 0 && !(*created).append("x").ok()) break;
  }
  ASSERT_GT(names.size(), 50);
  for (const char letter : {'x', 'y'}) {
    const std::string label(kMaxOwnerBytes, letter);
    for (const std::string& name : names) {
      ASSERT_EQ(ScriptedSession::resume(s.client("b"), name, {label}).outcome(), "ok") << name;
    }
  }
}

}  // namespace
}  // namespace shardkeep::sim
