#include "core/catalog/tuning.h"
#include "core/membership/registrar.h"
#include "tests/core/catalog/rig.h"

namespace shardkeep {
namespace {

struct CatalogTest : ClusterTest {
  CatalogTest() { start(3); }

  Catalog& catalog(int node = 0) { return nodes[node]->catalog; }

  static std::optional<Catalog::Change> add_x(const Catalog::Item& item) {
    return Catalog::Change{item.value.value_or("") + "x"};
  }
  Result<Catalog::Outcome> append(int node = 0) {
    return await<Catalog::Outcome>(
        [&](auto done) { return catalog(node).update("key", add_x, Urgency::kForeground, done); });
  }
  Result<Catalog::Outcome> append_to_new(const std::string& key) {
    return await<Catalog::Outcome>([&](auto done) {
      return catalog().update(key, add_x, Urgency::kForeground, done, {},
                              /*is_likely_absent=*/true);
    });
  }
  Result<std::vector<Catalog::Item>> get(Consistency consistency) {
    return await<std::vector<Catalog::Item>>(
        [&](auto done) { return catalog().get({"key"}, consistency, done); });
  }
};

TEST_F(CatalogTest, OfTwoFoundingsUnderOneNameTheFirstHoldsHoweverOftenEitherIsSent) {
  Founding first{"contested", ClusterId{1}};
  first.settings.set_tolerance(2);
  const Founding second{"contested", ClusterId{2}};
  for (int copy = 0; copy < 2; ++copy) {
    EXPECT_EQ(first.outcome(etcd.commit(first.txn()))->tolerance(), 2);
    EXPECT_TRUE(second.outcome(etcd.commit(second.txn())).is(ErrorCode::kExists));
  }
}

TEST_F(CatalogTest, ChangesThatGoTogetherEachApplyOnceOrNotAtAll) {
  constexpr size_t kChanges = 40;
  const auto key_of = [](size_t i) { return "sessions/" + std::to_string(i % (kChanges - 1)); };
  int transactions = 0;
  etcd.tap([&](const KvTxn&) { ++transactions; });
  std::map<size_t, bool> applied;
  std::vector<Pending> changes;
  for (size_t i = 0; i < kChanges; ++i) {
    const auto edit = [i](const Catalog::Item& item) {
      Catalog::Change change{item.value.value_or("") + "x"};
      if (i == 5) change.also_if = {{"absent", KvCondition::Is::kAt, 1}};
      return change;
    };
    const auto done = [&, i](const Result<Catalog::Outcome>& outcome) {
      applied[i] = outcome->applied;
      if (i == 1) changes[2] = nullptr;
    };
    changes.push_back(
        catalog().update(key_of(i), edit, Urgency::kForeground, done, kLongestWaitForAGroup));
  }
  // The first answers are late, so the transactions are sent again.
  auto gate = world.network().hold(sim::etcd_write_replies());
  world.run_for(2s);
  gate = nullptr;
  ASSERT_TRUE(world.run_until([&] { return applied.size() == kChanges - 1; }));
  EXPECT_LE(transactions, 3);
  for (const auto& [i, was_applied] : applied) {
    EXPECT_EQ(was_applied, i != 5);
    const std::string key = key_of(i);
    const auto read = await<std::vector<Catalog::Item>>(
        [&](auto done) { return catalog().get({key}, Consistency::kLinearizable, done); });
    EXPECT_EQ(read->front().value.value_or(""), i == 5 ? "" : key == "sessions/0" ? "xx" : "x");
  }
  EXPECT_EQ(catalog().alarm(), "");
}

TEST_F(CatalogTest, ARefusedCompactionIsAnAlarmUntilEtcdAllowsIt) {
  struct Strict : Kv {
    Strict(Kv& member, Clock& clock) : member(member), clock(clock) {}
    Pending txn(const KvTxn& txn, Callback<KvReply> done) override { return member.txn(txn, done); }
    Pending compact(Revision before, Callback<Ok> done) override {
      if (!refuses) return member.compact(before, done);
      const Error error{ErrorCode::kUnavailable, fmt::format("etcd{}: denied", kRefusal)};
      return clock.after(1ms, [done, error] { done(error); });
    }
    Pending size_in_use(Callback<uint64_t> done) override { return member.size_in_use(done); }
    Kv& member;
    Clock& clock;
    bool refuses = true;
  };
  sim::Process& process = nodes[0]->process;
  Strict strict(*nodes[0]->kvs[0], process.runtime().clock);
  Catalog own(process.runtime(), {&strict}, "test", catalog().stamp());
  etcd.fill();
  EXPECT_FALSE(await<Ok>([&](auto done) { return own.try_a_write(done); }));
  etcd.make_room();
  world.run_for(1min);
  EXPECT_NE(own.compaction_alarm().find("denied"), std::string::npos);
  strict.refuses = false;
  world.run_for(1min);
  EXPECT_EQ(own.compaction_alarm(), "");
}

TEST_F(CatalogTest, AnyThreeFrozenMembersCostMilliseconds) {
  ASSERT_TRUE(append());
  for (int first = 0; first < 3 * etcd.size(); ++first) {
    for (int i = 0; i < 3; ++i) etcd.freeze((first + i) % etcd.size());
    const Duration began = world.now();
    const bool writes = first % 2 == 0;
    EXPECT_TRUE(writes ? append().ok() : get(Consistency::kAnyCopy).ok());
    EXPECT_LT(world.now() - began, writes ? 50ms : 5ms);
    for (int i = 0; i < 3; ++i) etcd.thaw((first + i) % etcd.size());
  }
}

TEST_F(CatalogTest, WithOneMemberLeftOnlyItsOwnCopyCanBeRead) {
  ASSERT_TRUE(append());
  for (int member = 1; member < etcd.size(); ++member) etcd.freeze(member);
  EXPECT_EQ(get(Consistency::kAnyCopy)->front().value, "x");
  EXPECT_TRUE(get(Consistency::kLinearizable).is(ErrorCode::kUnavailable));
  EXPECT_TRUE(append().is(ErrorCode::kUnavailable));
}

TEST_F(CatalogTest, AWriteThatTheOldLeaderLostIsSentAgainRightAfterTheElection) {
  sim::GatePtr lost = world.network().hold(sim::etcd_writes());
  bool done = false;
  const Pending update = catalog().update("key", add_x, Urgency::kForeground,
                                          [&](const auto& outcome) { done = outcome.ok(); });
  ASSERT_TRUE(world.run_until([&] { return !lost->held().empty(); }));
  etcd.hold_election(600ms);
  world.run_for(590ms);
  lost->drop();
  lost.reset();
  EXPECT_TRUE(world.run_until([&] { return done; }, 110ms));
}

TEST_F(CatalogTest, ASwapWhoseReplyIsLostIsAppliedOnceEvenIfOthersFollow) {
  const sim::GatePtr lost =
      world.network().hold(sim::etcd_write_replies() & sim::to(nodes[0]->process.host()));
  std::optional<Result<Catalog::Outcome>> outcome;
  const Pending update =
      catalog().update("key", add_x, Urgency::kForeground, [&](auto o) { outcome = o; });
  ASSERT_TRUE(world.run_until([&] { return !lost->held().empty(); }));
  lost->drop();
  ASSERT_TRUE(append(1));
  ASSERT_TRUE(world.run_until([&] { return !lost->held().empty(); }));
  lost->release();
  ASSERT_TRUE(world.run_until([&] { return outcome.has_value(); }));
  EXPECT_TRUE((*outcome)->applied);
  EXPECT_EQ((*outcome)->item.value, "xx");
}

TEST_F(CatalogTest, ASwapNeedsNoReadOfAKeyThatTheNodeHasJustSeen) {
  ASSERT_TRUE(get(Consistency::kLinearizable));
  const sim::GatePtr reads =
      world.network().hold(sim::from(nodes[0]->process.host()) & ~sim::etcd_writes());
  ASSERT_TRUE(append());
  EXPECT_EQ(append()->item.value, "xx");
}

TEST_F(CatalogTest, ANewKeyNeedsNoReadSoonAfterAnyOtherAndOneThatExistsIsNotOverwritten) {
  ASSERT_TRUE(await<Catalog::Outcome>(
      [&](auto done) { return catalog(1).update("taken", add_x, Urgency::kForeground, done); }));
  ASSERT_TRUE(get(Consistency::kLinearizable));
  const sim::GatePtr reads =
      world.network().hold(sim::from(nodes[0]->process.host()) & ~sim::etcd_writes());
  EXPECT_EQ(append_to_new("free")->item.value, "x");
  EXPECT_EQ(append_to_new("taken")->item.value, "xx");
}

TEST_F(CatalogTest, ANewKeyThatComesSecondsAfterAnyReadLeavesARolledBackEtcdAlone) {
  const Revision backup = etcd.keys().revision();
  for (int i = 0; i < 100; ++i) etcd.commit({.writes = {{"other", "1"}}});
  ASSERT_TRUE(get(Consistency::kLinearizable));
  world.run_for(kEtcdDeadline + 1s);
  etcd.roll_back_to(backup);

  EXPECT_FALSE(append_to_new("key"));
  EXPECT_EQ(get(Consistency::kAnyCopy)->front().value, std::nullopt);
}

TEST_F(CatalogTest, AStaleMemoryOfAKeyDecidesNothing) {
  const auto update = [&](const Catalog::Edit& edit) {
    return *await<Catalog::Outcome>(
        [&](auto done) { return catalog().update("key", edit, Urgency::kForeground, done); });
  };
  const auto erase = [](const Catalog::Item& item) {
    return item.value ? std::optional(Catalog::Change{}) : std::nullopt;
  };
  ASSERT_TRUE(append() && append(1));
  EXPECT_EQ(append()->item.value, "xxx");
  ASSERT_TRUE(append(1));
  EXPECT_EQ(update([](const auto&) { return std::nullopt; }).item.value, "xxxx");
  ASSERT_TRUE(await<Catalog::Outcome>(
      [&](auto done) { return catalog(1).update("key", erase, Urgency::kForeground, done); }));
  EXPECT_FALSE(update(erase).applied);
}

TEST_F(CatalogTest, RacingUpdatesAllTakeEffect) {
  std::vector<Pending> updates;
  for (int i = 0; i < 12; ++i) {
    updates.push_back(catalog(i % 3).update("key", add_x, Urgency::kForeground, [](auto) {}));
  }
  world.run_for(1s);
  EXPECT_EQ(get(Consistency::kProven)->front().value, std::string(12, 'x'));
}

TEST_F(CatalogTest, WritesInFlightAreBoundedAndBackgroundOnesLeaveRoom) {
  sim::GatePtr gate = world.network().hold(sim::etcd_writes());
  std::vector<Pending> updates;
  int applied = 0;
  const auto begin_twenty = [&](Urgency urgency) {
    for (int i = 0; i < 20; ++i) {
      updates.push_back(catalog().update(std::to_string(updates.size()), add_x, urgency,
                                         [&](const auto& outcome) { applied += outcome.ok(); }));
    }
    world.run_for(200ms);
  };
  begin_twenty(Urgency::kBackground);
  EXPECT_EQ(gate->held().size(), kMaxBackgroundEtcdCalls);
  begin_twenty(Urgency::kForeground);
  EXPECT_EQ(gate->held().size(), kMaxEtcdCalls);
  gate.reset();
  world.run_for(1s);
  EXPECT_EQ(applied, 40);
}

TEST_F(CatalogTest, ACallThatWaitsInABusyEtcdIsNotSentAgain) {
  const sim::GatePtr queue =
      world.network().hold(sim::etcd_write_replies() & sim::to(nodes[0]->process.host()));
  const Pending update = catalog().update("own", add_x, Urgency::kForeground, [](auto) {});
  for (const Duration began = world.now(); world.now() - began < 2500ms; world.run_for(10ms)) {
    ASSERT_TRUE(append(1));
  }
  EXPECT_EQ(queue->held().size(), 1);
}

TEST_F(CatalogTest, ANodeOfALargeFleetWaitsOutACrowdBeforeItHedgesARead) {
  const auto hedges_while_etcd_takes_100_ms = [&](size_t fleet_size) {
    world.run_for(1min);  // It has only known a quick etcd.
    catalog().set_fleet_size(fleet_size);
    const uint64_t before = world.count("catalog.read_hedged");
    for (int member = 0; member < etcd.size(); ++member) etcd.freeze(member);
    const Pending read = catalog().get({"key"}, Consistency::kAnyCopy, [](auto) {});
    world.run_for(100ms);
    for (int member = 0; member < etcd.size(); ++member) etcd.thaw(member);
    return world.count("catalog.read_hedged") - before;
  };
  EXPECT_GT(hedges_while_etcd_takes_100_ms(3), 0);
  EXPECT_EQ(hedges_while_etcd_takes_100_ms(4000), 0);
}

TEST_F(CatalogTest, OneStallOfEtcdDoesNotMakeALaterReadWaitLongForADeadMember) {
  for (int read = 0; read < 8; ++read) ASSERT_TRUE(get(Consistency::kAnyCopy));
  for (int member = 0; member < etcd.size(); ++member) etcd.freeze(member);
  const Pending stalled = catalog().get({"key"}, Consistency::kAnyCopy, [](auto) {});
  world.run_for(1s);
  for (int member = 0; member < etcd.size(); ++member) etcd.thaw(member);
  world.run_for(100ms);

  // Only the member that the node asks first fails to answer.
  const sim::Host* first = nullptr;
  const sim::GatePtr held = world.network().hold([&](const sim::Packet& packet) {
    if (packet.from != &nodes[0]->process.host()) return false;
    if (first == nullptr) first = packet.to;
    return packet.to == first;
  });
  const Duration began = world.now();
  ASSERT_TRUE(get(Consistency::kAnyCopy));
  EXPECT_LT(world.now() - began, 100ms);
}

TEST_F(CatalogTest, AnotherEtcdIsAnAlarmAndNeverSaysThatAKeyIsGone) {
  ASSERT_TRUE(append());
  etcd.replace_with_empty_cluster();
  EXPECT_FALSE(get(Consistency::kAnyCopy));
  EXPECT_FALSE(get(Consistency::kLinearizable));
  world.run_for(1s);
  EXPECT_NE(catalog().alarm(), "");
  EXPECT_FALSE(get(Consistency::kProven));
}

TEST_F(CatalogTest, ARevisionThatWentBackIsAnAlarmThatOutlastsCatchingUp) {
  const Revision backup = etcd.keys().revision();
  ASSERT_TRUE(append());
  etcd.roll_back_to(backup);
  EXPECT_FALSE(get(Consistency::kProven));
  EXPECT_NE(catalog().alarm(), "");
  for (int i = 0; i < 10; ++i) etcd.commit({.writes = {{"other", "1"}}});
  EXPECT_FALSE(get(Consistency::kProven));
  EXPECT_FALSE(append());
}

TEST_F(CatalogTest, ASwapDoesNotOverwriteAnotherValueThatARolledBackEtcdGaveTheSameRevision) {
  const auto put = [&](int node, const std::string& value) {
    const auto edit = [&](const Catalog::Item&) { return Catalog::Change{value}; };
    return await<Catalog::Outcome>(
        [&](auto done) { return catalog(node).update("key", edit, Urgency::kBackground, done); });
  };
  const Revision backup = etcd.keys().revision();
  const Revision forgotten = put(0, std::string(1000, 'x') + "a")->item.changed_at;
  etcd.roll_back_to(backup);
  const std::string confirmed = std::string(1000, 'x') + "b";
  ASSERT_EQ(put(1, confirmed)->item.changed_at, forgotten);

  EXPECT_FALSE(put(0, "late"));
  EXPECT_NE(catalog(0).alarm(), "");
  EXPECT_TRUE(get(Consistency::kAnyCopy)->front().value == confirmed);
}

// A seal that lost its race must not win it after all, once etcd has forgotten the winner.
TEST_F(CatalogTest, AnUrgentSwapThatComesSecondsAfterItsReadLeavesARolledBackEtcdAlone) {
  ASSERT_TRUE(append(1));
  const Revision backup = etcd.keys().revision();
  for (int i = 0; i < 100; ++i) etcd.commit({.writes = {{"other", "1"}}});
  ASSERT_TRUE(get(Consistency::kLinearizable));
  ASSERT_TRUE(append(1));
  world.run_for(kEtcdDeadline + 1s);
  etcd.roll_back_to(backup);

  EXPECT_FALSE(append(0));
  EXPECT_EQ(get(Consistency::kAnyCopy)->front().value, "x");
}

TEST_F(CatalogTest, ANodeThatSawNothingBeyondTheSnapshotKnowsARollbackByEtcdsNewId) {
  ASSERT_TRUE(append(0));
  const Revision backup = etcd.keys().revision();
  etcd.commit({.writes = {{"unheard of", "1"}}});
  world.run_for(kEtcdDeadline + 1s);
  etcd.roll_back_to(backup);
  etcd.renew_id();

  EXPECT_FALSE(append(0));
  EXPECT_FALSE(append(0));
  EXPECT_TRUE(catalog(0).stamp().went_back);
  EXPECT_EQ(get(Consistency::kAnyCopy)->front().value, "x");
}

TEST_F(CatalogTest, EveryStopNoticeHasALaterRevision) {
  Revision last = 0;
  for (int stop = 0; stop < 2; ++stop) {
    ASSERT_TRUE(
        await<Ok>([&](auto done) { return leave_stop_notice(catalog(), NodeId{1}, done); }));
    world.run_for(1s);
    const auto found = await<std::vector<Revision>>([&](auto done) {
      return find_stop_notices(catalog(), {NodeId{1}, NodeId{2}}, done);
    });
    EXPECT_GT(found->at(0), last);
    EXPECT_EQ(found->at(1), 0);
    last = found->at(0);
  }
}

}  // namespace
}  // namespace shardkeep
