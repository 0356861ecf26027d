// What the procedure after a rollback of etcd finds on nodes and in extents that the snapshot does
// not name (R8), and whom it waits for.
#include "core/epoch/ancestry.h"
#include "core/epoch/holdings.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

using testing::IsEmpty;

class Census : public testing::Test {
 protected:
  static Shape three_racks() {
    Shape shape{.racks = 3, .arena_bytes = 2 * kMiB};
    shape.server.founding.set_tolerance(1);
    return shape;
  }

  Census() {
    EXPECT_TRUE(a.append("a0", kCritical).ok());
    back_up();
  }

  void back_up() { backup = s.etcd().keys().revision(); }

  void roll() {
    const uint64_t next = s.position() + 1;
    Request request = prepare_successor(s, {});
    request.mutable_prepare()->set_position(next);
    ASSERT_TRUE(ask(s.client("operator"), s.nodes()[0], request).has_view());
    ASSERT_TRUE(s.until_rolled_to(next));
    s.wait(30s);
  }

  // Drains the session's nodes onto new ones, and returns those.
  std::vector<Node*> replace_the_holders() {
    std::vector<Node*> newer;
    for (Node* old : s.holders()) {
      newer.push_back(&s.add_node(old->rack()));
      s.wait(10s);
      Request request;
      request.mutable_steer()->set_drain(old->name());
      EXPECT_EQ(ask(s.client("operator"), *old, request).status(), wire::Reply::OK);
      s.wait(2min);
      EXPECT_THAT(old->server().store().sessions(), IsEmpty());
    }
    return newer;
  }

  void recover_after_a_loss_of_all_votes() {
    s.client("a").crash();
    for (Node* node : s.holders()) node->crash(), node->lose_witness();
    start_all_that_are_down(s);
    s.wait(10s);
    const Future<Recovery> recovery(s.world());
    s.client("operator").recover(kName, {}, kScriptTimeout, recovery.callback());
    ASSERT_TRUE((*recovery).was_lost);
  }

  // Nothing may be listed, nor given up on the operator's word.
  std::vector<std::string> blocks_after_a_rollback() {
    for (Client& client : s.clients()) client.restart();
    roll_etcd_back(s, backup);
    const epoch::Acceptance acceptance = *accept_rollback(s);
    EXPECT_THAT(acceptance.left, IsEmpty());
    EXPECT_THAT(listed_in(acceptance), IsEmpty());
    return recovered_blocks(s);
  }

  Scenario s{three_racks()};
  ScriptedSession a = s.create("a", {.ttl = 1h});
  Revision backup = 0;
};

TEST_F(Census, ListsNoIdleSessionThatHasRolledSeveralTimes) {
  for (int i = 0; i < 3; ++i) roll();
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0"));
}

TEST_F(Census, FindsWritesBehindEmptyExtentsThatHaveGone) {
  roll();
  back_up();
  for (int i = 0; i < 3; ++i) roll();
  ASSERT_TRUE(a.append("a1").ok());
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0", "a1"));
}

TEST_F(Census, KeepsATimeToLiveThatWasSetInAnExtentThatHasGone) {
  roll();
  ASSERT_TRUE(a.set_ttl(24h).ok());
  roll();
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0"));
  EXPECT_EQ(s.manifest(kName)->ttl_ms(), 24h / 1ms);
}

TEST_F(Census, KeepsATruncationWhoseExtentWasDropped) {
  ASSERT_TRUE(a.append("a1").ok() && a.append("a2").ok());
  roll();
  const ExtentId truncated_in{open_extent(*s.manifest(kName)).id()};
  ASSERT_TRUE(a.truncate(2).ok());
  roll();
  const Future<ScriptedSession> dropper = s.resume("b");
  s.wait(1min);
  ASSERT_FALSE(find_extent(*s.manifest(kName), truncated_in));
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0", "a1"));
}

