// The procedure after a rollback of etcd (R8): a new epoch, and then the recovery of every session.
#include "core/store/store.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using Texts = std::vector<std::string>;

class Rollback : public testing::Test {
 protected:
  explicit Rollback(Shape shape = {}) : s(std::move(shape)) {}

  ScriptedSession create_and_back_up(CreateOptions options = {}) {
    ScriptedSession a = s.create("a", options);
    append(a, 1);
    backup = s.etcd().keys().revision();
    return a;
  }

  void append(ScriptedSession& session, int count) {
    for (int i = 0; i < count; ++i, s.wait(100ms)) {
      written.push_back("a" + std::to_string(written.size()));
      ASSERT_TRUE(session.append(written.back(), kCritical).ok());
    }
  }

  void forget(const Node& node) {
    Request request;
    request.mutable_steer()->set_forget(node.name());
    Node& asked = *std::ranges::find_if(s.nodes(), &Node::is_answering);
    ASSERT_EQ(ask(s.client("operator"), asked, request).status(), wire::Reply::OK);
  }

  uint64_t holdings() {
    uint64_t count = 0;
    for (Node& node : s.nodes()) count += node.server().report().memory().holdings();
    return count;
  }

  Scenario s;
  Revision backup = 0;
  Texts written;
};

TEST_F(Rollback, RecoversASessionWithTheWritesAfterTheSnapshotAndRestartsNoProcess) {
  ScriptedSession a = create_and_back_up();
  append(a, 2);
  std::vector<Incarnation> before;
  for (Node& node : s.nodes()) before.push_back(node.incarnation());
  roll_etcd_back(s, backup);
  const epoch::Acceptance acceptance = *accept_rollback(s);
  EXPECT_TRUE(acceptance.has_begun_it);
  EXPECT_EQ(acceptance.recovered, 1);
  EXPECT_THAT(listed_in(acceptance), IsEmpty());
  s.wait(1s);
  for (Node& node : s.nodes()) {
    EXPECT_THAT(before, Not(Contains(node.incarnation())));
    EXPECT_THAT(node.server().report().alarms(), IsEmpty());
  }
  EXPECT_EQ(a.append("of the old owner").outcome(), "fenced");
  EXPECT_EQ(recovered_blocks(s, "a"), written);
  EXPECT_TRUE((*s.resume("a")).append("more").ok());
}

TEST_F(Rollback, ChangesNothingIfNoneTookPlace) {
  ScriptedSession a = create_and_back_up();
  EXPECT_EQ((*accept_rollback(s)).epoch, 0);
  EXPECT_TRUE(a.append("more").ok());
}

TEST_F(Rollback, FencesNobodyWhenItIsAcceptedAgainOrWhenNodesRestart) {
  create_and_back_up();
  const uint64_t epoch = go_through_a_rollback(s, backup).epoch;
  ScriptedSession b = *s.resume("b");
  for (Node& node : s.nodes()) node.crash(), node.start();
  const epoch::Acceptance again = *accept_rollback(s);
  EXPECT_EQ(again.epoch, epoch);
  EXPECT_EQ(again.recovered, 0);
  EXPECT_TRUE(b.append("more").ok());
}

// The nodes were down before etcd last changed, and it has its old id.
TEST_F(Rollback, ThatNobodyCanNoticeIsAcceptedOnTheOperatorsWord) {
  create_and_back_up();
  for (Node& node : s.nodes()) node.crash();
  s.etcd().roll_back_to(s.etcd().keys().revision());
  start_all_that_are_down(s);
  EXPECT_EQ((*accept_rollback(s, {.even_if_unnoticed = true})).recovered, 1);
  EXPECT_EQ(recovered_blocks(s), written);
}

TEST_F(Rollback, ServesAndFreesNothingUntilItIsAcceptedSoThatANewerSnapshotCanFollow) {
  const Revision older = s.etcd().keys().revision();
  create_and_back_up();
  const KeySpace newer = s.etcd().keys();
  roll_etcd_back(s, older);
  s.wait(30s);
  EXPECT_TRUE(is_put_off(s.resume("b")));
  EXPECT_TRUE(is_put_off(ScriptedSession::create(s.client("b"), "other")));
  s.wait(20min);
  KvTxn put_back;
  for (KvEntry& entry : newer.range({"shardkeep/", "shardkeep0"}, backup).entries)
    put_back.writes.push_back({entry.key, entry.value});
  s.etcd().commit(put_back);
  s.etcd().renew_id();
  EXPECT_EQ((*accept_rollback(s)).recovered, 1);
  EXPECT_EQ(recovered_blocks(s), written);
}

