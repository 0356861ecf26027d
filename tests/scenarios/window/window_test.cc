// A block's class follows from its pin and its position, and the steward adds the parity of those
// that a truncation brings back into the critical window (R2).
#include "tests/scenarios/window.h"

#include "tests/scenarios/hidden_headers.h"
#include "tests/scenarios/taken_memory.h"

namespace shardkeep::sim {
namespace {

using testing::Each;
using testing::Ge;

constexpr int kBulk = 10;  // Racks.
constexpr int kFull = 12;

Request steering(const std::function<void(wire::Steer&)>& set) {
  Request request;
  set(*request.mutable_steer());
  return request;
}

// Six blocks under a window of two, of which the first four have been trimmed.
class TruncatedWindow : public testing::Test {
 protected:
  void SetUp() override {
    for (int i = 0; i < 6; ++i) ASSERT_TRUE(a.append("a" + std::to_string(i)).ok());
    s.wait(1min);
    ASSERT_THAT(racks_of(s, a), ElementsAre(kBulk, kBulk, kBulk, kBulk, kFull, kFull));
  }
  void pause_repair(bool is_paused) {
    const Request request = steering([&](wire::Steer& steer) { steer.set_paused(is_paused); });
    ASSERT_EQ(ask(s.client("operator"), s.nodes()[0], request).status(), wire::Reply::OK);
    s.wait(10s);
  }
  Duration since(Duration then) { return s.world().now() - then; }

  Scenario s;
  ScriptedSession a = s.create("a", {.critical_last = 2});
};

TEST_F(TruncatedWindow, ReturnsOnceTheWindowSurvivesThreeRacks) {
  const Duration began = s.world().now();
  ASSERT_EQ(*truncation(a, 3), "protected");
  EXPECT_LT(since(began), 100ms);
  EXPECT_THAT(racks_of(s, a), ElementsAre(kBulk, kFull, kFull));
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 3; ++slot) holders[slot]->power_off();
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("<lost_for_now>", "a1", "a2"));
}

TEST_F(TruncatedWindow, ReadsAndWritesNoBlock) {
  const GatePtr blocks = s.hold(from(a.host()) & (requests(Request::kGet) | [](const Packet& sent) {
                                  return sent.request && sent.request->put().header().has_block();
                                }));
  EXPECT_EQ(*truncation(a, 3), "protected");
  EXPECT_TRUE(blocks->held().empty());
}

TEST_F(TruncatedWindow, AsksNobodyIfItBringsNothingBack) {
  ASSERT_TRUE(a.write(3, "a3", kCritical).ok());
  const GatePtr questions = s.hold(requests(Request::kProtect));
  for (const uint32_t blocks : {6, 5, 0}) EXPECT_EQ(*truncation(a, blocks), "protected");
  EXPECT_TRUE(questions->held().empty());
}

TEST_F(TruncatedWindow, UsesSpareSlotsInPlaceOfTwoThatAreOut) {
  const GatePtr outage = s.network().isolate(s.slots(10, 2));
  EXPECT_EQ(*truncation(a, 3), "protected");
  EXPECT_THAT(racks_of(s, a), ElementsAre(kBulk, Ge(kFull - 1), Ge(kFull - 1)));
}

TEST_F(TruncatedWindow, WaitsForRacksThatAreOutForSomeSeconds) {
  std::vector<Node*> down = s.holders();
  down.erase(down.begin(), down.begin() + 10);
  for (Node* node : down) node->crash();
  const auto cut = truncation(a, 3);
  s.wait(4s);
  for (Node* node : down) node->start();
  EXPECT_EQ(*cut, "protected");
}

// The steward wants to roll the session away from that node, and is waiting for etcd.
TEST_F(TruncatedWindow, NeedsNoEtcdAlthoughAHolderHasRestarted) {
  Node& holder = *s.holders()[3];
  const GatePtr no_swaps = s.hold(requests(Request::kAgree));
  restart_empty(holder);
  ASSERT_TRUE(s.until_held(no_swaps));
  s.stop_etcd();
  no_swaps->release();
  const Duration began = s.world().now();
  EXPECT_EQ(*truncation(a, 3), "protected");
  EXPECT_LT(since(began), 3s);
}

