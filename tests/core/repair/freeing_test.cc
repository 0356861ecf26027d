#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using testing::ElementsAre;
using wire::Request;
using Freeing = RepairTest;

Match trims() {
  return requests(Request::kRelease) &
         [](const Packet& packet) { return packet.request->release().surplus_size() > 0; };
}

TEST_F(Freeing, BlocksThatLeaveTheWindowAreTrimmedWithinSecondsWithoutListingEverything) {
  start({.racks = 20, .limits = {.extent_records = 40}});
  ScriptedSession owner = fill("s", 0, 0, {.critical_last = 2});
  size_t listed = 0;
  cluster().network().tap([&](const Packet& packet) {
    if (packet.reply) listed += packet.reply->listing().held_size();
  });
  for (int blocks = 1; blocks <= 50; ++blocks) {
    listed = 0;
    ASSERT_TRUE(owner.append(text_of("x")).ok());
    run_for(3s);
    Counts wanted(blocks, kBulkCopies);
    std::fill(wanted.end() - std::min(blocks, 2), wanted.end(), kCriticalCopies);
    ASSERT_EQ(copies("s"), wanted);
    if (blocks == 39) {
      EXPECT_LT(listed, 39 * kBulkCopies / 2);
    }
  }
}

TEST_F(Freeing, AHedgedWriteIsTrimmedToItsN) {
  start();
  ScriptedSession owner = fill("s", 0, 0);
  GatePtr gate = cluster().network().hold(replies(Request::kPut) & from(holders("s")[3]->host()));
  ASSERT_TRUE(owner.append(text_of("x")).ok());
  gate = nullptr;
  // A pass that is due anyway may trim it at once.
  const auto has_one_more = [&] { return copies("s") == Counts{kBulkCopies + 1}; };
  ASSERT_TRUE(cluster().world().run_until(has_one_more, 10ms));
  run_for(3s);
  EXPECT_THAT(copies("s"), ElementsAre(kBulkCopies));
  const wire::RepairReport report = status();
  ASSERT_EQ(report.margins_size(), 1);
  EXPECT_EQ(report.margins(0).margin(), 2) << "it must not count what it has freed";
}

TEST_F(Freeing, DemotingABlockThatHasNineFragmentsLeftFreesNone) {
  start();
  steer([](wire::Steer& s) { s.set_paused(true); });
  ScriptedSession owner = fill("s", 0, 0, {.critical_last = 1});
  ASSERT_TRUE(owner.append(text_of("first")).ok());
  const auto old = holders("s");
  for (int i = 0; i < 3; ++i) old[i]->power_off();
  ASSERT_TRUE(owner.append(text_of("second")).ok());
  run_for(20min);
  EXPECT_EQ(copies("s")[0], 9);
  steer([](wire::Steer& s) { s.set_paused(false); });
  run_for(10s);
  EXPECT_THAT(copies("s"), ElementsAre(kBulkCopies, kCriticalCopies));
  EXPECT_TRUE(owner.blocks() == Texts({text_of("first"), text_of("second")}));
}

TEST_F(Freeing, ABlockThatIsDemotedInsideTheWindowIsTrimmedOnlyOnceItHasLeftIt) {
  start();
  ScriptedSession owner = fill("s", 0, 0, {.critical_last = 2});
  ASSERT_TRUE(owner.append(text_of("first"), {.critical = true}).ok() &&
              owner.append(text_of("second")).ok());
  run_for(5s);
  ASSERT_TRUE(owner.demote(0).ok());
  run_for(20min);
  EXPECT_THAT(copies("s"), ElementsAre(kCriticalCopies, kCriticalCopies));
  ASSERT_TRUE(owner.append(text_of("third")).ok());
  for (const Duration span : {Duration(10s), Duration(20min)}) {
    run_for(span);
    EXPECT_THAT(copies("s"), ElementsAre(kBulkCopies, kCriticalCopies, kCriticalCopies));
  }
}

TEST_F(Freeing, ATrimDoesNotCountOnACorruptFragment) {
  start();
  ScriptedSession owner = fill("s", 1, 0);
  run_for(5s);
  corrupt(*holders("s")[9]);
  ASSERT_TRUE(owner.demote(0).ok());
  ASSERT_TRUE(within(5s, [&] { return count("repair.trims") > 0; }));
  run_for(100ms);
  EXPECT_GE(copies("s")[0], kBulkCopies);
}

// A critical block is demoted, and the trim that follows has to wait after its verification.
class DelayedTrim : public RepairTest {
 protected:
  void SetUp() override {
    start({.racks = 20, .limits = {.extent_records = 2}});
    owner_.emplace(fill("s", 1, 3));
    run_for(1min);
    steer([](wire::Steer& s) { s.set_paused(true); });
    run_for(5s);
    const wire::Extent extent = manifest("s").extents(0);
    ASSERT_TRUE(extent.mark().closed());
    for (const wire::Slot& slot : extent.slots())
      slots_.push_back(cluster().find_node(NodeId{slot.holder().node()}));
    cluster().network().tap([this](const Packet& packet) {
      has_verified_ |= packet.reply != nullptr && packet.request->list().verify();
    });
  }