// The gateway has taken both look-ups before the first answer of etcd tells it of the rollback. The
// slots have yet to notice.
TEST_F(Rollback, AnswersNoLookUpThatWasWaitingWhenItWasNoticed) {
  create_and_back_up();
  s.stop_etcd();
  roll_etcd_back(s, backup);
  Request request;
  request.mutable_lookup()->set_session(kName);
  std::vector<wire::Reply::Status> answers;
  for (int i = 0; i < 2; ++i) {
    s.nodes()[0].server().handle(request, {}, [&](const wire::Reply& reply, const Bytes&) {
      answers.push_back(reply.status());
    });
  }
  s.thaw_etcd();
  s.wait(10s);
  EXPECT_THAT(answers, ElementsAre(wire::Reply::UNAVAILABLE, wire::Reply::UNAVAILABLE));
}

TEST_F(Rollback, FreesTheSessionsThatWereCreatedAfterTheSnapshotOnTheOperatorsWord) {
  backup = s.etcd().keys().revision();
  ASSERT_TRUE(s.create("a").append("a0").ok());
  EXPECT_THAT(go_through_a_rollback(s, backup).later, ElementsAre(kName));
  EXPECT_EQ(s.resume("b").outcome(), "not_found");
  ASSERT_TRUE(accept_rollback(s, {.frees_later_sessions = true}).ok());
  s.wait(1min);
  EXPECT_EQ(holdings(), 0);
}

TEST_F(Rollback, LeavesASessionLostOfWhichNothingIsLeft) {
  create_and_back_up().close();
  ASSERT_TRUE(ScriptedSession::remove(s.client("a"), kName).ok());
  s.wait(1min);
  EXPECT_THAT(go_through_a_rollback(s, backup).lost, ElementsAre(kName));
  EXPECT_TRUE(s.resume("b").wait().is(ErrorCode::kLost));
  EXPECT_THAT((*accept_rollback(s)).lost, ElementsAre(kName));
}

TEST_F(Rollback, NamesTheNodesForWhichASessionWaitsAndGoesOnOnceTheyStartOrAreForgotten) {
  create_and_back_up();
  const std::vector<Node*> holders = s.holders();
  for (const int slot : {3, 4}) holders[slot]->crash();
  roll_etcd_back(s, backup);
  const epoch::Acceptance first = *accept_rollback(s);
  EXPECT_EQ(first.left.size(), 1);
  EXPECT_EQ(first.silent_members, (std::set{holders[3]->name(), holders[4]->name()}));
  EXPECT_TRUE(is_put_off(s.resume("b")));
  EXPECT_THAT(holders[0]->server().report().alarms(), Contains(HasSubstr("accept-restore")));
  EXPECT_TRUE((*ScriptedSession::create(s.client("b"), "other")).append("new").ok());
  holders[3]->start();
  forget(*holders[4]);
  const epoch::Acceptance second = *accept_rollback(s);
  EXPECT_EQ(second.epoch, first.epoch);
  EXPECT_THAT(second.left, IsEmpty());
  EXPECT_EQ(recovered_blocks(s), written);
  s.wait(5s);
  EXPECT_THAT(holders[0]->server().report().alarms(), IsEmpty());
}

// They keep their votes, so the old owner goes on. What it is told must not be lost.
TEST_F(Rollback, RecoversNoSessionWhoseNodesHaveYetToHearOfTheEpoch) {
  ScriptedSession a = create_and_back_up();
  GatePtr no_etcd = s.hold(from(s.slots(0, 12)) & [](const Packet& p) { return !p.request; });
  roll_etcd_back(s, backup);
  EXPECT_EQ((*accept_rollback(s)).left.size(), 1);
  append(a, 1);
  no_etcd->break_off();
  no_etcd.reset();
  EXPECT_EQ((*accept_rollback(s)).recovered, 1);
  EXPECT_EQ(recovered_blocks(s), written);
}

// The command is interrupted before the session's first step, or between its two.
class InterruptedRollback : public Rollback, public testing::WithParamInterface<Request::BodyCase> {
 protected:
  void interrupt() {
    s.client("a").crash();
    roll_etcd_back(s, backup);
    const GatePtr step = s.hold(requests(GetParam()) & from(s.client("restorer").host()));
    accept_rollback(s);
    ASSERT_TRUE(s.until_held(step));
    s.client("restorer").crash();
    step->drop();
  }
};

