// A rollback of etcd undoes the drop of an extent, or the roll of a session.
#include "core/store/storage.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

// Takes all memory that new data could have, as busy writers would.
void fill_up(Node& node, uint64_t& extents, bool to_the_brim) {
  const Storage& store = node.server().store();
  const auto room = [&] {
    return to_the_brim ? store.room_for_notes() : store.largest_free_bytes();
  };
  Request request;
  wire::Agree& slot = *request.mutable_adopt()->mutable_slot();
  slot.set_session("filler");
  slot.set_session_id(1);
  for (bool taken = true; taken && room() > 0;) {
    slot.set_extent(++extents);
    node.server().handle(request, {}, [&](const wire::Reply& reply, const Bytes&) {
      taken = reply.status() == wire::Reply::OK;
    });
  }
}

// The next resume drops the second of the four extents.
void leave_a_needless_extent(Scenario& s) {
  const auto roll = [&] {
    for (Client& client : s.clients()) client.restart();
    const uint64_t next = s.position() + 1;
    restart_without_witness(*s.holders()[0]);
    EXPECT_TRUE(s.until_rolled_to(next));
    s.wait(30s);
  };
  ScriptedSession first = s.create("a");
  for (const char* text : {"state 0", "history"}) EXPECT_TRUE(first.append(text).ok());
  for (const char* state : {"state 1", "state 2"}) {
    roll();
    EXPECT_TRUE((*s.resume("a")).write(0, state).ok());
  }
  roll();
}

void drop_it_while_full(Scenario& s, const std::vector<Node*>& full, bool to_the_brim = true) {
  uint64_t extents = 0;
  const Future<ScriptedSession> dropper = s.resume("b");
  const auto keep_full = [&] {
    for (Node* node : full) fill_up(*node, extents, to_the_brim);
    return false;
  };
  std::ignore = s.world().run_until(keep_full, 1min);
  EXPECT_EQ(s.manifest(kName)->extents_size(), 3);
}

std::vector<std::string> blocks_after_an_undone_drop(bool nodes_are_full,
                                                     bool to_the_brim = false) {
  Scenario s;
  leave_a_needless_extent(s);
  const Revision backup = s.etcd().keys().revision();
  drop_it_while_full(s, nodes_are_full ? s.holders() : std::vector<Node*>(), to_the_brim);
  go_through_a_rollback(s, backup);
  return (*s.resume("c")).blocks();
}

TEST(UndoneDrop, LeavesNoGapIfTheNodesWereFull) {
  EXPECT_THAT(blocks_after_an_undone_drop(true), ElementsAre("state 2", "history"));
}

TEST(UndoneDrop, LeavesNoGapIfTheNodesHadNoRoomEvenForANote) {
  EXPECT_THAT(blocks_after_an_undone_drop(true, /*to_the_brim=*/true),
              ElementsAre("state 2", "history"));
}

TEST(UndoneDrop, LeavesNoGapIfTheOpenExtentsNodesNeverHeardOfIt) {
  Scenario s({.racks = 14, .nodes_per_rack = 4});
  leave_a_needless_extent(s);
  const Revision backup = s.etcd().keys().revision();
  const GatePtr notes = s.hold(requests(Request::kNoteDrops));
  drop_it_while_full(s, {});
  notes->drop();
  go_through_a_rollback(s, backup);
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("state 2", "history"));
}

TEST(UndoneDrop, LeavesNoGapIfTheSessionRolledBeforeItsNodesHeardOfIt) {
  Scenario s;
  leave_a_needless_extent(s);
  const Revision backup = s.etcd().keys().revision();
  GatePtr notes = s.hold(requests(Request::kNoteDrops));
  drop_it_while_full(s, {});
  ScriptedSession b = *s.resume("b");
  ASSERT_TRUE(b.append("third").ok());
  const uint64_t next = s.position() + 1;
  restart_without_witness(*s.holders()[0]);
  ASSERT_TRUE(s.until_rolled_to(next));
  ASSERT_TRUE(b.append("fourth").ok());
  s.wait(1min);
  notes->drop();
  go_through_a_rollback(s, backup);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("state 2", "history", "third", "fourth"));
}

TEST(UndoneDrop, AStubHidesNothingFromAReaderWithAnOlderManifest) {
  Scenario s;
  leave_a_needless_extent(s);
  const auto frozen = s.freeze_copies_of_the_manifest();
  const GatePtr notes = s.hold(requests(Request::kNoteDrops));
  drop_it_while_full(s, {});
  ASSERT_TRUE(s.until_held(notes));
  EXPECT_THAT((*s.open("c")).blocks(), ElementsAre("state 2", "history"));
}

