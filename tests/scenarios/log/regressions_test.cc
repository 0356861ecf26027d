// One scenario for each bug in the session's code that journal/bugs.md lists.
#include "core/flow/rtt.h"
#include "tests/scenarios/hidden_headers.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

using testing::Each;

TEST(Regression, AReadThatTimesOutLeavesNoBytesInTheCallersMemory) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("unconfirmed").ok());
  GatePtr confirmation = s.hold(requests(Request::kAccept));
  Memory memory(100);
  const Future<Block> read(s.world());
  a.handle().read(0, memory, 1s, read.callback());
  EXPECT_EQ(read.outcome(), "unavailable");
  EXPECT_THAT(memory, Each(std::byte{0}));
}

TEST(Regression, AFencedOwnerGivesItsShareOfThePipelineBack) {
  Scenario s;
  ScriptedSession a = s.create("a");
  GatePtr marks = s.hold(requests(Request::kAccept) & from(a.host()));
  const Future<uint32_t> append = a.append("in doubt");
  ASSERT_TRUE(s.until_held(marks));
  ASSERT_TRUE(s.resume("b").ok());
  marks.reset();
  EXPECT_EQ(append.outcome(), "in_doubt");
  EXPECT_EQ(a.client().context().pipeline_bytes, 0);
}

TEST(Regression, CompactionWaitsForAWriteToTheBlockThatItWants) {
  Scenario s(Shape{.limits = {.extent_records = 8, .sparse_extents = 0}});
  ScriptedSession a = s.create("a");
  for (int i = 0; i < 8; ++i) ASSERT_TRUE(a.append("block", kCritical).ok());
  s.wait(1s);
  ASSERT_EQ(s.position(), 1);

  // The second extent is left with one live demotion, of a block whose overwrite is stuck.
  GatePtr fragments = s.hold(requests(Request::kPut) & [](const Packet& packet) {
    return std::ranges::any_of(headers_in(*packet.request), &wire::RecordHeader::has_block);
  });
  GatePtr sealed = s.hold(replies(Request::kSeal));
  for (int i = 0; i < 8; ++i) ASSERT_TRUE(a.demote(0).ok());
  ASSERT_TRUE(s.until_held(sealed));
  const Future<uint32_t> overwrite = a.write(0, "new");
  sealed.reset();
  const auto passes = [&] { return s.world().count("compaction.extents_emptied"); };
  ASSERT_FALSE(s.world().run_until([&] { return passes() > 100; }, 100ms));
  ASSERT_GT(passes(), 0);
  fragments.reset();
  EXPECT_TRUE(overwrite.ok());
}

TEST(Regression, ASessionWhoseMachinesWereReplacedIsLostRatherThanUnavailable) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 7; ++slot) holders[slot]->power_off();

  const Result<ScriptedSession> resumed = s.resume("b").wait();
  ASSERT_TRUE(resumed.is(ErrorCode::kLostForNow));
}

TEST(Regression, AnOwnerIsToldOfTheLossTooAndGoesOnWhenItsNodesReturn) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 7; ++slot) holders[slot]->process().pause();

  const auto read = a.read(0).wait();
  ASSERT_TRUE(read.is(ErrorCode::kLostForNow));

  for (int slot = 0; slot < 7; ++slot) holders[slot]->process().resume();
  EXPECT_TRUE(a.append("a1").ok());
  EXPECT_THAT(a.blocks(), testing::ElementsAre("a0", "a1"));
}

// A pause alone repeats no round, so here the connections break too, or the next round is held.
TEST(Regression, AResumerThatIsPausedAgainAndAgainDoesNotCallTheSessionLost) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  Process& b = s.client("b").process();
  GatePtr votes = s.hold(requests(Request::kPromise) | requests(Request::kAccept));
  const Future<ScriptedSession> resumed = s.resume("b");
  for (const bool connections_break : {true, true, true, false, false}) {
    ASSERT_TRUE(s.until_held(votes));
    b.pause();
    s.wait(1ms);
    connections_break ? votes->break_off() : votes->release();
    s.wait(5s);
    b.resume();
    s.wait(3ms);
  }
  votes.reset();
  EXPECT_EQ(resumed.outcome(), "ok");
}

