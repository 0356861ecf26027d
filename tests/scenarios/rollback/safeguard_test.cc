// Whatever a rollback of etcd cannot bring back whole is named, and nothing of it is freed until
// the operator says so (R8).
#include "core/repair/steward/safety.h"
#include "core/session/sessions.h"
#include "core/store/storage.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

using testing::IsEmpty;
using testing::Pair;

class Safeguard : public testing::Test {
 protected:
  static Shape three_racks() {
    Shape shape{.racks = 3, .arena_bytes = 2 * kMiB, .limits = {.extent_records = 2}};
    shape.server.founding.set_tolerance(1);
    return shape;
  }

  void back_up() { backup = s.etcd().keys().revision(); }

  void append(ScriptedSession session, int blocks) {
    for (int i = 0; i < blocks; ++i, s.wait(1s))
      ASSERT_TRUE(session.append(std::to_string(written++), kCritical).ok());
  }

  ScriptedSession create(const std::string& name, CreateOptions options = {}) {
    return *ScriptedSession::create(s.client("a"), name, options);
  }

  void roll_back() {
    for (Client& client : s.clients()) client.restart();
    roll_etcd_back(s, backup);
  }

  void for_each_slot(const std::function<void(Storage&, HoldingKey)>& visit) {
    for (Node& node : s.nodes()) {
      auto& store = const_cast<Storage&>(node.server().store());  // NOLINT: no request loses data.
      for (auto key = store.holding_from({}); key; key = store.holding_after(*key))
        visit(store, *key);
    }
  }

  void lose_the_extent_at(uint64_t position) {
    for_each_slot([&](Storage& store, HoldingKey key) {
      if (store.find(key)->state.position() == position) store.erase(key);
    });
  }

  size_t records() {
    size_t count = 0;
    for_each_slot(
        [&](Storage& store, HoldingKey key) { count += store.find(key)->usage().records; });
    return count;
  }

  bool may_stop(const std::string& name) {
    Request request;
    request.mutable_ok_to_stop()->set_name(name);
    const wire::Reply reply = ask(s.client("operator"), s.nodes()[1], request);
    return reply.has_safety() && repair::is_safe(reply.safety());
  }

  void expect_that_nothing_is_freed() {
    const size_t before = records();
    s.wait(30min);
    for (Node& node : s.nodes()) node.crash(), node.start();
    s.wait(30min);
    EXPECT_GT(before, 0);
    EXPECT_EQ(records(), before);
  }

  void hold_back_for_the_loss_of(uint64_t position) {
    ScriptedSession a = create(kName, {.ttl = 10min});
    append(a, 1);
    back_up();
    append(a, 4);
    roll_back();
    lose_the_extent_at(position);
    EXPECT_THAT((*accept_rollback(s)).lack_parts, ElementsAre(kName));
    for (const bool gives_up : {true, false, true}) {
      const epoch::Acceptance acceptance =
          *accept_rollback(s, {.without_newer_nodes = gives_up, .frees_later_sessions = true});
      EXPECT_THAT(acceptance.held_back, ElementsAre(kName));
      EXPECT_THAT(acceptance.lost, IsEmpty());
      EXPECT_EQ(acceptance.recovered, 0);
    }
    expect_that_nothing_is_freed();
    EXPECT_TRUE(is_put_off(s.resume("b")));
  }

  Scenario s{three_racks()};
  Revision backup = s.etcd().keys().revision();
  int written = 0;
};

TEST_F(Safeguard, HoldsBackASessionWithStrandedRecordsUntilItIsRecovered) {
  hold_back_for_the_loss_of(1);
  EXPECT_THAT((*ScriptedSession::open(s.client("b"), kName, {.salvage = true})).blocks(),
              ElementsAre("0", "1"));
  ASSERT_TRUE(recover(s).ok());
  EXPECT_THAT(recovered_blocks(s), ElementsAre("0", "1"));
  EXPECT_THAT((*accept_rollback(s)).cut_short, ElementsAre(kName));
}

TEST_F(Safeguard, HoldsBackASessionThatHasOnlyStrandedRecordsUntilItIsRemoved) {
  hold_back_for_the_loss_of(0);
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
  s.wait(1min);
  EXPECT_EQ(records(), 0);
}

