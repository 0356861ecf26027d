// An owner changes its session's time to live (R12).
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

bool exists(Scenario& s) { return s.manifest(kName).has_value(); }
bool expires_within(Scenario& s, Duration span) {
  return s.world().run_until([&] { return !exists(s); }, span);
}
Match copies() { return requests(Request::kCopyTtl); }

TEST(EmptyChange, CountsAsAUseIfItIsACommitOrARewind) {
  for (const bool rewinds : {false, true}) {
    Scenario s;
    ScriptedSession a = s.create("a", {.ttl = 5s, .forkable = true});
    ASSERT_TRUE(a.append("x").ok());
    const Snapshot snapshot = *a.snapshot();
    for (int second = 0; second < 30; ++second) {
      ASSERT_EQ((rewinds ? a.rewind(snapshot) : a.commit({})).outcome(), "ok");
      s.wait(1s);
    }
    s.wait(30s);
    EXPECT_EQ(s.open("reader").outcome(), "not_found");
  }
}

TEST(SetTtl, ALongerOneRunsFromTheCall) {
  Scenario s;
  ScriptedSession a = s.create("a", {.ttl = 5s});
  ASSERT_TRUE(a.append("x").ok());
  s.wait(4s);
  ASSERT_TRUE(a.set_ttl(60s).ok());
  EXPECT_FALSE(expires_within(s, 60s));
  EXPECT_TRUE(expires_within(s, 10s));
}

TEST(SetTtl, AShorterOneRunsFromTheCallAndNotFromTheLastWrite) {
  for (const std::chrono::milliseconds before : {0s, 3600s}) {
    for (const bool is_empty : {false, true}) {
      Scenario s;
      ScriptedSession a = s.create("a", {.ttl = before});
      ASSERT_TRUE(is_empty || a.append("x").ok());
      s.wait(1min);
      ASSERT_TRUE(a.set_ttl(5s).ok());
      EXPECT_FALSE(expires_within(s, 5s));
      EXPECT_TRUE(expires_within(s, 10s));
    }
  }
}

TEST(SetTtl, ThatHasEndedTheSessionBeforeItsAnswerDoesNotFailForSure) {
  Scenario s;
  ScriptedSession a = s.create("a");
  GatePtr late = s.hold(copies());
  const auto set = a.set_ttl(1s);
  ASSERT_TRUE(expires_within(s, 10s));
  late.reset();
  EXPECT_EQ(set.outcome(), "in_doubt");
}

TEST(SetTtl, ThatComesTooLateForTheOldOneIsFenced) {
  Scenario s;
  ScriptedSession a = s.create("a", {.ttl = 2s});
  GatePtr late = s.hold(requests(Request::kPromise) & from(a.client().host()));
  const auto set = a.set_ttl(1h);
  ASSERT_TRUE(expires_within(s, 10s));
  late.reset();
  ASSERT_EQ(set.outcome(), "fenced");
  EXPECT_TRUE(set.wait().error().expired);
}

TEST(SetTtl, EveryHandleShowsItAcrossRollsAndOwners) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a", {.critical_first = 1, .critical_last = 2, .ttl = 5s});
  ScriptedSession reader = *s.open("reader");
  EXPECT_EQ(reader.handle().options(), (SessionOptions{1, 2, 5s, false}));
  ASSERT_TRUE(a.set_ttl(0s).ok());
  const SessionOptions expected{1, 2, 0s, false};
  EXPECT_EQ(a.handle().options(), expected);
  size_t blocks = 0;
  for (; s.position() < 2; ++blocks) ASSERT_TRUE(a.append("x").ok());
  EXPECT_EQ(reader.blocks().size(), blocks);
  EXPECT_EQ(reader.handle().options(), expected);
  EXPECT_EQ((*s.resume("b")).handle().options(), expected);
  EXPECT_FALSE(expires_within(s, 5min));
}

TEST(SetTtl, WritesInFlightAreAllKeptInOrder) {
  Scenario s;
  ScriptedSession a = s.create("a");
  const auto first = a.append("0");
  const auto set = a.set_ttl(1h);
  const auto second = a.append("1");
  const auto later = a.set_ttl(2h);
  EXPECT_TRUE(first.ok() && set.ok() && second.ok() && later.ok());
  EXPECT_THAT(a.blocks(), ElementsAre("0", "1"));
  EXPECT_EQ(a.handle().options().ttl, 2h);
  EXPECT_EQ(s.manifest(kName)->ttl_ms(), 7'200'000U);
}

TEST(SetTtl, OnlyTheOwnerMay) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ScriptedSession b = *s.resume("b");
  EXPECT_EQ(a.set_ttl(1s).outcome(), "fenced");
  EXPECT_EQ((*s.open("reader")).set_ttl(1s).outcome(), "invalid");
  EXPECT_EQ(b.set_ttl(-1s).outcome(), "invalid");
  EXPECT_FALSE(expires_within(s, 1min));
}