  void demote() {
    ASSERT_TRUE(owner_->demote(0).ok());
    ASSERT_TRUE(within(5s, [&] { return has_verified_; }));
    run_for(100ms);
    ASSERT_EQ(copies("s")[0], kCriticalCopies);
  }

  void wait_for_etcd(const std::function<void()>& meanwhile) {
    for (int member = 0; member < cluster().etcd().size(); ++member)
      cluster().etcd().freeze(member);
    demote();
    meanwhile();
    run_for(2s);
    for (int member = 0; member < cluster().etcd().size(); ++member) cluster().etcd().thaw(member);
    run_for(2s);
  }

  void corrupt_three() {
    for (int slot = 0; slot < 3; ++slot) corrupt(*slots_[slot]);
  }

  std::optional<ScriptedSession> owner_;
  std::vector<Node*> slots_;
  bool has_verified_ = false;
};

TEST_F(DelayedTrim, KeepsWhatABlockHasComeToNeedWhileEtcdWasAway) {
  wait_for_etcd([&] { corrupt_three(); });
  EXPECT_GE(copies("s")[0], kCriticalCopies - 3);
  EXPECT_TRUE(owner_->read(0).ok());
}

TEST_F(DelayedTrim, KeepsWhatABlockHasComeToNeedWhileOneSlotWasSlowToVerify) {
  GatePtr slow = cluster().network().hold(
      requests(Request::kList) & to(slots_[5]->host()) &
      [](const Packet& packet) { return packet.request->list().verify(); });
  demote();
  corrupt_three();
  run_for(2s);
  slow = nullptr;
  run_for(2s);
  EXPECT_GE(copies("s")[0], kCriticalCopies - 3);
  EXPECT_TRUE(owner_->read(0).ok());
}

TEST_F(DelayedTrim, StillFreesWhatIsSpare) {
  wait_for_etcd([] {});
  EXPECT_EQ(copies("s")[0], kBulkCopies);
}

TEST_F(Freeing, ALateTrimIsRefusedOnceAnotherInventoryHasCountedOnTheFragment) {
  start();
  ScriptedSession owner = fill("s", 1, 0);
  GatePtr gate = cluster().network().hold(trims());
  ASSERT_TRUE(owner.demote(0).ok());
  ASSERT_TRUE(within(5s, [&] { return gate->held().size() == 2; }));
  const auto old = holders("s");
  Node& first_steward = steward("s");
  first_steward.process().pause();
  int lost = 0;
  for (int slot = 0; lost < 2; ++slot) {
    if (old[slot] == &first_steward) continue;
    old[slot]->power_off();
    ++lost;
  }
  run_for(10s);
  ASSERT_GE(copies("s")[0], kBulkCopies);
  const Counts before = copies("s");
  gate->release(from(first_steward.host()));
  run_for(10ms);
  EXPECT_GT(count("holder.trims_refused"), 0);
  EXPECT_EQ(copies("s"), before);
}

// The copy has left out what was superseded then, which the recovery may have made live again.
TEST_F(Freeing, AHolderIsNotRetiredForACopyThatWasMadeBeforeARecovery) {
  start();
  leave("s", 1, 1);
  KvWrite last_swap;
  cluster().etcd().tap([&](const KvTxn& txn) {
    for (const KvWrite& write : txn.writes) {
      if (write.key.ends_with("/sessions/s")) last_swap = write;
    }
  });
  const auto is_moving = [&] { return manifest("s").extents(0).slots(0).has_incoming(); };
  holders("s")[0]->power_off();
  ASSERT_TRUE(cluster().world().run_until(is_moving, 10min));
  GatePtr retirement = cluster().network().hold(etcd_writes(last_swap.key));
  ASSERT_TRUE(within(1min, [&] { return !retirement->held().empty(); }));

  GatePtr next_pass = cluster().network().hold(requests(Request::kPeek) | requests(Request::kList));
  wire::Manifest recovered = manifest("s");
  recovered.set_recoveries(1);
  wire::Stored stored;
  ASSERT_TRUE(stored.ParseFromString(*last_swap.value));
  stored.set_value(recovered.SerializeAsString());
  cluster().etcd().commit({.writes = {{last_swap.key, stored.SerializeAsString()}}});
  retirement.reset();
  run_for(100ms);
  EXPECT_TRUE(is_moving());
  next_pass.reset();
  EXPECT_TRUE(within(1min, [&] { return is_whole("s"); }));
}