TEST_F(Safeguard, StillHoldsItBackAfterAnotherRollback) {
  hold_back_for_the_loss_of(1);
  EXPECT_THAT(go_through_a_rollback(s, s.etcd().keys().revision()).held_back, ElementsAre(kName));
}

// All slots are there, so only their headers show it.
TEST_F(Safeguard, NamesASessionWithABlockThatCannotBeRead) {
  append(create(kName, {.ttl = 10min}), 3);
  back_up();
  roll_back();
  for_each_slot([](Storage& store, HoldingKey key) {
    if (store.find(key)->state.position() == 0)
      store.drop_fragment(key, *store.find(key)->last_record());
  });
  EXPECT_THAT((*accept_rollback(s)).held_back, ElementsAre(kName));
  expect_that_nothing_is_freed();
  EXPECT_THAT((*accept_rollback(s, {.without_newer_nodes = true})).incomplete,
              ElementsAre(Pair(kName, 1)));
  EXPECT_THAT(recovered_blocks(s), ElementsAre("0", "<lost>", "2"));
}

TEST_F(Safeguard, NamesASessionThatLacksASealedExtentInEveryRun) {
  append(create(kName), 3);
  back_up();
  roll_back();
  lose_the_extent_at(0);
  EXPECT_THAT((*accept_rollback(s, {.without_newer_nodes = true})).incomplete,
              ElementsAre(Pair(kName, 2)));
  ASSERT_TRUE((*s.resume("b")).truncate(0).ok());
  EXPECT_THAT((*accept_rollback(s)).incomplete, ElementsAre(Pair(kName, 2)));
}

TEST_F(Safeguard, SparesSessionsThatTheSnapshotLacksUntilTheyAreGivenUp) {
  std::set<std::string> names;
  for (int i = 0; i < 600; ++i) {  // More than a page.
    ScriptedSession session = create(*names.insert(std::to_string(i)).first);
    ASSERT_TRUE(session.append("later").ok());
    session.close();
  }
  const size_t before = records();
  roll_back();
  EXPECT_EQ((*accept_rollback(s)).later, names);
  expect_that_nothing_is_freed();
  EXPECT_EQ(records(), before);
  EXPECT_TRUE(std::ranges::all_of(s.nodes(), &Node::is_caught_up));
  EXPECT_EQ((*accept_rollback(s, {.frees_later_sessions = true})).later, names);
  s.wait(5min);
  EXPECT_EQ(records(), 0);
}

TEST_F(Safeguard, LetsANewerSnapshotBringSuchASessionBack) {
  append(create(kName), 3);
  const KeySpace newer = s.etcd().keys();
  roll_back();
  ASSERT_THAT((*accept_rollback(s)).later, ElementsAre(kName));
  s.wait(30min);
  roll_back();
  KvTxn put_back;
  for (KvEntry& entry : newer.range({"shardkeep/", "shardkeep0"}, newer.revision()).entries)
    put_back.writes.push_back({entry.key, entry.value});
  s.etcd().commit(put_back);
  EXPECT_EQ((*accept_rollback(s)).recovered, 1);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("0", "1", "2"));
}

TEST_F(Safeguard, CallsSuchASessionKeptOnlyIfItIsWhole) {
  written = 1000;  // A block of one byte does not show its code.
  append(create("short"), 1);
  append(create("long"), 7);
  ScriptedSession compacted = create("compacted");
  append(compacted, 5);
  ASSERT_TRUE(compacted.truncate(0).ok());
  append(compacted, 3);
  s.wait(1min);
  roll_back();
  EXPECT_THAT((*accept_rollback(s)).later_may_lack_parts, IsEmpty());
  lose_the_extent_at(1);
  const epoch::Acceptance acceptance = *accept_rollback(s);
  EXPECT_THAT(acceptance.later, ElementsAre("compacted", "long", "short"));
  EXPECT_THAT(acceptance.later_may_lack_parts, ElementsAre("long"));
}