TEST_F(Census, FindsASessionWhoseSlotsHaveAllMovedTwice) {
  replace_the_holders();
  ASSERT_TRUE(a.append("a1").ok());
  replace_the_holders();
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0", "a1"));
  s.wait(5min);
  EXPECT_TRUE(std::ranges::all_of(s.nodes(), &Node::is_caught_up));
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0", "a1"));
}

TEST_F(Census, WaitsForSilentMembersThatTheManifestDoesNotName) {
  Node& other = s.add_node("x");
  s.wait(10s);
  back_up();
  other.crash();
  roll_etcd_back(s, backup);
  EXPECT_THAT((*accept_rollback(s, {.without_newer_nodes = true})).silent_members,
              ElementsAre(other.name()));
  EXPECT_TRUE(is_put_off(s.resume("b")));
}

TEST_F(Census, FollowsARecoveryThatCameAfterTheSnapshot) {
  recover_after_a_loss_of_all_votes();
  ASSERT_TRUE((*s.resume("b")).append("b1").ok());
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0", "b1"));
}

TEST_F(Census, FindsWhatWasWrittenSinceAnEarlierRollbackToTheSameSnapshot) {
  ASSERT_THAT(blocks_after_a_rollback(), ElementsAre("a0"));
  ASSERT_TRUE((*s.resume("b")).append("b1").ok());
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0", "b1"));
}

TEST_F(Census, FollowsTwoRecoveriesThoughTheExtentBetweenThemHasGone) {
  for (int i = 0; i < 2; ++i) recover_after_a_loss_of_all_votes();
  ASSERT_TRUE((*s.resume("b")).append("b1").ok());
  s.wait(1min);
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0", "b1"));
}

TEST_F(Census, KeepsATruncationBetweenTwoRecoveries) {
  ASSERT_TRUE(a.append("a1").ok());
  recover_after_a_loss_of_all_votes();
  ASSERT_TRUE((*s.resume("c")).truncate(1).ok());
  recover_after_a_loss_of_all_votes();
  const Future<ScriptedSession> dropper = s.resume("b");
  s.wait(1min);
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0"));
}

TEST_F(Census, KeepsATimeToLiveThatWasSetAfterTwoRecoveries) {
  for (int i = 0; i < 2; ++i) recover_after_a_loss_of_all_votes();
  ASSERT_TRUE((*s.resume("b")).set_ttl(24h).ok());
  s.wait(1min);
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0"));
  EXPECT_EQ(s.manifest(kName)->ttl_ms(), 24h / 1ms);
}

TEST_F(Census, ListsNoSessionThatWasIdleSinceTwoRecoveries) {
  for (int i = 0; i < 2; ++i) recover_after_a_loss_of_all_votes();
  s.wait(1min);
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0"));
}

// Its slots are as release 0.2.0 made them, and the one that the snapshot names has gone.
TEST_F(Census, FindsAnExtentThatWasMadeWithoutALineage) {
  const GatePtr old = s.hold(requests(Request::kAgree) & [](const Packet& packet) {
    wire::Agree& agree = *const_cast<Request&>(*packet.request).mutable_agree();  // NOLINT
    agree.clear_lineage();
    agree.clear_past();
    return false;
  });
  roll();
  back_up();
  for (const char* text : {"a1", "a2"}) {
    roll();
    ASSERT_TRUE(a.append(text).ok());
  }
  for (Node& node : s.nodes()) node.crash(), node.start();
  s.wait(10s);
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0", "a1", "a2"));
}

// Its slots are as release 0.3.0 made them.
class CensusWithoutPasts : public Census {
 protected:
  GatePtr until_the_upgrade = s.hold(requests(Request::kAgree) & [](const Packet& packet) {
    const_cast<Request&>(*packet.request).mutable_agree()->clear_past();  // NOLINT: on its way.
    return false;
  });
};