TEST(SetTtl, AStewardWhoseManifestIsStaleGoesByTheMark) {
  Scenario s;
  ScriptedSession a = s.create("a", {.ttl = 5s});
  ASSERT_TRUE(a.append("x").ok());
  s.wait(1s);
  const auto stale = s.freeze_copies_of_the_manifest();
  const GatePtr no_news = s.hold(requests(Request::kManifestChanged) | copies());
  EXPECT_EQ(a.set_ttl(0s, 2s).outcome(), "in_doubt");
  EXPECT_FALSE(expires_within(s, 2min));
}

TEST(SetTtl, AnExpiryThatIsUnderWayIsCalledOff) {
  Scenario s;
  ScriptedSession a = s.create("a", {.ttl = 5s});
  ASSERT_TRUE(a.append("x").ok());
  GatePtr promises = s.hold(requests(Request::kPromise) & ~from(a.host()));
  ASSERT_TRUE(s.until_held(promises));
  ASSERT_TRUE(a.set_ttl(0s).ok());
  promises = nullptr;
  EXPECT_FALSE(expires_within(s, 2min));
  EXPECT_THAT(a.blocks(), ElementsAre("x"));
}

TEST(SetTtl, ItFailsIfAnExpiryHasBeenDecided) {
  Scenario s;
  ScriptedSession a = s.create("a", {.ttl = 5s});
  const GatePtr decided = s.hold(replies(Request::kAccept) & ~to(a.host()));
  ASSERT_TRUE(s.until_held(decided));
  s.wait(10ms);
  EXPECT_EQ(a.set_ttl(0s).outcome(), "fenced");
}

TEST(SetTtl, ALateCopyFromAFencedOwnerChangesNothing) {
  Scenario s;
  ScriptedSession a = s.create("a");
  GatePtr late = s.hold(copies() & from(a.host()));
  ASSERT_EQ(a.set_ttl(20s, 1s).outcome(), "in_doubt");
  ASSERT_TRUE((*s.resume("b")).set_ttl(0s).ok());
  late->release();
  late = nullptr;
  s.wait(1s);
  power_cycle(s.holders());
  EXPECT_FALSE(expires_within(s, 5min));
}

// The next owner sees that the time to live is as it wants it, and so does not set it.
TEST(SetTtl, TheNextOwnerFinishesOneThatWasInDoubt) {
  Scenario s;
  ScriptedSession a = s.create("a", {.ttl = 20s});
  const GatePtr never = s.hold(copies() & from(a.host()));
  ASSERT_EQ(a.set_ttl(0s, 1s).outcome(), "in_doubt");
  ASSERT_EQ((*s.resume("b")).handle().options().ttl, 0s);
  s.wait(1s);
  power_cycle(s.holders());
  EXPECT_FALSE(expires_within(s, 5min));
}

TEST(SetTtl, ItOutlivesTheLossOfEveryMark) {
  for (const std::chrono::milliseconds ttl : {0s, 60s}) {
    Scenario s;
    ASSERT_TRUE(s.create("a", {.ttl = 5s}).set_ttl(ttl).ok());
    power_cycle(s.holders());
    EXPECT_FALSE(expires_within(s, 60s));
    EXPECT_EQ(expires_within(s, 5min), ttl > 0s);
  }
}

TEST(SetTtl, ANegativeOneIsNotTakenForNone) {
  Scenario s;
  EXPECT_EQ(ScriptedSession::create(s.client("a"), kName, {.ttl = -1s}).outcome(), "invalid");
  EXPECT_FALSE(exists(s));
}

TEST(Touch, CountsTogetherWithASalvage) {
  Scenario s;
  ASSERT_TRUE(s.create("a", {.ttl = 3s}).append("x").ok());
  const auto open = [&] {
    return ScriptedSession::open(s.client("reader"), kName, {.salvage = true, .touch = true});
  };
  for (int i = 0; i < 20; ++i, s.wait(1s)) ASSERT_TRUE(open().ok());
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 8; ++slot) restart_without_witness(*holders[slot]);
  s.wait(1s);
  ASSERT_FALSE(s.open("other").ok());
  EXPECT_THAT((*open()).blocks(), ElementsAre("x"));
}

TEST(SetTtl, ItWorksWithThreeRacksDown) {
  Scenario s({.racks = 14});
  ScriptedSession a = s.create("a", {.ttl = 20s});
  for (int slot = 0; slot < 3; ++slot) s.holders()[slot]->power_off();
  ASSERT_TRUE(a.set_ttl(0s).ok());
  EXPECT_FALSE(expires_within(s, 2min));
}

}  // namespace
}  // namespace shardkeep::sim