TEST_F(Freeing, ATrimCountsOnlyTheFragmentsThatAreThereAfterItsSlotWasStamped) {
  start();
  steer([](wire::Steer& s) { s.set_paused(true); });
  ScriptedSession owner = fill("s", 1, 0);
  Node& responsible = steward("s");
  GatePtr second_scan = cluster().network().hold(
      requests(Request::kList) & from(responsible.host()) &
      [](const Packet& packet) { return packet.request->list().stamp() == 0; });
  ASSERT_TRUE(owner.demote(0).ok());
  ASSERT_TRUE(within(5s, [&] { return !second_scan->held().empty(); }));
  holders("s")[holders("s")[0] == &responsible ? 1 : 0]->power_off();
  second_scan = nullptr;
  run_for(5s);
  EXPECT_EQ(count("repair.trims"), 1);
  EXPECT_THAT(copies("s"), ElementsAre(kBulkCopies));
}

TEST_F(Freeing, ALateTrimIsRefusedByANodeThatHasRestartedSince) {
  start();
  ScriptedSession owner = fill("s", 1, 0);
  GatePtr gate = cluster().network().hold(trims());
  ASSERT_TRUE(owner.demote(0).ok());
  ASSERT_TRUE(within(5s, [&] { return gate->held().size() == 2; }));
  const Request late = *gate->held()[0]->request;
  Node& holder = *holders("s")[late.release().slot().slot()];
  GatePtr no_new_stamp = cluster().network().hold(requests(Request::kList));
  holder.crash();
  holder.start();
  ASSERT_TRUE(within(5s, [&] { return holder.is_answering(); }));
  gate->drop();
  gate = nullptr;
  EXPECT_EQ(ask(holder, late).status(), wire::Reply::CONFLICT);
  EXPECT_THAT(copies("s"), ElementsAre(kCriticalCopies));
}

TEST_F(Freeing, WhatTheOwnersReleasesMissedIsFreedOnceTheSessionIsQuiet) {
  start();
  ScriptedSession owner = fill("s", 0, 4);
  run_for(3s);
  GatePtr gate = cluster().network().hold(requests(Request::kRelease) & from(owner.host()));
  ASSERT_TRUE(owner.write(0, text_of("newer")).ok());
  ASSERT_TRUE(owner.truncate(2).ok());
  run_for(1s);
  ASSERT_EQ(copies("s").size(), 5);
  run_for(35s);
  EXPECT_THAT(copies("s"), ElementsAre(kBulkCopies, kBulkCopies));
}

TEST_F(Freeing, ARecordOfAWriterThatDiedIsFreedEvenIfTheStewardNeverSawIt) {
  start();
  ScriptedSession owner = fill("s", 0, 1);
  run_for(1min);
  Node& responsible = steward("s");
  GatePtr gate = cluster().network().hold(from(owner.host()) &
                                          (requests(Request::kAccept) | to(responsible.host())));
  const auto unfinished = owner.write(0, text_of("never acknowledged"));
  run_for(1s);
  owner.client().crash();
  gate->drop();
  ASSERT_EQ(copies("s").size(), 2);
  EXPECT_TRUE(within(40s, [&] { return is_whole("s"); }));
  expect_intact("s");
}

TEST_F(Freeing, AWriterThatWasTakenForDeadSendsItsRecordAgain) {
  start();
  ScriptedSession owner = fill("s", 0, 1);
  GatePtr gate = cluster().network().hold(requests(Request::kAccept) & from(owner.host()));
  const auto slow = owner.append(written_["s"].emplace_back(text_of("slow")), {.timeout = 5min});
  run_for(100ms);
  owner.client().process().pause();
  ASSERT_TRUE(within(40s, [&] { return copies("s").size() == 1; }));
  gate = nullptr;
  owner.client().process().resume();
  EXPECT_TRUE(slow.ok());
  expect_intact("s");
}

TEST_F(Freeing, AnIdleSessionCostsAPassEveryFewMinutesAndIsNeverRolled) {
  start();
  ScriptedSession owner = fill("s", 2, 2);
  run_for(1min);
  const uint64_t passes = count("repair.full_visits") + count("repair.short_visits");
  for (int minute = 0; minute < 60; ++minute) {
    ASSERT_TRUE(owner.read(0).ok());
    run_for(1min);
  }
  EXPECT_LE(count("repair.full_visits") + count("repair.short_visits") - passes, 12);
  EXPECT_EQ(count("repair.rolls") + count("owner.retakes"), 0);
  EXPECT_EQ(status().sessions(), 1);
}