TEST(UndoneDrop, LeavesNoStubOnceTheNodesHaveRoomAgain) {
  Scenario s;
  leave_a_needless_extent(s);
  const ExtentId dropped{s.manifest(kName)->extents(1).id()};
  const auto stubs = [&] {
    return std::ranges::count_if(s.nodes(), [&](Node& node) {
      const auto key = node.server().store().holding_from({dropped});
      return key && key->extent == dropped;
    });
  };
  drop_it_while_full(s, s.holders());
  EXPECT_GT(stubs(), 0);
  s.wait(15min);  // The filler's slots are given up.
  EXPECT_EQ(stubs(), 0);
}

// Only the stubs know of the drop, and their nodes are late to enter the epoch.
class LateStubs : public testing::Test {
 protected:
  void restore(Limits limits) {
    s.emplace(Shape{.racks = 14, .nodes_per_rack = 4, .limits = limits});
    leave_a_needless_extent(*s);
    with_stubs = holders_of(*s, s->manifest(kName)->extents(1));
    roll_away_from(with_stubs);
    const Revision backup = s->etcd().keys().revision();
    const GatePtr notes = s->hold(requests(Request::kNoteDrops));
    drop_it_while_full(*s, {});
    notes->drop();
    for (Client& client : s->clients()) client.restart();
    for (Node* node : with_stubs) node->crash();
    roll_etcd_back(*s, backup);
    ASSERT_EQ(s->manifest(kName)->extents_size(), 4);
  }

  void roll_away_from(const std::vector<Node*>& nodes) {
    const uint64_t next = s->position() + 1;
    Request request = prepare_successor(*s, nodes);
    request.mutable_prepare()->set_position(next);
    ASSERT_EQ(ask(s->client("a"), s->nodes()[0], request).status(), wire::Reply::OK);
    // The restart of one of its nodes would spoil the successor.
    const std::vector<Node*> reserved = holders_of(*s, s->manifest(kName)->successors(0));
    std::vector<Node*> left = s->holders();
    std::erase_if(left, [&](Node* node) { return std::ranges::count(reserved, node) > 0; });
    restart_without_witness(*left.at(0));
    ASSERT_TRUE(s->until_rolled_to(next));
    s->wait(30s);
    for (Node* node : s->holders()) ASSERT_EQ(std::ranges::count(nodes, node), 0);
  }

  std::optional<Scenario> s;
  std::vector<Node*> with_stubs;
};

TEST_F(LateStubs, PutTheSessionOffWithTheReasonAndLeaveNoGap) {
  restore({});
  EXPECT_EQ((*accept_rollback(*s)).silent_members.size(), with_stubs.size());
  const Future<ScriptedSession> resumed = s->resume("c");
  ASSERT_TRUE(is_put_off(resumed));
  EXPECT_THAT(resumed.wait().error().message, testing::HasSubstr("etcd was rolled back"));
  start_all_that_are_down(*s);
  ASSERT_EQ((*accept_rollback(*s)).recovered, 1);
  EXPECT_THAT(recovered_blocks(*s), ElementsAre("state 2", "history"));
}

TEST_F(LateStubs, ControlAreWaitedForIfTheyStartSoon) {
  restore({.records_listed_at_once = 0});
  const Future<epoch::Acceptance> accepted = accept_rollback(*s);
  s->wait(15s);
  const Future<ScriptedSession> resumed = s->resume("c");
  s->wait(1s);
  start_all_that_are_down(*s);
  ScriptedSession c = *resumed;
  EXPECT_TRUE(c.append("more").ok());
  EXPECT_THAT(c.blocks(), ElementsAre("state 2", "history", "more"));
  EXPECT_EQ((*accepted).recovered, 1);
}

// The drop is noted in an extent that is undone too.
TEST(UndoneDrop, LeavesNoGapIfItCameAfterAnUndoneRoll) {
  Scenario s;
  leave_a_needless_extent(s);
  ScriptedSession b = *s.resume("b");
  ASSERT_TRUE(b.append("third").ok());
  const Revision backup = s.etcd().keys().revision();
  const ExtentId superseded{s.manifest(kName)->extents().rbegin()[1].id()};
  for (const char* text : {"state 3", "fourth"}) {
    const uint64_t next = s.position() + 1;
    restart_without_witness(*s.holders()[0]);
    ASSERT_TRUE(s.until_rolled_to(next));
    ASSERT_TRUE((text[0] == 's' ? b.write(0, text) : b.append(text)).ok());
  }
  s.wait(1min);
  ASSERT_FALSE(find_extent(*s.manifest(kName), superseded));
  go_through_a_rollback(s, backup);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("state 3", "history", "third", "fourth"));
}