TEST_F(TruncatedWindow, NeedsNoEtcdAlthoughATrimIsWaitingForIt) {
  restart_without_witness(*s.holders()[13]);
  ASSERT_TRUE(s.until_rolled_to(1));
  s.wait(1min);
  s.stop_etcd();
  ASSERT_TRUE(a.append("a6").ok());
  s.wait(3s);
  const Duration began = s.world().now();
  EXPECT_EQ(*truncation(a, 3), "protected");
  EXPECT_LT(since(began), 3s);
}

TEST_F(TruncatedWindow, FindsTheNewStewardAfterARollThatItsOwnerHasNotNoticed) {
  const GatePtr questions = s.hold(requests(Request::kProtect));
  ASSERT_EQ(*truncation(a, 3, 1s), "unprotected");
  const std::vector<Node*> first = s.holders();
  restart_without_witness(*first[13]);
  ASSERT_TRUE(s.until_rolled_to(1));
  s.wait(10s);
  const Future<Ok> awaited = protection(a);
  s.wait(1s);
  EXPECT_EQ(open_extent(a.handle().log().manifest()).position(), 1);
  questions->release();
  EXPECT_TRUE(awaited.ok());
}

TEST_F(TruncatedWindow, FindsAStewardThatHasRestartedAtAnotherAddress) {
  Node* steward = nullptr;
  s.network().tap([&](const Packet& packet) {
    if (!packet.reply || !packet.request->has_protect()) return;
    if (packet.reply->status() == wire::Reply::NOT_FOUND) return;
    for (Node& node : s.nodes()) {
      if (&node.host() == packet.from) steward = &node;
    }
  });
  ASSERT_EQ(*truncation(a, 4), "protected");
  ASSERT_NE(steward, nullptr);
  steward->crash();
  steward->change_host("moved", steward->rack());
  steward->start();
  s.wait(100ms);
  const Duration began = s.world().now();
  EXPECT_EQ(*truncation(a, 2), "protected");
  EXPECT_LT(since(began), 5s);
}

TEST_F(TruncatedWindow, SaysAtOnceThatRepairIsPausedAndCanBeWaitedFor) {
  pause_repair(true);
  const Duration began = s.world().now();
  EXPECT_EQ(*truncation(a, 3), "unprotected");
  EXPECT_LT(since(began), 100ms);
  EXPECT_EQ(*truncation(a, 3), "unprotected") << "the window is still as it was";
  EXPECT_THAT(protection(a, 5s).wait().error().message, testing::HasSubstr("repair is paused"));

  const Future<Ok> awaited = protection(a, 1min);
  pause_repair(false);
  EXPECT_TRUE(awaited.ok());
  EXPECT_THAT(racks_of(s, a), ElementsAre(kBulk, kFull, kFull));
  EXPECT_EQ(*truncation(a, 3), "protected");
}

TEST_F(TruncatedWindow, CanBeWaitedForByTheNextOwner) {
  pause_repair(true);
  ASSERT_EQ(*truncation(a, 3), "unprotected");
  ScriptedSession b = *s.resume("b");
  EXPECT_EQ(protection(b, 5s).outcome(), "unavailable");
  pause_repair(false);
  EXPECT_TRUE(protection(b).ok());
  EXPECT_THAT(racks_of(s, b), ElementsAre(kBulk, kFull, kFull));
}

TEST_F(TruncatedWindow, IsNotAnsweredWithTheVerdictOnAnEarlierOne) {
  ASSERT_EQ(*truncation(a, 4), "protected");
  const GatePtr no_parity = s.hold(requests(Request::kRebuild));
  EXPECT_EQ(*truncation(a, 2), "unprotected");
}

TEST_F(TruncatedWindow, TwoInAPipelineWaitForTheLastOnesWindow) {
  const auto first = truncation(a, 4);
  const auto second = truncation(a, 2);
  EXPECT_EQ(*first, "protected");
  EXPECT_THAT(racks_of(s, a), Each(kFull));
  EXPECT_EQ(*second, "protected");
}