// The members' three slots of six may look like all slots of a narrower code.
TEST_F(Safeguard, CallsNoSessionKeptOfWhichHalfIsOnNodesThatTheSnapshotLacks) {
  std::vector<Node*> newer;
  for (const char* rack : {"x", "y", "z"}) newer.push_back(&s.add_node(rack));
  s.wait(1min);
  std::set<std::string> names;
  for (int i = 0; i < 300; ++i) {
    ScriptedSession session = create(*names.insert(std::to_string(i)).first);
    const int bytes = std::array{0, 1, 100}[i % 3];
    ASSERT_TRUE(bytes == 0 || session.append(std::string(bytes, 'a'), kCritical).ok());
    session.close();
  }
  for (Node* node : newer) node->crash();
  roll_back();
  EXPECT_EQ((*accept_rollback(s)).later_may_lack_parts, names);
  start_all_that_are_down(s);
  s.wait(1min);
  const epoch::Acceptance acceptance = *accept_rollback(s);
  for (int i = 2; i < 300; i += 3)
    EXPECT_FALSE(acceptance.later_may_lack_parts.contains(std::to_string(i)));
}

TEST_F(Safeguard, SparesSuchASessionEvenIfItIsEmpty) {
  create(kName);
  const KeySpace newer = s.etcd().keys();
  roll_back();
  EXPECT_THAT((*accept_rollback(s)).later, ElementsAre(kName));
  s.wait(30min);
  s.etcd().roll_back_to(newer);
  back_up();
  roll_back();
  EXPECT_EQ((*accept_rollback(s)).recovered, 1);
  EXPECT_THAT(recovered_blocks(s), IsEmpty());
}

TEST_F(Safeguard, SparesSuchASessionWhileOthersOfItsNameComeAndGo) {
  append(create(kName), 1);
  back_up();
  ASSERT_TRUE(ScriptedSession::remove(s.client("a"), kName).ok());
  append(create(kName), 1);
  s.wait(1min);
  const size_t spared = records();
  roll_back();
  const epoch::Acceptance acceptance = *accept_rollback(s);
  EXPECT_THAT(acceptance.lost, ElementsAre(kName));
  EXPECT_THAT(acceptance.later, ElementsAre(kName));
  ASSERT_TRUE(ScriptedSession::remove(s.client("a"), kName).ok());
  append(create(kName), 3);
  const GatePtr hints = s.hold(requests(Request::kManifestChanged));
  ASSERT_TRUE(ScriptedSession::remove(s.client("a"), kName).ok());
  s.wait(30min);
  EXPECT_EQ(records(), spared);
}

TEST_F(Safeguard, SparesNoSessionOfTheSnapshotThatIsDeletedAfterwards) {
  append(create(kName), 3);
  back_up();
  const size_t of_the_snapshot = records();
  append(create("later"), 1);
  const size_t spared = records() - of_the_snapshot;
  roll_back();
  ASSERT_THAT((*accept_rollback(s)).later, ElementsAre("later"));
  ASSERT_TRUE(ScriptedSession::remove(s.client("a"), kName).ok());
  s.wait(1min);
  EXPECT_EQ(records(), spared);
}

TEST_F(Safeguard, SparesALaterSessionUnderANameThatTheCommandCouldNotRead) {
  append(create(kName), 1);
  back_up();
  ASSERT_TRUE(ScriptedSession::remove(s.client("a"), kName).ok());
  s.wait(1min);
  append(create(kName), 1);
  roll_back();
  GatePtr reads = s.hold(requests(Request::kRetrace));
  ASSERT_THAT((*accept_rollback(s, {.patience = 5s})).left, testing::SizeIs(1));
  reads->drop();
  reads.reset();
  EXPECT_THAT((*accept_rollback(s)).later, ElementsAre(kName));
  s.wait(1min);
  EXPECT_EQ(s.nodes()[0].server().store().sessions().count(kName), 1);
  expect_that_nothing_is_freed();
}