TEST_P(InterruptedRollback, TellsNoApplicationThatTheSessionIsLost) {
  create_and_back_up();
  interrupt();
  EXPECT_TRUE(is_put_off(s.resume("b")));
  EXPECT_TRUE(is_put_off(s.open("b")));
  EXPECT_EQ((*accept_rollback(s)).recovered, 1);
  EXPECT_EQ(recovered_blocks(s), written);
}

TEST_P(InterruptedRollback, LetsTheSessionNeitherExpireNorBeEvictedNorBeFreed) {
  create_and_back_up({.ttl = 1min, .evictable = true});
  interrupt();
  Request steer;
  steer.mutable_steer()->set_min_idle_ms(1000);
  ASSERT_EQ(ask(s.client("operator"), s.nodes()[0], steer).status(), wire::Reply::OK);
  ScriptedSession filler = *ScriptedSession::create(s.client("b"), "filler");
  while (filler.append(std::string(32 * kKiB, 'x')).ok()) continue;
  s.wait(20min);
  EXPECT_FALSE(filler.append(std::string(32 * kKiB, 'x')).ok());
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), "filler").ok());
  EXPECT_EQ((*accept_rollback(s)).recovered, 1);
  EXPECT_EQ(recovered_blocks(s), written);
}

TEST_P(InterruptedRollback, SurvivesAnotherRollbackToASnapshotOfThatMoment) {
  create_and_back_up();
  interrupt();
  EXPECT_EQ(go_through_a_rollback(s, s.etcd().keys().revision()).recovered, 1);
  EXPECT_EQ(recovered_blocks(s), written);
}

INSTANTIATE_TEST_SUITE_P(At, InterruptedRollback,
                         testing::Values(Request::kRetrace, Request::kLookup));

TEST_F(Rollback, CountsMoreRecoveriesThanAnyThatItUndoesWhateverTheClocksSay) {
  create_and_back_up();
  for (Node& node : s.nodes()) node.host().wall_clock_ahead = 24h;
  go_through_a_rollback(s, backup);
  const uint32_t forgotten = s.manifest(kName)->recoveries();
  for (Node& node : s.nodes()) node.host().wall_clock_ahead = {};
  go_through_a_rollback(s, backup);
  EXPECT_GT(s.manifest(kName)->recoveries(), forgotten);
  EXPECT_EQ(recovered_blocks(s), written);
}

// A late request would otherwise publish an extent whose votes have all ended.
TEST_F(Rollback, CreatesNoSessionOnSlotsThatAgreedBeforeIt) {
  backup = s.etcd().keys().revision();
  GatePtr creates = s.hold(requests(Request::kCreate));
  const Future<ScriptedSession> created = ScriptedSession::create(s.client("a"), kName);
  ASSERT_TRUE(s.until_held(creates));
  roll_etcd_back(s, backup);
  ASSERT_TRUE(accept_rollback(s).ok());
  creates.reset();
  EXPECT_TRUE(!created.ok() || (*created).append("a0").ok());
  EXPECT_EQ(s.resume("b").outcome(), created.ok() ? "ok" : "not_found");
}

// A drain of one rack in four leaves a slot of the sealed extent without a holder.
TEST(RollbackAfterADrain, WaitsForNoNodeInAVacantSlot) {
  Shape shape{.racks = 4};
  shape.server.founding.set_tolerance(1);
  Scenario s(shape);
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  Request request;
  request.mutable_steer()->set_drain(s.nodes()[1].name());
  ASSERT_EQ(ask(s.client("operator"), s.nodes()[0], request).status(), wire::Reply::OK);
  s.wait(10min);
  const wire::Extent sealed = s.manifest(kName)->extents(0);
  ASSERT_TRUE(std::ranges::any_of(sealed.slots(), is_vacant));
  EXPECT_EQ(go_through_a_rollback(s, s.etcd().keys().revision()).recovered, 1);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0"));
}

class RollbackAfterRolls : public Rollback {
 protected:
  RollbackAfterRolls() : Rollback(with_extents_of(2)) {}
};