TEST_F(TruncatedWindow, WaitsABoundedTimeAndHoldsUpNoLaterWrite) {
  const GatePtr questions = s.hold(requests(Request::kProtect));
  const Duration began = s.world().now();
  const auto cut = truncation(a, 3);
  EXPECT_EQ(*a.append("next", {.timeout = 1s}), 3);
  EXPECT_FALSE(cut.is_ready());
  EXPECT_EQ(*cut, "unprotected");
  EXPECT_LE(since(began), 11s);
  s.wait(5s);
  EXPECT_THAT(racks_of(s, a), ElementsAre(kBulk, kBulk, kFull, kFull));
}

TEST_F(TruncatedWindow, SucceedsWhateverEndsItsWait) {
  const GatePtr questions = s.hold(requests(Request::kProtect));
  const auto waiting = [&](uint32_t blocks, Duration timeout) {
    auto cut = truncation(a, blocks, timeout);
    s.wait(500ms);
    EXPECT_FALSE(cut.is_ready());
    return cut;
  };
  const auto late = waiting(5, 1s);
  const uint64_t call = a.handle().next_call();
  const auto cancelled = waiting(4, 1min);
  a.handle().cancel({call, call + 1});
  const auto closed = waiting(3, 1min);
  a.handle().close();
  for (const auto& cut : {late, cancelled, closed}) {
    ASSERT_TRUE(cut.is_ready());
    EXPECT_EQ(*cut, "unprotected");
  }
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0", "a1", "a2"));
}

TEST_F(TruncatedWindow, IsMadeUpForIfTheOwnerDiesAndTheStewardMissedItsMark) {
  Node* steward = nullptr;
  s.network().tap([&](const Packet& packet) {
    if (!packet.request || packet.reply || packet.request->list().stamp() == 0) return;
    for (Node& node : s.nodes()) steward = &node.host() == packet.from ? &node : steward;
  });
  ASSERT_TRUE(protection(a).ok());
  ASSERT_TRUE(a.write(5, "a5").ok());
  s.wait(1min);
  const GatePtr unheard = s.hold(from(a.host()) & to(steward->host()));
  ASSERT_EQ(*truncation(a, 3, 200ms), "unprotected");
  a.client().crash();
  s.wait(10s);
  EXPECT_THAT(racks_of(s, *s.open("reader")), ElementsAre(kBulk, kFull, kFull));
}

// Block 0 has left the window, and its trim is under way when a truncation brings it back.
class LateTrim : public testing::Test {
 protected:
  void push_it_out(const GatePtr& gate) {
    ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok());
    ASSERT_TRUE(s.until_held(gate));
  }

  Scenario s;
  ScriptedSession a = s.create("a", {.critical_last = 1});
};

TEST_F(LateTrim, IsGivenUpIfTheSessionHasBecomeShorter) {
  GatePtr verifying = s.hold(requests(Request::kList) &
                             [](const Packet& packet) { return packet.request->list().verify(); });
  push_it_out(verifying);
  const auto cut = truncation(a, 1);
  s.wait(10ms);
  verifying.reset();
  EXPECT_EQ(*cut, "protected");
  EXPECT_EQ(s.world().count("repair.trims"), 0);
}

TEST_F(LateTrim, IsRefusedOnceTheWindowHasBeenCalledProtected) {
  GatePtr trims = s.hold(requests(Request::kRelease) & [](const Packet& packet) {
    return packet.request->release().surplus_size() > 0;
  });
  push_it_out(trims);
  ASSERT_EQ(*truncation(a, 1), "protected");
  trims.reset();
  s.wait(10ms);
  EXPECT_EQ(s.world().count("holder.trims_refused"), 2);
  EXPECT_THAT(racks_of(s, a), ElementsAre(kFull));
}