TEST(Regression, ABatchOfLateAnswersDoesNotTeachAClientToWaitForMinutes) {
  RttEstimator rtt;
  for (int i = 0; i < 50; ++i) rtt.add(60s);
  EXPECT_LE(rtt.timeout(), 1s);
}

TEST(Regression, AClientThatWasCutOffDoesNotCallABlockLost) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  GatePtr cut = s.network().isolate({&a.host()});
  const Future<std::string> read = a.read(0);
  s.wait(10s);
  cut.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

TEST(Regression, AHolderThatAnswersOthersButNotUsIsWaitedFor) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  const std::vector<Node*> holders = s.holders();
  GatePtr slow = s.hold(from(s.slots(2, 1)) & to(a.host()));
  holders[0]->power_off();
  holders[1]->power_off();
  const Future<std::string> read = a.read(0);
  s.wait(10s);
  slow->release();
  slow.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

TEST(Regression, AResumerOnASlowLinkCallsNeitherTheSessionNorItsBlocksLost) {
  for (const Request::BodyCase kind : {Request::kPromise, Request::kList}) {
    Scenario s;
    ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
    GatePtr slow = s.hold(to(s.client("b").host()) & (replies(kind) | replies(Request::kPing)));
    const Future<ScriptedSession> b = s.resume("b");
    s.wait(10s);
    EXPECT_FALSE(b.is_ready());
    slow->release();
    slow.reset();
    EXPECT_THAT((*b).blocks(), ElementsAre("a0"));
  }
}

TEST(Regression, OnlyTheFirstReadOfALostBlockWaitsSecondsForTheVerdict) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 3; ++slot) holders[slot]->power_off();
  const Future<std::string> first = a.read(0);
  s.wait(2500ms);
  EXPECT_FALSE(first.is_ready());
  EXPECT_EQ(first.outcome(), "lost_for_now");
  s.wait(1s);
  const Future<std::string> second = a.read(0);
  s.wait(1s);
  ASSERT_TRUE(second.is_ready());
  EXPECT_EQ(second.outcome(), "lost_for_now");
}

TEST(Regression, AResumerThatWasCutOffWaitsForTheHeaders) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  Host& b_host = s.client("b").host();
  GatePtr cut =
      s.hold(from(b_host) & (requests(Request::kList) | [](const Packet& packet) {
               return packet.request != nullptr && packet.request->lookup().linearizable();
             }));
  const Future<ScriptedSession> b = s.resume("b");
  s.wait(10s);
  cut->release(requests(Request::kLookup));
  s.wait(300ms);
  cut->release(requests(Request::kLookup));
  s.wait(300ms);
  cut.reset();
  EXPECT_FALSE((*b).handle().log().last_gap());
}

TEST(Regression, AnOverwriteDoesNotGuessTheClassOfABlockBehindAGap) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  GatePtr headers = hide_headers(s, "b");
  ScriptedSession b = *s.resume("b");
  EXPECT_EQ(b.write(0, "b0").outcome(), "lost");
  EXPECT_EQ(b.write(0, "b0", kCritical).outcome(), "ok");
  EXPECT_THAT(b.blocks(), ElementsAre("b0"));
}

TEST(Regression, AnExtentThatIsDroppedDuringARollLeavesNoGap) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  GatePtr drop = s.hold(requests(Request::kDrop));
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok());
  s.wait(100ms);
  ASSERT_TRUE(a.truncate(2).ok() && a.truncate(2).ok());
  ASSERT_TRUE(s.until_held(drop));

  GatePtr sealed = s.hold(replies(Request::kSeal));
  ASSERT_TRUE(a.append("a2").ok() && a.append("a3").ok());
  ASSERT_TRUE(s.until_held(sealed));
  drop.reset();
  s.wait(100ms);
  sealed.reset();
  EXPECT_EQ(a.write(0, "new").outcome(), "ok");
}

TEST(Regression, AnAppendThatRacesWithAFailureDoesNotTakeItsPlace) {
  Scenario s;
  ScriptedSession a = s.create("a");
  const uint64_t known_on_another_thread = a.handle().failures_reported();
  ASSERT_EQ(a.append("a0", {.name = std::string(1000, 'n')}).outcome(), "invalid");

  const Future<uint32_t> racing(s.world());
  a.handle().change({.failures_known = known_on_another_thread}, 1s, racing.callback());
  EXPECT_FALSE(racing.ok());
  EXPECT_EQ(*a.append("a0"), 0);
}