TEST_F(RollbackAfterRolls, FollowsEveryRollThatItHasUndone) {
  ScriptedSession a = create_and_back_up();
  append(a, 10);
  ASSERT_GE(s.position(), 4);
  EXPECT_THAT(listed_in(go_through_a_rollback(s, backup)), IsEmpty());
  EXPECT_EQ(recovered_blocks(s), written);
  s.wait(20min);
  EXPECT_EQ(recovered_blocks(s), written);
}

TEST_F(Rollback, KeepsATimeToLiveThatWasChangedInAnExtentWithoutRecords) {
  ScriptedSession a = create_and_back_up({.ttl = 10min});
  ASSERT_EQ(ask(s.client("a"), s.nodes()[0], prepare_successor(s, {})).status(), wire::Reply::OK);
  ASSERT_TRUE(s.until_rolled_to(1));
  ASSERT_TRUE(a.set_ttl(24h).ok());
  go_through_a_rollback(s, backup);
  s.wait(30min);
  EXPECT_EQ(recovered_blocks(s), written);
}

TEST_F(RollbackAfterRolls, FindsTheExtentsBehindThoseThatWereDropped) {
  ScriptedSession a = s.create("a");
  append(a, 3);
  backup = s.etcd().keys().revision();
  const ExtentId open{open_extent(*s.manifest(kName)).id()};
  for (int i = 0; i < 12; ++i, s.wait(1s)) ASSERT_TRUE(a.write(2, std::to_string(i)).ok());
  s.wait(1min);
  ASSERT_FALSE(find_extent(*s.manifest(kName), open));
  roll_etcd_back(s, backup);
  EXPECT_THAT(listed_in(*accept_rollback(s)), IsEmpty());
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0", "a1", "11"));
}

// Its application might erase a session that it is told is lost.
TEST_F(RollbackAfterRolls, FencesHandlesThatAreFurtherOnThanWhatWasFound) {
  ScriptedSession a = s.create("a");
  append(a, 3);
  backup = s.etcd().keys().revision();
  const ExtentId open{open_extent(*s.manifest(kName)).id()};
  for (int i = 0; i < 12; ++i, s.wait(1s)) ASSERT_TRUE(a.write(2, "again").ok());
  s.wait(1min);
  ASSERT_FALSE(find_extent(*s.manifest(kName), open));
  ScriptedSession reader = *s.open("r");
  const uint64_t position = s.position();
  roll_etcd_back(s, backup);
  for (Node& node : s.nodes()) {
    auto& store = const_cast<Storage&>(node.server().store());  // NOLINT: no request loses a slot.
    for (auto key = store.holding_from({}); key; key = store.holding_after(*key)) {
      if (store.find(*key)->state.position() > 0) store.erase(*key);
    }
  }
  ASSERT_THAT((*accept_rollback(s, {.without_newer_nodes = true})).cut_short, ElementsAre(kName));
  ASSERT_LT(s.position(), position);
  EXPECT_EQ(a.append("late").outcome(), "fenced");
  EXPECT_THAT(reader.blocks(), ElementsAre("<fenced>"));
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0", "a1"));
}

// A tenant can write any mark.
TEST_F(RollbackAfterRolls, FollowsNoMarkIntoAnotherSessionsExtent) {
  create_and_back_up().close();
  ASSERT_TRUE((*ScriptedSession::create(s.client("b"), "other")).append("secret").ok());
  backup = s.etcd().keys().revision();
  Request request;
  wire::Mark& mark = *request.mutable_accept()->mutable_mark();
  mark.set_ballot(1);
  mark.set_closed(true);
  *mark.mutable_successor()->mutable_extent() = open_extent(*s.manifest("other"));
  mark.mutable_successor()->mutable_extent()->clear_mark();
  *request.mutable_accept()->mutable_slot() = slot_ref(open_extent(*s.manifest(kName)), 0);
  ASSERT_EQ(ask(s.client("a"), *s.holders()[0], request).status(), wire::Reply::OK);
  go_through_a_rollback(s, backup);
  EXPECT_FALSE(find_extent(*s.manifest(kName), ExtentId{mark.successor().extent().id()}));
  EXPECT_THAT(recovered_blocks(s), Not(Contains("secret")));
}

