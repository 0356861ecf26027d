// A roll needs etcd only before it closes the extent, so no state of etcd stops a read or a resume.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// Lets the owner close its first extent, and keeps etcd from hearing of that.
ScriptedSession roll_without_sealing(Scenario& s) {
  ScriptedSession a = s.create("a");
  GatePtr closing = s.hold(closed_marks());
  EXPECT_TRUE(a.append("a0").ok() && a.append("a1").ok() && s.until_held(closing));
  s.etcd().fill();
  return a;
}

TEST(Roll, AFullEtcdStopsNoReadAndNoResumeWhenARollIsDue) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  s.etcd().fill();
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok() && a.append("a2").ok());
  s.holders()[3]->power_off();
  s.wait(3min);
  EXPECT_EQ(*a.read(2), "a2");
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0", "a1", "a2"));
}

TEST(Roll, EverybodyGoesOnInTheSuccessorWhileEtcdCannotRecordTheRoll) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = roll_without_sealing(s);
  ASSERT_TRUE(a.append("a2").ok());
  s.wait(1min);
  ASSERT_EQ(s.open("r").outcome(), "ok");
  EXPECT_THAT((*s.open("r")).blocks(), ElementsAre("a0", "a1", "a2"));
  ScriptedSession b = *s.resume("b");
  ASSERT_TRUE(b.append("b3").ok());
  EXPECT_EQ(a.read(0).outcome(), "fenced");
  EXPECT_EQ(s.position(), 0);

  b.client().crash();
  s.etcd().make_room();
  ASSERT_TRUE(s.until_rolled_to(1)) << "the steward seals it";
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("a0", "a1", "a2", "b3"));
}

TEST(Roll, BlocksInAnUnsealedSuccessorSurviveThreeRacksAndAreRepairedOnceItIsSealed) {
  Scenario s({.racks = 20, .limits = with_extents_of(2).limits});
  ScriptedSession a = roll_without_sealing(s);
  ASSERT_TRUE(a.append("a2", kCritical).ok());
  const std::vector<Node*> holders = holders_of(s, s.manifest(kName)->successors(0));
  a.client().crash();
  for (int slot = 0; slot < 3; ++slot) holders[slot]->power_off();
  s.wait(1min);
  EXPECT_EQ(*(*s.resume("b")).read(2), "a2");
  ASSERT_EQ(s.position(), 0);

  s.etcd().make_room();
  s.wait(2min);
  for (int slot = 3; slot < 6; ++slot) holders[slot]->power_off();
  EXPECT_EQ(*(*s.resume("c")).read(2), "a2");
}

TEST(Roll, AnIdleOwnerFollowsAStewardsRollWithNoEtcdAtAll) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  restart_empty(*s.holders()[13]);
  ASSERT_TRUE(s.until_rolled_to(1));
  s.stop_etcd();
  EXPECT_EQ(*a.read(0), "a0");
  EXPECT_TRUE(a.append("a1").ok());
}

TEST(Roll, AnIdleOwnerWhoseEmptyExtentWasRolledAndFreedWritesWithoutEtcdsMajority) {
  Scenario s;
  ScriptedSession a = s.create("a");
  power_cycle({s.holders()[13]});
  ASSERT_TRUE(s.until_rolled_to(1));
  s.wait(1min);
  ASSERT_GE(s.world().count("collector.holdings_freed"), 13);
  for (int member = 1; member < s.etcd().size(); ++member) s.etcd().stop(member);
  EXPECT_EQ(a.append("a0").outcome(), "ok");
}