TEST(Regression, AWriteOfAnyKindThatCannotBeMadeFailsThoseQueuedBehindIt) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0", {.name = "taken"}).ok() && a.append("a1").ok());
  const auto outcome_of_first = [&](const Future<uint32_t>& wrong) {
    EXPECT_EQ(a.append("hole").outcome(), "unavailable");
    return wrong.outcome();
  };
  EXPECT_EQ(outcome_of_first(a.write(1, "new", {.name = "taken"})), "exists");
  EXPECT_EQ(outcome_of_first(a.write(9, "new")), "not_found");
  EXPECT_EQ(outcome_of_first(a.truncate(9)), "invalid");
  EXPECT_EQ(outcome_of_first(a.demote(9)), "not_found");
  EXPECT_EQ(*a.append("a2"), 2);
}

TEST(Regression, AWriteIsRefusedBecauseOfAnEarlierOneOnlyOnceThatHasHappened) {
  Scenario s;
  ScriptedSession a = s.create("a");
  const auto outcome_behind = [&](const auto& first, const auto& second) {
    GatePtr puts = s.hold(requests(Request::kPut) | requests(Request::kBatch));
    const Future<uint32_t> earlier = first();
    const Future<uint32_t> later = second();
    s.wait(100ms);
    EXPECT_FALSE(later.is_ready());
    puts.reset();
    EXPECT_TRUE(earlier.ok());
    return later.outcome();
  };
  const auto named = [&] { return a.append("block", {.name = "name"}); };
  const auto truncate = [&] { return a.truncate(0); };
  EXPECT_EQ(outcome_behind(named, named), "exists");
  EXPECT_EQ(outcome_behind(truncate, [&] { return a.write(0, "new"); }), "not_found");
  ASSERT_TRUE(named().ok());
  EXPECT_EQ(outcome_behind(truncate, [&] { return a.truncate(1); }), "invalid");
}

TEST(Regression, AWriteIsNotRefusedBecauseOfAnEarlierOneThatNeverHappens) {
  Scenario s;
  ScriptedSession a = s.create("a");
  GatePtr partition = s.network().isolate({&a.host()});
  const Future<uint32_t> earlier = a.append("first", {.name = "name"});
  EXPECT_EQ(a.append("second", {.name = "name"}).outcome(), "unavailable");
  EXPECT_EQ(earlier.outcome(), "unavailable");
  partition.reset();
  EXPECT_EQ(*a.append("third", {.name = "name"}), 0);
}

TEST(Regression, NoStewardRollsAgainWhenARestoredEtcdsRevisionHasCaughtUpUnseen) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  const Revision backup = s.etcd().commit({}).revision;
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok() && s.until_rolled_to(1));
  ASSERT_TRUE(a.append("a2").ok());
  s.wait(10s);
  a.client().process().pause();

  s.etcd().roll_back_to(backup);
  for (int i = 0; i < 100; ++i) s.etcd().commit({.writes = {{"filler", "1"}}});
  s.wait(1min);
  EXPECT_EQ(s.position(), 0);
  ASSERT_EQ((*accept_rollback(s)).recovered, 1);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0", "a1", "a2"));
}

TEST(Regression, ACreateWhoseAnswerIsLostDoesNotTakeEffectTwice) {
  for (const bool etcds_answer : {false, true}) {
    Scenario s;
    GatePtr answers = s.hold(etcds_answer ? etcd_write_replies() : replies(Request::kCreate));
    const Future<ScriptedSession> created = ScriptedSession::create(s.client("a"), kName, {});
    ASSERT_TRUE(s.world().run_until([&] { return s.manifest(kName) && !answers->held().empty(); }));
    Host* trier = answers->held().back()->to;
    answers->break_off();
    answers.reset();
    GatePtr second_try = s.hold(etcds_answer ? etcd_writes() : requests(Request::kCreate));
    ASSERT_TRUE(s.until_held(second_try));
    // The deletion must not go through the gateway whose writes are held.
    const GatePtr apart = s.network().cut({&s.client("b").host()}, {trier});
    const Future<Ok> removed = ScriptedSession::remove(s.client("b"), kName);
    for (int i = 0; i < 500 && s.manifest(kName); ++i) {
      second_try->release([&](const Packet& packet) { return packet.from != trier; });
      s.wait(1ms);
    }
    second_try.reset();
    EXPECT_EQ(created.outcome(), "in_doubt");
    EXPECT_FALSE(s.manifest(kName));
  }
}