// Slots that were erased look like slots that have moved to a node which the snapshot lacks.
TEST_F(Rollback, NeedsTheOperatorsWordAfterThreeHoldersLostTheirMemoryThoughNoNodeHasJoined) {
  ScriptedSession a = create_and_back_up();
  append(a, 2);
  a.close();
  s.stop_etcd();
  const std::vector<Node*> holders = s.holders();
  for (Node* node : std::span(holders).first(3)) {
    node->crash();
    node->wipe();
    node->start();
  }
  roll_etcd_back(s, backup);
  s.thaw_etcd();
  s.wait(5s);
  EXPECT_TRUE((*accept_rollback(s)).awaits_newer_nodes);
  EXPECT_TRUE(is_put_off(s.resume("b")));
  EXPECT_THAT(listed_in(*accept_rollback(s, {.without_newer_nodes = true})), IsEmpty());
  EXPECT_EQ(recovered_blocks(s), written);
}

// The session rolls onto nodes that joined after the snapshot, and those are down.
class RollbackWithoutNewerNodes : public Rollback {
 protected:
  RollbackWithoutNewerNodes() : Rollback(three_racks()) {
    ScriptedSession a = create_and_back_up();
    for (const char* rack : {"x", "y", "z"}) newer.push_back(&s.add_node(rack));
    s.wait(5s);
    EXPECT_EQ(ask(s.client("a"), s.nodes()[0], prepare_successor(s, s.holders())).status(),
              wire::Reply::OK);
    EXPECT_TRUE(s.until_rolled_to(1));
    append(a, 1);
    for (Node* node : newer) node->crash();
    roll_etcd_back(s, backup);
    const epoch::Acceptance first = *accept_rollback(s);
    EXPECT_TRUE(first.awaits_newer_nodes);
    EXPECT_TRUE(is_put_off(s.resume("b")));
  }

  static Shape three_racks() {
    Shape shape{.racks = 3};
    shape.server.founding.set_tolerance(1);
    return shape;
  }

  std::vector<Node*> newer;
};

TEST_F(RollbackWithoutNewerNodes, FindsTheirWritesOnceTheyHaveStarted) {
  start_all_that_are_down(s);
  EXPECT_THAT(listed_in(*accept_rollback(s)), IsEmpty());
  EXPECT_EQ(recovered_blocks(s), written);
}

TEST_F(RollbackWithoutNewerNodes, GivesUpTheirWritesOnlyOnTheOperatorsWordAndSaysSo) {
  EXPECT_THAT((*accept_rollback(s, {.without_newer_nodes = true})).cut_short, ElementsAre(kName));
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0"));
  EXPECT_THAT((*accept_rollback(s)).cut_short, ElementsAre(kName)) << "a later run lists it too";
}

// What release 0.2.0 left in the arenas when it was told to trust a rolled-back etcd.
class RolledBackUnderTheLastRelease : public RollbackAfterRolls {
 protected:
  void upgrade(bool has_checked_its_slots) {
    for (Client& client : s.clients()) client.restart();
    for (Node& node : s.nodes()) {
      auto& store = const_cast<Storage&>(node.server().store());  // NOLINT: no request sets these.
      wire::CatalogAnchor anchor;
      anchor.set_cluster(store.anchor().cluster());
      anchor.set_rollbacks(1);
      anchor.set_unchecked(!has_checked_its_slots);
      ASSERT_TRUE(store.set_anchor(anchor));
      node.crash();
    }
    s.etcd().roll_back_to(backup);
    start_all_that_are_down(s);
    s.wait(5s);
  }
};

TEST_F(RolledBackUnderTheLastRelease, KeepsTheVotesOfASessionThatHadNotRolled) {
  create_and_back_up();
  upgrade(true);
  ScriptedSession b = *s.resume("b");
  append(b, 4);
  EXPECT_EQ((*s.resume("c")).blocks(), written);
  EXPECT_EQ(s.manifest(kName)->recoveries(), 0);
}

TEST_F(RolledBackUnderTheLastRelease, StillFollowsNoRollThatWasUndone) {
  ScriptedSession a = create_and_back_up();
  append(a, 4);
  upgrade(true);
  EXPECT_TRUE(s.resume("b").wait().is(ErrorCode::kLost));
}

TEST_F(RolledBackUnderTheLastRelease, IsFinishedByTheNewProcedureIfItWasUnderWay) {
  create_and_back_up();
  upgrade(false);
  EXPECT_TRUE(is_put_off(s.resume("b")));
  EXPECT_EQ((*accept_rollback(s)).recovered, 1);
  EXPECT_EQ(recovered_blocks(s), written);
}

}  // namespace
}  // namespace shardkeep::sim