// The blocks that return to the window cannot be read at the time.
class TruncationDuringAnOutage : public TruncatedWindow {
 protected:
  void SetUp() override {
    TruncatedWindow::SetUp();
    outage = s.network().isolate(s.slots(0, 3));
    ASSERT_EQ(*truncation(a, 3), "unprotected");
  }
  void expect_parity_after_the_outage(const ScriptedSession& session) {
    outage.reset();
    s.wait(1min);
    EXPECT_THAT(classes_of(session), ElementsAre(false, true, true));
    EXPECT_THAT(racks_of(s, session), ElementsAre(kBulk, kFull, kFull));
  }

  GatePtr outage;
};

TEST_F(TruncationDuringAnOutage, GivesEveryHandleTheSameClassesAtOnce) {
  for (const ScriptedSession& session : {a, *s.open("reader"), *s.resume("b")})
    EXPECT_THAT(classes_of(session), ElementsAre(false, true, true));
}

TEST_F(TruncationDuringAnOutage, IsMadeUpForOnceTheHoldersAreBack) {
  s.wait(5min);
  expect_parity_after_the_outage(a);
  EXPECT_THAT(a.blocks(), ElementsAre("a0", "a1", "a2"));
}

TEST_F(TruncationDuringAnOutage, IsMadeUpForUnderAnOwnerThatResumedMeanwhile) {
  const ScriptedSession b = *s.resume("b");
  s.wait(5min);
  expect_parity_after_the_outage(b);
}

TEST_F(TruncationDuringAnOutage, GivesNoParityToBlocksThatHaveLeftTheWindowMeanwhile) {
  ASSERT_TRUE(a.append("a3").ok());
  outage.reset();
  s.wait(1min);
  EXPECT_THAT(classes_of(a), ElementsAre(false, false, true, true));
  EXPECT_THAT(racks_of(s, a), ElementsAre(kBulk, kBulk, kFull, kFull));
}

TEST_F(TruncationDuringAnOutage, LeavesNoBlockOutBetweenACriticalAndABulkStream) {
  std::vector<uint32_t> indexes;
  const auto drain = [&](StreamId stream) {
    while (true) {
      const Future<std::optional<Block>> next(s.world());
      a.handle().next(stream, kScriptTimeout, next.callback());
      if (!*next) return;
      indexes.push_back((*next)->info.index);
    }
  };
  const StreamId critical = a.handle().open_stream(Blocks::kCritical, {});
  outage.reset();
  drain(critical);
  s.wait(1min);
  drain(a.handle().open_stream(Blocks::kBulk, {}));
  EXPECT_THAT(indexes, ElementsAre(1, 2, 0));
}

TEST(LongWindow, IsTruncatedWithoutWaitingForItsLostBlocks) {
  Scenario s;
  ScriptedSession a = s.create("a", {.critical_last = 64});
  for (int i = 0; i < 192; ++i) ASSERT_TRUE(a.append("block").ok());
  s.wait(1min);
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 3; ++slot) holders[slot]->process().pause();
  s.wait(15s);
  const Duration began = s.world().now();
  EXPECT_EQ(*truncation(a, 128), "unprotected");
  EXPECT_LT(s.world().now() - began, 5s);
}

// The blocks are in a sealed extent, whose headers the new owner does not get.
TEST(WindowBehindAGap, GetsItsParityAlthoughTheOwnerDoesNotKnowItsBlocks) {
  Scenario s{with_extents_of(4)};
  ScriptedSession a = s.create("a", {.critical_last = 1});
  for (int i = 0; i < 4; ++i) ASSERT_TRUE(a.append("a" + std::to_string(i)).ok());
  ASSERT_TRUE(s.until_rolled_to(1));
  s.wait(1min);
  const GatePtr unlisted = hide_headers(s, "b");
  ScriptedSession b = *s.resume("b");
  ASSERT_FALSE(b.handle().log().certain_version(1));
  EXPECT_EQ(*truncation(b, 2), "protected");
  EXPECT_THAT(racks_of(s, *s.open("reader")), ElementsAre(kBulk, kFull));
}