TEST(Roll, ASuccessorWhoseNodesHaveFailedSinceItWasReservedIsPassedOver) {
  Scenario s(Shape{.nodes_per_rack = 3, .limits = {.extent_records = 2}});
  ScriptedSession a = s.create("a");
  GatePtr reserved = s.hold(replies(Request::kPrepare) | requests(Request::kManifestChanged));
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok());
  ASSERT_TRUE(s.world().run_until([&] { return !s.manifest(kName)->successors().empty(); }));
  const wire::Extent stale = s.manifest(kName)->successors(0);
  const std::vector<Node*> in_use = s.holders();
  int wiped = 0;
  for (Node* node : holders_of(s, stale)) {
    if (std::ranges::count(in_use, node) > 0) continue;
    restart_empty(*node);
    ++wiped;
  }
  ASSERT_GT(wiped, 3);
  reserved.reset();
  ASSERT_TRUE(s.until_rolled_to(1));
  ASSERT_NE(open_extent(*s.manifest(kName)).id(), stale.id());
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0", "a1"));
}

TEST(Roll, GoesOnAfterEveryReservedSuccessorHasLostFourVotes) {
  Scenario s(Shape{.racks = 14});
  ScriptedSession a = s.create("a");
  const Request request = prepare_successor(s, {}, kMaxSuccessors);
  for (int i = 0; i < kMaxSuccessors; ++i) {
    const Pending call =
        s.client("h").process().call(s.nodes()[0].host().address, request, {}, [](auto&) {});
    s.wait(100ms);
  }
  ASSERT_EQ(s.manifest(kName)->successors_size(), kMaxSuccessors);
  for (int i = 0; i < 4; ++i) s.nodes()[i].power_off();
  for (int i = 0; i < 4; ++i) s.nodes()[i].power_on();
  s.wait(10min);
  EXPECT_EQ(a.append("x", kCritical).outcome(), "ok");
}

TEST(Roll, AFullEtcdRefusesADeletionAndAnExpiryBeforeEitherHasClosedAnything) {
  Scenario s;
  ScriptedSession a = s.create("a", {.ttl = 5s});
  ASSERT_TRUE(a.append("a0").ok());
  s.etcd().fill();
  EXPECT_EQ(ScriptedSession::remove(s.client("d"), kName).outcome(), "unavailable");
  s.wait(1min);
  EXPECT_EQ(*a.read(0), "a0");
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0"));
}

TEST(Roll, WhoeverMeetsADeletionThatEtcdHasNotRecordedFinishesIt) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  GatePtr erasing = s.hold(requests(Request::kRemove) & from(s.client("d").host()));
  ScriptedSession::remove(s.client("d"), kName);
  ASSERT_TRUE(s.until_held(erasing));
  s.client("d").crash();
  EXPECT_EQ(s.resume("b").outcome(), "not_found");
  EXPECT_EQ(ScriptedSession::create(s.client("b"), kName).outcome(), "ok");
}

TEST(Roll, CostsOneHintForEachHolderAndOneListingOfTheSession) {
  Scenario s(Shape{.racks = 14, .limits = {.extent_records = 2}});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  s.wait(5s);
  const uint64_t hints = s.world().count("catalog.hints");
  const uint64_t listings = s.world().count("repair.full_visits");
  GatePtr closing = s.hold(closed_marks());
  ASSERT_TRUE(a.append("a1").ok() && s.until_held(closing));
  s.wait(200ms);
  EXPECT_EQ(s.world().count("catalog.hints"), hints);
  EXPECT_EQ(s.world().count("repair.full_visits"), listings);

  closing.reset();
  s.wait(5s);
  EXPECT_EQ(s.position(), 1);
  EXPECT_EQ(s.world().count("catalog.hints"), hints + 14);
  EXPECT_EQ(s.world().count("repair.full_visits"), listings + 1);
}