TEST(Regression, ADeletionThatLosesItsMajorityAfterSendingItsMarkIsInDoubt) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  GatePtr marks = s.hold(closed_marks());
  const Future<Ok> removed = ScriptedSession::remove(s.client("b"), kName);
  ASSERT_TRUE(s.until_held(marks));
  const std::vector<Host*> most = s.slots(0, 9);
  GatePtr silence = s.hold(from(most) | to(most));
  marks.reset();
  EXPECT_EQ(removed.outcome(), "in_doubt");
  EXPECT_LT(s.world().now(), kScriptTimeout) << "it did not merely time out";
  silence.reset();
  EXPECT_EQ(s.resume("c").outcome(), "not_found");
}

TEST(Regression, AResentCreateThatLostToARivalIsNotInDoubt) {
  Scenario s;
  GatePtr slow = s.hold(requests(Request::kCreate) & from(s.client("a").host()));
  const Future<ScriptedSession> created = ScriptedSession::create(s.client("a"), kName, {});
  ASSERT_TRUE(s.world().run_until([&] { return slow->held().size() > 1; }));
  s.create("b");
  slow.reset();
  EXPECT_EQ(created.outcome(), "exists");
}

TEST(Regression, ACreateWhoseSessionWasDeletedAndReplacedIsInDoubt) {
  Scenario s;
  GatePtr answers = s.hold(replies(Request::kCreate) & to(s.client("a").host()));
  const Future<ScriptedSession> created = ScriptedSession::create(s.client("a"), kName, {});
  ASSERT_TRUE(s.until_held(answers));
  GatePtr second_try = s.hold(requests(Request::kCreate) & from(s.client("a").host()));
  answers->break_off();
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
  s.create("b");
  answers.reset();
  second_try.reset();
  EXPECT_EQ(created.outcome(), "in_doubt");
}

void take_etcds_majority(Scenario& s) {
  for (int member = 1; member < s.etcd().size(); ++member) s.etcd().stop(member);
}

TEST(Regression, IdleHandlesFollowAStewardsRollWithoutEtcdsMajority) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  ScriptedSession reader = *s.open("r");
  restart_without_witness(*s.holders()[13]);
  ASSERT_TRUE(s.until_rolled_to(1));
  s.wait(10s);
  take_etcds_majority(s);

  EXPECT_TRUE(a.append("a1").ok());
  EXPECT_THAT(a.blocks(), ElementsAre("a0", "a1"));
  EXPECT_EQ(*reader.read(1), "a1");
}

TEST(Regression, AnIdleHandleFindsNewHoldersWithoutEtcdsMajority) {
  Scenario s({.racks = 18, .limits = {.extent_records = 1}});
  ScriptedSession a = s.create("a");
  const std::vector<Node*> first_holders = s.holders();
  ASSERT_TRUE(a.append("a0").ok() && s.until_rolled_to(1));
  s.wait(1s);
  ScriptedSession reader = *s.open("r");
  a.client().crash();
  for (size_t slot = 0; slot < 3; ++slot) {
    first_holders[slot]->power_off();
    s.wait(1min);
  }
  ScriptedSession later = *s.open("l");
  ASSERT_EQ(*later.read(0), "a0");
  take_etcds_majority(s);
  EXPECT_EQ(*reader.read(0), "a0");
}