TEST_F(Freeing, ASessionExpiresOnlyAfterItsTimeToLiveWithNoWriteAndNoResume) {
  start();
  ScriptedSession owner = fill("s", 1, 1, {.ttl = 20s});
  leave("for ever", 1, 0);
  run_for(19s);
  ASSERT_TRUE(owner.append("late").ok());
  run_for(19s);
  ASSERT_TRUE(ScriptedSession::resume(cluster().client("heir"), "s").ok());
  run_for(20s);
  EXPECT_TRUE(cluster().manifest("s"));
  run_for(5s);
  EXPECT_FALSE(cluster().manifest("s"));
  EXPECT_EQ(fragment_bytes(), kCriticalCopies * kFragmentBytes);
}

TEST_F(Freeing, ATouchRestartsTheTimeToLiveAndTheReadsAfterItDoNot) {
  start();
  fill("s", 1, 0, {.ttl = 20s});
  run_for(10s);
  ScriptedSession reader = *ScriptedSession::open(cluster().client("reader"), "s", {.touch = true});
  run_for(19s);
  EXPECT_TRUE(reader.read(0).ok());
  run_for(5s);
  EXPECT_FALSE(cluster().manifest("s"));
}

TEST_F(Freeing, AWriteJustBeforeTheStewardClosesCallsTheExpiryOff) {
  start();
  ScriptedSession owner = fill("s", 1, 0, {.ttl = 5s});
  GatePtr gate = cluster().network().hold(requests(Request::kPromise) & ~from(owner.host()));
  ASSERT_TRUE(within(10s, [&] { return !gate->held().empty(); }));
  ASSERT_TRUE(owner.append(written_["s"].emplace_back("in time")).ok());
  gate = nullptr;
  run_for(4s);
  EXPECT_EQ(count("repair.expiries_called_off"), 1);
  expect_intact("s");
}

TEST_F(Freeing, ASessionExpiresAlthoughItsStewardDies) {
  start();
  fill("s", 1, 0, {.ttl = 10s});
  run_for(5s);
  steward("s").power_off();
  EXPECT_TRUE(within(30s, [&] { return !cluster().manifest("s"); }));
}

TEST_F(Freeing, AResumeExtendsTheTimeToLiveEvenIfAnEarlierOneThenWinsTheSessionBack) {
  start();
  fill("s", 1, 0, {.ttl = 20s});
  Client& slow = cluster().client("slow");
  GatePtr unheard = cluster().network().hold(replies(Request::kAccept) & to(slow.host()));
  const auto first = ScriptedSession::resume(slow, "s");
  ASSERT_TRUE(within(1s, [&] { return !unheard->held().empty(); }));
  GatePtr stalled = cluster().network().hold(requests(Request::kPromise) & from(slow.host()));
  run_for(15s);
  ASSERT_TRUE(ScriptedSession::resume(cluster().client("quick"), "s").ok());
  unheard.reset();
  stalled.reset();
  ASSERT_TRUE(first.ok());
  run_for(18s);
  EXPECT_TRUE(cluster().manifest("s"));
}

TEST_F(Freeing, AnIncrementalScanOutlivesTheDropOfTheExtentsInItsLastBatch) {
  Shape shape{.racks = 14, .limits = {.extent_records = 4}};
  shape.server.repair_batch_records = 1;
  start(shape);
  ScriptedSession owner = fill("s", 0, 0);
  for (const uint32_t index : {0, 1}) {
    ASSERT_TRUE(owner.append("old", {.critical = true}).ok());
    for (int i = 0; i < 3; ++i) ASSERT_TRUE(owner.write(index, "old").ok());
    run_for(5s);
  }

  // The pass that finds the demotions has the next one go back to both sealed extents.
  const uint64_t passes = count("repair.short_visits");
  ASSERT_TRUE(owner.demote(0).ok() && owner.demote(1).ok());
  ASSERT_TRUE(within(5s, [&] { return count("repair.short_visits") > passes; }));
  ASSERT_TRUE(owner.append("more").ok());
  // A block that lacks fragments makes that pass catch up with the log before its last batch.
  const wire::Extent second = manifest("s").extents(1);
  for (int slot = 0; slot < 3; ++slot) {
    Request release;
    *release.mutable_release()->mutable_slot() = slot_ref(second, slot);
    release.mutable_release()->add_superseded()->set_number(3);
    ASSERT_EQ(ask(*holders_of(cluster(), second)[slot], release).status(), wire::Reply::OK);
  }
  GatePtr listing = cluster().network().hold(replies(Request::kList));
  ASSERT_TRUE(within(5s, [&] { return !listing->held().empty(); }));

  ASSERT_TRUE(owner.write(0, "new").ok());
  run_for(100ms);
  ASSERT_EQ(manifest("s").extents(0).position(), 1);
  listing.reset();
  run_for(5s);
  EXPECT_THAT(owner.blocks(), ElementsAre("new", "old", "more"));
}

}  // namespace
}  // namespace shardkeep::sim