TEST_F(Safeguard, SparesADraftOfTheSnapshotThatWasPublishedSince) {
  ScriptedSession draft = create(kName, {.draft = true});
  append(draft, 1);
  back_up();
  const Future<Ok> published(s.world());
  draft.handle().publish({.kind = Change::Kind::kNothing}, /*replaces=*/false, kScriptTimeout,
                         published.callback());
  ASSERT_TRUE(published.ok());
  roll_back();
  EXPECT_THAT((*accept_rollback(s)).later, ElementsAre(kName));
  s.wait(2min);
  EXPECT_THAT(s.nodes()[0].server().report().alarms(), IsEmpty());
  expect_that_nothing_is_freed();
  ASSERT_TRUE(accept_rollback(s, {.frees_later_sessions = true}).ok());
  s.wait(1min);
  EXPECT_EQ(records(), 0);
}

TEST_F(Safeguard, LetsNoNodeBeStoppedThatSparesASessionInItsMemory) {
  append(create(kName), 1);
  roll_back();
  Request request;
  request.mutable_ok_to_stop()->set_name(s.nodes()[0].name());
  for (const bool gives_it_up : {false, true}) {
    ASSERT_TRUE(accept_rollback(s, {.frees_later_sessions = gives_it_up}).ok());
    s.wait(1min);
    const wire::Safety safety = ask(s.client("operator"), s.nodes()[1], request).safety();
    EXPECT_EQ(repair::is_safe(safety), gives_it_up);
  }
}

TEST_F(Safeguard, StopsARollingRebootThatGoesByStatusOrReadiness) {
  append(create(kName), 1);
  s.add_node("empty");
  s.wait(1min);
  roll_back();
  ASSERT_THAT((*accept_rollback(s)).later, ElementsAre(kName));
  s.wait(1min);
  EXPECT_TRUE(std::ranges::all_of(s.nodes(), &Node::is_caught_up));
  EXPECT_FALSE(may_stop(""));
  Node& rebooted = s.nodes()[0];
  power_cycle({&rebooted});
  s.wait(5min);
  EXPECT_FALSE(rebooted.is_caught_up());
  ASSERT_TRUE(accept_rollback(s, {.frees_later_sessions = true}).ok());
  s.wait(1min);
  EXPECT_TRUE(rebooted.is_caught_up());
  EXPECT_TRUE(may_stop(""));
}

// Drains have moved the session to nodes that the snapshot lacks, and which miss the first run.
class LateNodes : public Safeguard {
 protected:
  void miss_the_first_run(CreateOptions options = {}) {
    stay_off_during_the_first_run(options);
    start_all_that_are_down(s);
  }

  void stay_off_during_the_first_run(CreateOptions options = {}, bool others_reboot = false) {
    ScriptedSession a = create(kName, options);
    append(a, 1);
    back_up();
    if (options.ttl > 0s) {
      ASSERT_TRUE(a.set_ttl(0s).ok());
    }
    std::vector<Node*> newer;
    for (Node* old : s.holders()) {
      newer.push_back(&s.add_node(old->rack()));
      s.wait(10s);
      Request request;
      request.mutable_steer()->set_drain(old->name());
      ASSERT_EQ(ask(s.client("operator"), *old, request).status(), wire::Reply::OK);
      s.wait(2min);
    }
    append(a, 2);
    for (Node* node : newer) node->crash();
    roll_back();
    for (Node& node : s.nodes()) {
      if (others_reboot && node.is_up()) power_cycle({&node});
    }
    ASSERT_THAT((*accept_rollback(s)).lost, ElementsAre(kName));
  }

  std::vector<std::string> remove_lost() {
    const Future<LostSessions> outcome(s.world());
    const Pending call =
        delete_lost_sessions(s.client("b").context(), "", kScriptTimeout, outcome.callback());
    return (*outcome).removed;
  }

  void expect_that_it_is_only_lost_for_now() {
    s.wait(3min);
    EXPECT_TRUE(s.resume("b").wait().is(ErrorCode::kLostForNow));
    std::vector<std::string> advice;
    for (Node& node : s.nodes()) {
      const wire::NodeReport report = node.is_up() ? node.server().report() : wire::NodeReport();
      for (const auto& trouble : report.repair().troubles()) advice.push_back(trouble.why());
    }
    EXPECT_THAT(advice, ElementsAre(testing::HasSubstr("accept-restore")));
    EXPECT_THAT(remove_lost(), IsEmpty());
  }