TEST(Regression, AFullClusterCanBeTruncatedUnderAWindow) {
  Scenario s(Shape{.racks = 14, .arena_bytes = 64 * kKiB});
  ScriptedSession a = s.create("a", {.critical_last = 1});
  const std::string block(40'000, 'x');
  while (a.append(block).ok()) continue;
  ASSERT_EQ(a.append(block).outcome(), "full");

  EXPECT_EQ(a.truncate(2).outcome(), "ok");
  s.wait(5s);
  EXPECT_EQ(a.append(block).outcome(), "ok");
}

TEST(Regression, SlotsThatRefusedALargeBlockAreStillOfferedASmallOne) {
  Scenario s(Shape{.racks = 9, .arena_bytes = 64 * kKiB});  // Too few for a roll around four.
  ScriptedSession a = s.create("a");
  const std::string large(15'000, 'x');
  GatePtr in_one_extent = s.hold(requests(Request::kPrepare));
  while (a.append(large).ok()) continue;
  GatePtr stay_full = s.hold(requests(Request::kRelease) & to(s.slots(0, 4)));
  ASSERT_TRUE(a.truncate(1).ok());
  s.wait(1s);

  const uint64_t refusals = s.world().count("holder.full");
  ASSERT_EQ(a.append(large).outcome(), "ok");
  ASSERT_EQ(s.world().count("holder.full"), refusals + 4);
  EXPECT_EQ(a.append("needs six slots", kCritical).outcome(), "ok");
}

// Until not even a small block fits.
void fill_up(ScriptedSession owner) {
  for (const size_t size : {40'000, 4'000}) {
    while (owner.append(std::string(size, 'x')).ok()) continue;
  }
}

TEST(Regression, AFullClusterCanBeTruncatedAfterItRefusedDemotionsAndEmptyBlocks) {
  Scenario s(Shape{.racks = 14, .arena_bytes = 64 * kKiB});
  ScriptedSession a = s.create("a");
  uint32_t blocks = 0;
  while (a.append(std::string(800, 'x'), kCritical).ok()) ++blocks;
  uint32_t demoted = 0;
  while (demoted < blocks && a.demote(demoted).ok()) ++demoted;
  std::string outcome = "ok";
  while (outcome == "ok") outcome = a.append("").outcome();
  EXPECT_EQ(outcome, "full");

  ScriptedSession b = *s.resume("b");
  EXPECT_EQ(b.truncate(0).outcome(), "ok");
  s.wait(1min);
  EXPECT_EQ(b.append(std::string(800, 'x')).outcome(), "ok");
}

TEST(Regression, TheClosedMarksOfManyRollsDoNotUseUpAFullNodesRoomForVotes) {
  Scenario s(Shape{.racks = 9, .arena_bytes = 64 * kKiB});
  constexpr int kSessions = 30;
  std::vector<ScriptedSession> owners;
  for (int i = 0; i < kSessions; ++i) {
    owners.push_back(*ScriptedSession::create(s.client("a"), "s" + std::to_string(i)));
    ASSERT_TRUE(owners.back().append("first").ok());
  }
  ScriptedSession filler = s.create("f", {.critical_first = 1000});
  fill_up(filler);
  while (filler.append(std::string(200, 'x')).ok()) continue;

  // Every session has to roll.
  s.nodes()[0].power_off();
  s.nodes()[0].power_on();
  s.wait(5min);
  for (int i = 0; i < kSessions; ++i) {
    const std::string name = "s" + std::to_string(i);
    EXPECT_EQ(open_extent(*s.manifest(name)).position(), 1) << name;
    EXPECT_EQ(ScriptedSession::resume(s.client("b"), name).outcome(), "ok") << name;
  }
}

TEST(Regression, ARollThatWasLeftHalfDoneStopsNothingOnAFullCluster) {
  Scenario s(Shape{.racks = 9, .arena_bytes = 64 * kKiB});
  ScriptedSession a = s.create("a", {.critical_first = 1000});
  ASSERT_TRUE(a.append("a0").ok());
  for (int i = 0; i < 10; ++i) {
    const Result<ScriptedSession> filler =
        ScriptedSession::create(s.client("f"), std::to_string(i)).wait();
    if (filler) fill_up(*filler);
  }
  ASSERT_EQ(ScriptedSession::create(s.client("f"), "one more").outcome(), "full");

  // The steward rolls because a slot has lost its vote, and gets as far as closing the extent.
  GatePtr sealing = s.hold(requests(Request::kSeal));
  restart_empty(*s.holders().back());
  ASSERT_TRUE(s.world().run_until([&] {
    return std::ranges::any_of(sealing->held(), [](const auto& packet) {
      return packet->request->seal().session() == kName;
    });
  }));
  EXPECT_THAT(a.blocks(), ElementsAre("a0"));
  EXPECT_EQ(a.truncate(0).outcome(), "ok");
}

TEST(Regression, CompactionThatFindsNoRoomWaitsForTheNextWrite) {
  Scenario s(Shape{
      .racks = 14, .arena_bytes = 64 * kKiB, .limits = {.extent_records = 8, .sparse_extents = 0}});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append(std::string(300'000, 'x'), kCritical).ok());  // There is no room for two.
  for (int i = 0; i < 7; ++i) ASSERT_TRUE(a.truncate(1).ok());
  s.wait(10s);
  const uint64_t passes = s.world().count("compaction.extents_emptied");
  ASSERT_GT(passes, 0);

  // Any roll makes the compactor run again. In the seed that found this, the rolls were its own.
  restart_without_witness(*s.holders()[0]);
  s.wait(10s);
  EXPECT_TRUE(a.read(0).ok());
  s.wait(10s);
  EXPECT_EQ(s.world().count("compaction.extents_emptied"), passes);
}

TEST(Regression, ADeposedOwnersStreamEnds) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok());
  const StreamId stream = a.handle().open_stream(Blocks::kAll, {});
  const auto next = [&] {
    const Future<std::optional<Block>> block(s.world());
    a.handle().next(stream, 10s, block.callback());
    return block.outcome();
  };
  ASSERT_EQ(next(), "ok");
  ASSERT_TRUE(s.resume("b").ok());
  s.wait(2s);
  EXPECT_EQ(next(), "fenced");
}

TEST(Regression, AReaderWithAGapReachesAVerdictAfterAnExtentIsDropped) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  GatePtr drop = s.hold(requests(Request::kDrop));
  ASSERT_TRUE(a.append("old").ok() && a.write(0, "old").ok());
  ASSERT_TRUE(s.until_rolled_to(1));
  ASSERT_TRUE(a.write(0, "new").ok() && a.append("a1").ok());
  ASSERT_TRUE(s.until_rolled_to(2) && s.until_held(drop));

  GatePtr headers = hide_headers(s, "r");
  ScriptedSession reader = *s.open("r");
  drop.reset();
  s.wait(1s);
  EXPECT_EQ(reader.read(0).outcome(), "lost");
  headers.reset();
  EXPECT_THAT(reader.blocks(), ElementsAre("new", "a1"));
}

TEST(Regression, AClientThatKeepsWorkingOutlivesManyGenerationsOfMachines) {
  Scenario s({.racks = 14});
  Client& client = s.client("a");
  int sessions = 0;
  const auto create = [&] { return ScriptedSession::create(client, std::to_string(sessions++)); };
  for (int generation = 0; generation < 5; ++generation) {
    const size_t old = s.nodes().size();
    for (int rack = 0; rack < 14; ++rack) s.add_node(fmt::format("rack-{}", rack));
    s.wait(2s);
    for (int i = 0; i < 8; ++i) {
      ASSERT_TRUE(create().ok()) << "in generation " << generation;
      ASSERT_TRUE(ScriptedSession::remove(client, std::to_string(sessions - 1)).ok());
    }
    for (size_t i = 0; i < old; ++i) s.nodes()[i].crash();
    s.wait(20s);
  }
  EXPECT_TRUE(create().ok());
}

TEST(Regression, VotesThatAreLostAgainAndAgainDoNotMakeTheNextOnesWaitLonger) {
  Scenario s;
  Client& client = s.client("a");
  const GatePtr lost = s.hold(from(client.host()) & requests(Request::kPeek));
  Peer& peer = client.context().peers.at(s.nodes().front().host().address);
  Request vote;
  vote.mutable_peek();
  for (int loss = 0; loss < 4; ++loss) {
    bool has_ended = false;
    const Pending call = peer.call(vote, [&](const wire::Reply&) { has_ended = true; });
    ASSERT_TRUE(s.world().run_until([&] { return has_ended; }, 5s)) << "after " << loss;
  }
}

}  // namespace
}  // namespace shardkeep::sim