TEST(Demotion, OutsideTheWindowDoesNotKeepABlockBulkOnItsReturn) {
  Scenario s;
  ScriptedSession a = s.create("a", {.critical_last = 1});
  ASSERT_TRUE(a.append("a0", kCritical).ok() && a.append("a1").ok() && a.demote(0).ok());
  s.wait(1min);
  GatePtr outage = s.network().isolate(s.slots(0, 5));
  ASSERT_EQ(*truncation(a, 1), "unprotected");
  outage.reset();
  s.wait(1min);
  EXPECT_THAT(classes_of(a), ElementsAre(true));
  EXPECT_THAT(racks_of(s, a), ElementsAre(kFull));
}

TEST(Demotion, InsideTheWindowTakesThePinAwayForGoodAndLeavesTheBlockCriticalThere) {
  Scenario s({.limits = {.extent_records = 8, .sparse_extents = 0, .dead_record_slack = 0}});
  ScriptedSession a = s.create("a", {.critical_last = 2});
  ASSERT_TRUE(a.append("a0", kCritical).ok() && a.append("a1").ok() && a.demote(0).ok());
  for (int i = 0; i < 40; ++i, s.wait(1s)) ASSERT_TRUE(a.write(1, "again").ok());
  ASSERT_GT(s.manifest(kName)->extents(0).position(), 0);
  ScriptedSession b = *s.resume("b");
  s.wait(1min);
  EXPECT_THAT(classes_of(b), ElementsAre(true, true));
  EXPECT_THAT(racks_of(s, b), Each(kFull));

  ASSERT_TRUE(b.append("a2").ok());
  s.wait(1min);
  EXPECT_THAT(classes_of(b), ElementsAre(false, true, true));
  EXPECT_THAT(racks_of(s, b), ElementsAre(kBulk, kFull, kFull));

  EXPECT_EQ(*truncation(b, 2), "protected");
  EXPECT_THAT(racks_of(s, b), Each(kFull));
}

// The truncation frees too little for block 0, which is back in the window.
class WindowInAFullCluster : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.append(std::string(100'000, 'x')).ok() && a.append("a1").ok());
    s.wait(1min);
    taken = take_memory(s);  // That leaves repair's reserve, which is too small.
    ASSERT_EQ(*truncation(a, 1), "unprotected");
  }

  Scenario s{Shape{.racks = 14, .arena_bytes = 128 * kKiB}};
  std::vector<Bytes> taken;
  ScriptedSession a = s.create("a", {.critical_last = 1});
};

TEST_F(WindowInAFullCluster, HoldsUpNoTruncationWhileEtcdIsDown) {
  s.stop_etcd();
  s.wait(30s);
  EXPECT_EQ(a.truncate(0).outcome(), "ok");
}

TEST_F(WindowInAFullCluster, GetsItsParityOnceThereIsRoomAlthoughTheOwnerHasGone) {
  a.close();
  s.wait(1min);
  taken.clear();
  s.wait(10min);
  const std::vector<Node*> holders = holders_of(s, s.manifest(kName)->extents(0));
  for (int slot = 0; slot < 4; ++slot) holders[slot]->power_off();
  EXPECT_EQ((*s.open("reader")).read(0).outcome(), "ok");
}

// A new ballot would count as a use, and keep the session from expiring or being evicted.
TEST_F(WindowInAFullCluster, LeavesTheSessionIdleUntilThereIsRoom) {
  s.wait(10s);
  const wire::Mark mark = (*s.open("reader")).handle().log().mark();
  s.wait(3min);
  EXPECT_EQ((*s.open("reader")).handle().log().mark().ballot(), mark.ballot());

  taken.clear();
  s.wait(45s);
  EXPECT_THAT(racks_of(s, a), ElementsAre(kFull));
}

TEST_F(TruncatedWindow, IsNotCalledProtectedByTheNextOwnerEither) {
  pause_repair(true);
  ASSERT_EQ(*truncation(a, 3), "unprotected");
  ScriptedSession b = *s.resume("b");
  EXPECT_EQ(*truncation(b, 3), "unprotected");
  pause_repair(false);
  ScriptedSession c = *s.resume("c");
  EXPECT_EQ(*truncation(c, 3), "protected");
  EXPECT_THAT(racks_of(s, c), ElementsAre(kBulk, kFull, kFull));
}

}  // namespace
}  // namespace shardkeep::sim