TEST(Roll, AnExtentThatCannotBeRolledStopsGrowingAndCanStillBeReadResumedAndTruncated) {
  Scenario s(Shape{.limits = {.extent_records = 2, .unrolled_extent_records = 4}});
  ScriptedSession a = s.create("a", {.critical_last = 1});
  s.etcd().fill();
  for (const char* text : {"a0", "a1", "a2", "a3"}) ASSERT_TRUE(a.append(text).ok());
  const Result<uint32_t> refused = a.append("a4").wait();
  ASSERT_TRUE(refused.is(ErrorCode::kUnavailable));
  EXPECT_THAT(refused.error().message, testing::HasSubstr("as many records as it may"));

  ScriptedSession b = *s.resume("b");
  ASSERT_TRUE(b.truncate(2).ok());
  EXPECT_THAT(b.blocks(), ElementsAre("a0", "a1"));
  const Future<uint32_t> waiting = b.append("b2");
  s.wait(5s);
  ASSERT_FALSE(waiting.is_ready());
  s.etcd().make_room();
  EXPECT_EQ(waiting.outcome(), "ok");
}

TEST(Roll, AWriteWhoseExtentEndedEmptyStillFailsForSure) {
  Scenario s;
  ScriptedSession a = s.create("a");
  GatePtr late = s.hold(requests(Request::kAccept) & from(a.host()));
  const Future<uint32_t> appended = a.append("a0");
  s.wait(100ms);
  restart_empty(*s.holders()[13]);
  ASSERT_TRUE(s.until_rolled_to(1));

  const GatePtr stuck = s.hold(requests(Request::kPut) & from(a.host()));
  late.reset();
  EXPECT_EQ(appended.outcome(), "unavailable");
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre());
}

// The write is the first of its extent, and makes "a0" the only block.
void expect_doubt_after_a_drop(Scenario& s, ScriptedSession& a,
                               const std::function<Future<uint32_t>()>& write) {
  const uint64_t position = s.position();
  // The mark reaches a majority, but the owner hears only from slots that get it much later.
  const GatePtr unheard = s.hold(replies(Request::kAccept) & from(s.slots(0, 10)) & to(a.host()));
  GatePtr late = s.hold(requests(Request::kAccept) & from(a.host()) & to(s.slots(10, 4)));
  const GatePtr deaf = s.hold(replies(Request::kPeek) & to(a.host()));
  const Future<uint32_t> written = write();
  s.wait(100ms);
  power_cycle({s.holders()[13]});
  ASSERT_TRUE(s.until_rolled_to(position + 1));

  ScriptedSession b = *s.resume("b");
  ASSERT_THAT(b.blocks(), ElementsAre("a0"));
  ASSERT_TRUE(b.write(0, "b0").ok());
  ASSERT_TRUE(s.world().run_until([&] { return s.manifest(kName)->extents_size() == 1; }));
  // It is refused, and finds the new extent, which began in its name, in the manifest.
  late.reset();
  EXPECT_EQ(written.outcome(), "in_doubt");
}

TEST(Roll, AWriteWhoseExtentTheNextOwnerHasDroppedIsInDoubt) {
  Scenario s;
  ScriptedSession a = s.create("a");
  expect_doubt_after_a_drop(s, a, [&] { return a.append("a0"); });
}

// The session's length does not show that this one has taken effect.
TEST(Roll, AnOverwriteWhoseExtentTheNextOwnerHasDroppedIsInDoubt) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("old").ok());
  power_cycle({s.holders()[13]});
  ASSERT_TRUE(s.until_rolled_to(1));
  s.wait(10s);
  ASSERT_EQ(*a.read(0), "old");
  expect_doubt_after_a_drop(s, a, [&] { return a.write(0, "a0"); });
}

TEST(Roll, ASlowWriteThatFillsAnExtentIsNotSentAgainToOneAfterAnother) {
  Scenario s(Shape{.limits = {.extent_bytes = 1000}});
  ScriptedSession a = s.create("a");
  GatePtr slow = s.hold(requests(Request::kPut));
  const Future<uint32_t> appended = a.append(std::string(2000, 'x'));
  s.wait(2s);
  EXPECT_EQ(s.position(), 0);
  slow.reset();
  EXPECT_TRUE(appended.ok());
}

}  // namespace
}  // namespace shardkeep::sim