TEST(UndoneDrop, ControlLeavesNoGapIfTheNodesHadRoom) {
  EXPECT_THAT(blocks_after_an_undone_drop(false), ElementsAre("state 2", "history"));
}

// After a rollback, a later session's owner dies between a roll and its seal.
class RollAfterARollback : public testing::Test {
 protected:
  RollAfterARollback() {
    s.wait(5s);
    go_through_a_rollback(s, s.etcd().keys().revision());
  }

  void die_before_the_seal(ScriptedSession a) {
    seals = s.hold(requests(Request::kSeal));
    EXPECT_TRUE(a.append("a0").ok() && a.append("a1").ok() && s.until_held(seals));
    EXPECT_TRUE(a.append("a2").ok());
    s.client("a").crash();
  }

  Scenario s{{.racks = 14, .limits = {.extent_records = 2}}};
  GatePtr seals;
};

TEST_F(RollAfterARollback, IsFollowedAndSealedWithoutARecovery) {
  die_before_the_seal(s.create("a"));
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0", "a1", "a2"));
  seals.reset();
  EXPECT_TRUE(s.until_rolled_to(1));
  EXPECT_EQ(s.manifest(kName)->recoveries(), 0);
}

TEST_F(RollAfterARollback, AnUnrecordedDeletionIsNotTakenForALoss) {
  s.create("a").close();
  GatePtr removals = s.hold(requests(Request::kRemove) & from(s.client("d").host()));
  const Future<Ok> removed = ScriptedSession::remove(s.client("d"), kName);
  ASSERT_TRUE(s.until_held(removals));
  EXPECT_EQ(s.resume("b").outcome(), "not_found");
}

TEST_F(RollAfterARollback, IsFoundAfterASecondRollback) {
  die_before_the_seal(s.create("a"));
  seals->drop();
  go_through_a_rollback(s, s.etcd().keys().revision());
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0", "a1", "a2"));
}

// The operator has used the same token again, so etcd keeps its id.
TEST_F(RollAfterARollback, IsFoundAfterASecondRollbackThatKeepsEtcdsIdAndUndoesTheSuccessor) {
  ScriptedSession a = s.create("a");
  const Revision backup = s.etcd().keys().revision();
  ASSERT_TRUE(s.manifest(kName)->successors().empty());
  die_before_the_seal(a);
  s.wait(1s);
  for (Node& node : s.nodes()) node.crash();
  s.etcd().roll_back_to(backup);
  start_all_that_are_down(s);
  ASSERT_EQ((*accept_rollback(s, {.even_if_unnoticed = true})).recovered, 1);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0", "a1", "a2"));
}

// Six slots missed the roll. With the two that are down they would be a majority.
TEST(UndoneRoll, IsFoundIfOnlyAMinorityMissedIt) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  const Revision backup = s.etcd().keys().revision();
  const std::vector<Node*> first = s.holders();
  const GatePtr missed = s.hold(closed_marks() & to(hosts_of(first, 0, 6)));
  ASSERT_TRUE(a.append("a1").ok() && a.append("a2").ok() && s.until_rolled_to(1));
  s.client("a").crash();
  missed->drop();
  for (const int slot : {12, 13}) first[slot]->crash();
  roll_etcd_back(s, backup);
  ASSERT_EQ((*accept_rollback(s)).left.size(), 1);
  EXPECT_TRUE(is_put_off(s.resume("b")));
  start_all_that_are_down(s);
  ASSERT_EQ((*accept_rollback(s)).recovered, 1);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0", "a1", "a2"));
}

// The owner had sent its closed mark to only some slots.
TEST(UndoneRoll, ThatWasNotChosenCostsNoWrite) {
  for (const size_t slots : {6, 7}) {
    Scenario s(with_extents_of(2));
    ScriptedSession a = s.create("a");
    EXPECT_TRUE(a.append("a0").ok());
    const Revision backup = s.etcd().keys().revision();
    const GatePtr missed = s.hold(closed_marks() & to(s.slots(slots, 14 - slots)));
    ASSERT_TRUE(a.append("a1").ok() && s.until_held(missed));
    s.wait(5ms);
    missed->drop();
    EXPECT_THAT(listed_in(go_through_a_rollback(s, backup)), testing::IsEmpty());
    EXPECT_THAT(recovered_blocks(s), ElementsAre("a0", "a1"));
  }
}

}  // namespace
}  // namespace shardkeep::sim