  void expect_that_the_next_run_recovers_it() {
    const epoch::Acceptance again = *accept_rollback(s);
    EXPECT_THAT(again.lost, IsEmpty());
    EXPECT_THAT(listed_in(again), IsEmpty());
    s.wait(10min);
    EXPECT_THAT(recovered_blocks(s), ElementsAre("0", "1", "2"));
  }
};

TEST_F(LateNodes, KeepTheSessionForTheNextRun) {
  miss_the_first_run();
  expect_that_nothing_is_freed();
  expect_that_the_next_run_recovers_it();
}

TEST_F(LateNodes, KeepItBeyondATimeToLiveThatWasRemovedSinceTheSnapshot) {
  miss_the_first_run({.ttl = 10min});
  expect_that_nothing_is_freed();
  expect_that_the_next_run_recovers_it();
}

TEST_F(LateNodes, LoseNothingToARecovery) {
  miss_the_first_run();
  EXPECT_TRUE(recover(s).wait().is(ErrorCode::kLostForNow));
  Request request;  // As a client of release 0.3.0 sends it.
  const wire::Manifest manifest = *s.manifest(kName);
  request.mutable_prepare()->set_session(kName);
  request.mutable_prepare()->set_session_id(manifest.id());
  request.mutable_prepare()->set_position(open_extent(manifest).position() + 1);
  request.mutable_prepare()->mutable_recovery()->set_extent(open_extent(manifest).id());
  request.mutable_prepare()->mutable_recovery()->mutable_final_mark()->set_closed(true);
  s.wait(1min);
  EXPECT_TRUE(ask(s.client("operator"), s.nodes()[0], request).has_view());
  expect_that_nothing_is_freed();
  expect_that_the_next_run_recovers_it();
}

TEST_F(LateNodes, LoseNothingToARemovalOfLostSessions) {
  stay_off_during_the_first_run();
  expect_that_it_is_only_lost_for_now();
  start_all_that_are_down(s);
  expect_that_it_is_only_lost_for_now();
  expect_that_the_next_run_recovers_it();
}

TEST_F(LateNodes, AreAwaitedAfterTheMembersHaveRebooted) {
  stay_off_during_the_first_run({}, /*others_reboot=*/true);
  expect_that_it_is_only_lost_for_now();
}

TEST_F(LateNodes, AreNotAwaitedOnceTheOperatorGivesThemUp) {
  stay_off_during_the_first_run();
  EXPECT_THAT((*accept_rollback(s)).lost_for_now, ElementsAre(kName));
  EXPECT_THAT((*accept_rollback(s, {.without_newer_nodes = true})).lost_for_now, IsEmpty());
  EXPECT_THAT(remove_lost(), ElementsAre(kName));
}

TEST_F(LateNodes, AreAwaitedInASecondEpoch) {
  stay_off_during_the_first_run();
  s.wait(1min);
  roll_back();
  EXPECT_THAT((*accept_rollback(s)).lost_for_now, ElementsAre(kName));
  expect_that_it_is_only_lost_for_now();
  start_all_that_are_down(s);
  s.wait(1min);
  expect_that_the_next_run_recovers_it();
}

// The rollback has fenced the old owner, so there is nothing to wait for.
TEST_F(LateNodes, DoNotUndoAReplacementThatWasMadeWhileTheyWereOff) {
  stay_off_during_the_first_run();
  ScriptedSession draft = create(kName, {.draft = true});
  append(draft, 1);
  const Future<Ok> published(s.world());
  draft.handle().publish({.kind = Change::Kind::kNothing}, /*replaces=*/true, kScriptTimeout,
                         published.callback());
  ASSERT_TRUE(published.ok());
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("3"));
  start_all_that_are_down(s);
  s.wait(1min);
  const epoch::Acceptance again = *accept_rollback(s);
  EXPECT_THAT(listed_in(again), IsEmpty());
  EXPECT_THAT(again.later, ElementsAre(kName));
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("3"));
}