// The extent between the two recoveries was empty, and has gone.
TEST_F(CensusWithoutPasts, ListsASessionWhoseRecoveriesItCannotFollow) {
  for (int i = 0; i < 2; ++i) recover_after_a_loss_of_all_votes();
  ASSERT_TRUE((*s.resume("b")).append("b1").ok());
  s.wait(1min);
  EXPECT_THAT(go_through_a_rollback(s, backup).held_back, ElementsAre(kName));
  ASSERT_TRUE(recover(s).ok());
  EXPECT_THAT((*accept_rollback(s)).cut_short, ElementsAre(kName));
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0"));
}

// Only an empty extent is left of what came after them, and it notes the length.
TEST_F(CensusWithoutPasts, ListsASessionThatWasTruncatedBetweenRecoveriesThatItCannotFollow) {
  ASSERT_TRUE(a.append("a1").ok());
  recover_after_a_loss_of_all_votes();
  ASSERT_TRUE((*s.resume("c")).truncate(1).ok());
  recover_after_a_loss_of_all_votes();
  const Future<ScriptedSession> dropper = s.resume("b");
  s.wait(1min);
  EXPECT_THAT(go_through_a_rollback(s, backup).cut_short, ElementsAre(kName));
}

TEST_F(CensusWithoutPasts, ListsASessionThatGotAnotherTimeToLiveAfterRecoveriesThatItCannotFollow) {
  for (int i = 0; i < 2; ++i) recover_after_a_loss_of_all_votes();
  ASSERT_TRUE((*s.resume("b")).set_ttl(24h).ok());
  s.wait(1min);
  EXPECT_THAT(go_through_a_rollback(s, backup).cut_short, ElementsAre(kName));
}

TEST_F(CensusWithoutPasts, ListsNoSessionThatWasIdleSinceRecoveriesThatItCannotFollow) {
  for (int i = 0; i < 2; ++i) recover_after_a_loss_of_all_votes();
  s.wait(1min);
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0"));
}

TEST_F(CensusWithoutPasts, LeavesThePositionOfARecoverysEmptyExtentToANewerSnapshot) {
  recover_after_a_loss_of_all_votes();
  until_the_upgrade.reset();
  const KeySpace newer = s.etcd().keys();
  ASSERT_THAT(blocks_after_a_rollback(), ElementsAre("a0"));
  ASSERT_TRUE((*s.resume("b")).append("b1").ok());
  s.wait(1min);
  s.etcd().roll_back_to(newer);
  back_up();
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0", "b1"));
}

TEST_F(CensusWithoutPasts, FindsWritesBehindThePositionThatAnEarlierRollbackHasSkipped) {
  recover_after_a_loss_of_all_votes();
  until_the_upgrade.reset();
  ASSERT_THAT(blocks_after_a_rollback(), ElementsAre("a0"));
  ASSERT_TRUE((*s.resume("b")).append("b1").ok());
  s.wait(1min);
  EXPECT_THAT(blocks_after_a_rollback(), ElementsAre("a0", "b1"));
}

// The second extent is a recovery's of release 0.3.0, to which a rollback has since given a count.
TEST(Ancestry, GoesOnFromExtentsWithoutACountUnlessARollbackHasReplacedThem) {
  wire::Manifest snapshot;
  snapshot.add_extents();
  snapshot.add_extents()->set_position(1);
  snapshot.set_recoveries(1);
  for (const uint32_t count : {1, 900}) {
    epoch::Trace newest{.id = ExtentId{7}, .position = 3, .past = wire::Past(), .recoveries = 1000};
    newest.past->add_cuts();
    wire::Cut& second = *newest.past->add_cuts();
    second.set_position(1);
    second.set_recoveries(count);
    EXPECT_EQ(epoch::Ancestry(snapshot, {{newest.id, newest}}).includes(newest), count == 1);
  }
}