TEST_F(LateNodes, LeaveADeletedSessionToTheOperatorEvenOnceTheyAreBack) {
  append(create(kName), 1);
  append(create("other"), 1);
  back_up();
  Node& newer = s.add_node("newer");
  for (const std::string& name : {kName, std::string("other")})
    ASSERT_TRUE(ScriptedSession::remove(s.client("a"), name).ok());
  s.wait(1min);
  newer.crash();
  roll_back();
  EXPECT_EQ((*accept_rollback(s)).lost_for_now.size(), 2);
  ASSERT_TRUE(ScriptedSession::remove(s.client("a"), "other").ok());
  newer.start();
  EXPECT_THAT((*accept_rollback(s)).lost_for_now, ElementsAre(kName));  // There may be more.
  EXPECT_THAT(remove_lost(), IsEmpty());
  EXPECT_THAT((*accept_rollback(s, {.without_newer_nodes = true})).lost_for_now, IsEmpty());
  EXPECT_THAT(remove_lost(), ElementsAre(kName));
}

TEST_F(LateNodes, MayNotBeStoppedUntilItIsGivenUp) {
  miss_the_first_run();
  s.wait(5min);
  EXPECT_FALSE(may_stop(s.nodes().back().name()));
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
  ASSERT_TRUE(accept_rollback(s, {.frees_later_sessions = true}).ok());
  s.wait(5min);
  EXPECT_TRUE(may_stop(s.nodes().back().name()));
  EXPECT_EQ(records(), 0);
}

TEST_F(Safeguard, ListsNoSessionWhoseHeirIsInTheSnapshot) {
  append(create(kName), 1);
  for (int i = 0; i < 2; ++i) {  // The second time, the old session was a draft itself.
    ScriptedSession draft = create(kName, {.draft = true});
    append(draft, 1);
    GatePtr removals = s.hold(requests(Request::kRemove));
    const Future<Ok> published(s.world());
    draft.handle().publish({.kind = Change::Kind::kNothing}, /*replaces=*/true, kScriptTimeout,
                           published.callback());
    ASSERT_TRUE(s.until_held(removals));
    back_up();
    removals.reset();
    ASSERT_TRUE(published.ok());
    s.wait(1min);
    roll_back();
    // A resume on newer nodes might have cancelled the replacement.
    EXPECT_THAT((*accept_rollback(s)).lack_parts, testing::SizeIs(1));
    const epoch::Acceptance acceptance = *accept_rollback(s, {.without_newer_nodes = true});
    EXPECT_THAT(acceptance.lost, IsEmpty());
    EXPECT_THAT(acceptance.left, IsEmpty());
    EXPECT_THAT(recovered_blocks(s), ElementsAre(std::to_string(written - 1)));
  }
}

// A tenant chooses its sessions' ids.
TEST_F(Safeguard, JoinsNoExtentOfAnotherSessionThatHasTheSameId) {
  append(create("victim"), 5);
  Request request;
  request.mutable_prepare()->set_session(kName);
  request.mutable_prepare()->set_session_id(s.manifest("victim")->id());
  const wire::Prepared prepared = ask(s.client("b"), s.nodes()[0], request).prepared();
  wire::Manifest& manifest = *request.mutable_create()->mutable_manifest();
  manifest.set_name(kName);
  manifest.set_id(s.manifest("victim")->id());
  *manifest.add_extents() = prepared.extent();
  request.mutable_create()->set_prepared_at(prepared.revision());
  ASSERT_EQ(ask(s.client("b"), s.nodes()[0], request).status(), wire::Reply::OK);

  wire::Mark& mark = *request.mutable_accept()->mutable_mark();
  mark.set_ballot(1);
  mark.set_closed(true);
  *mark.mutable_successor()->mutable_extent() = s.manifest("victim")->extents(1);
  mark.mutable_successor()->mutable_extent()->clear_mark();
  *request.mutable_accept()->mutable_slot() = slot_ref(prepared.extent(), 0);
  ASSERT_EQ(ask(s.client("b"), *s.holders()[0], request).status(), wire::Reply::OK);
  go_through_a_rollback(s, s.etcd().keys().revision());
  EXPECT_THAT(recovered_blocks(s), IsEmpty());
}

}  // namespace
}  // namespace shardkeep::sim