// Block 0 was overwritten in that extent, and its first version has been freed.
TEST_F(Census, EndsASessionBeforeAnExtentThatWasLostAndNotDropped) {
  ASSERT_TRUE(a.append("a1").ok());
  const std::vector<Node*> first = s.holders();
  std::vector<Node*> second;
  for (const char* rack : {"x", "y", "z"}) second.push_back(&s.add_node(rack));
  s.wait(10s);
  for (const uint64_t position : {1, 2}) {
    Request request = prepare_successor(s, position == 1 ? first : second);
    request.mutable_prepare()->set_position(position);
    ASSERT_TRUE(ask(s.client("operator"), s.nodes()[0], request).has_view());
    ASSERT_TRUE(s.until_rolled_to(position));
    ASSERT_TRUE((position == 1 ? a.write(0, "again") : a.append("a2")).ok());
  }
  for (Node* node : second) node->crash(), node->wipe();
  EXPECT_THAT(go_through_a_rollback(s, backup).held_back, ElementsAre(kName));
  ASSERT_TRUE(recover(s).ok());
  EXPECT_THAT((*accept_rollback(s)).cut_short, ElementsAre(kName));
  EXPECT_THAT(recovered_blocks(s), ElementsAre("<lost>", "a1"));
}

TEST_F(Census, WaitsForANodeThatStartsMuchLaterWhichThenGetsReady) {
  Node& late = s.nodes()[1];
  late.crash();
  roll_etcd_back(s, backup);
  std::set<std::string> named;
  const Future<epoch::Acceptance> accepted = accept_rollback(
      s, {.waits_for_nodes = true,
          .on_waiting = [&](const epoch::Acceptance& so_far) { named = so_far.silent_members; }});
  s.wait(10min);
  EXPECT_THAT(named, ElementsAre(late.name()));
  late.start();
  EXPECT_TRUE(s.world().run_until([&] { return late.is_caught_up(); }));
  EXPECT_EQ((*accepted).recovered, 1);
}

class CensusOfManySessions : public Census {
 protected:
  static constexpr int kSessions = 400;

  static std::string name_of(int i) { return std::string(200, 'n') + std::to_string(i); }

  CensusOfManySessions() {
    for (int i = 0; i < kSessions; ++i) {
      ScriptedSession session = *ScriptedSession::create(s.client("a"), name_of(i));
      EXPECT_TRUE(session.append(std::to_string(i)).ok());
      session.close();
    }
    roll_etcd_back(s, s.etcd().keys().revision());
  }

  void expect_all_whole(const epoch::Acceptance& acceptance) {
    EXPECT_EQ(acceptance.recovered, kSessions + 1);
    for (int i = 0; i < kSessions; ++i) {
      ASSERT_THAT((*ScriptedSession::open(s.client("b"), name_of(i))).blocks(),
                  ElementsAre(std::to_string(i)));
    }
  }
};

TEST_F(CensusOfManySessions, AsksEachMemberForEachOfItsPagesOnce) {
  int pages = 1;
  const Storage& store = s.nodes()[0].server().store();
  for (auto page = epoch::list_holdings(store, {}); page.has_next(); ++pages)
    page = epoch::list_holdings(store, page.next());
  ASSERT_GE(pages, 3);
  const GatePtr asked = s.hold(requests(Request::kListHoldings) & to(s.nodes()[0].host()));
  const Future<epoch::Acceptance> accepted = accept_rollback(s);
  for (; pages > 0; --pages, asked->release()) ASSERT_TRUE(s.until_held(asked));
  expect_all_whole(*accepted);
}

TEST_F(CensusOfManySessions, GoesOnAfterAMemberHasFailedBetweenTwoPages) {
  GatePtr asked = s.hold(requests(Request::kListHoldings) & to(s.nodes()[0].host()));
  const Future<epoch::Acceptance> accepted = accept_rollback(s);
  ASSERT_TRUE(s.until_held(asked));
  asked->release();
  ASSERT_TRUE(s.until_held(asked));
  s.nodes()[0].crash();
  asked.reset();
  s.wait(10s);
  s.nodes()[0].start();
  expect_all_whole(*accepted);
}

}  // namespace
}  // namespace shardkeep::sim
