// A restore of etcd makes the cluster forget that an extent was dropped, or that a session rolled.
#include "core/store/storage.h"
#include "tests/bugs/known_bug.h"
#include "tests/bugs/procedures.h"

namespace shardkeep::sim {
namespace {

// Takes all memory that new data could have, as busy writers would.
void fill_up(Node& node, uint64_t& extents, bool to_the_brim) {
  const Storage& store = node.server().store();
  const auto room = [&] { return to_the_brim ? store.free_bytes() : store.largest_free_bytes(); };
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

std::vector<std::string> blocks_after_a_forgotten_drop(bool nodes_are_full,
                                                       bool to_the_brim = false) {
  Scenario s;
  leave_a_needless_extent(s);
  const Revision backup = s.etcd().keys().revision();
  drop_it_while_full(s, nodes_are_full ? s.holders() : std::vector<Node*>(), to_the_brim);
  restore_etcd(s, backup);
  return (*s.resume("c")).blocks();
}

TEST(ForgottenDrop, LeavesNoGapIfTheNodesWereFull) {
  EXPECT_THAT(blocks_after_a_forgotten_drop(true), ElementsAre("state 2", "history"));
}

TEST(ForgottenDrop, NorIfTheyHadNoRoomEvenForANote) {
  EXPECT_THAT(blocks_after_a_forgotten_drop(true, /*to_the_brim=*/true),
              ElementsAre("state 2", "history"));
}

TEST(ForgottenDrop, NorIfTheOpenExtentsNodesNeverHeardOfIt) {
  Scenario s({.racks = 14, .nodes_per_rack = 4});
  leave_a_needless_extent(s);
  const Revision backup = s.etcd().keys().revision();
  const GatePtr notes = s.hold(requests(Request::kNoteDrops));
  drop_it_while_full(s, {});
  notes->drop();
  restore_etcd(s, backup);
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("state 2", "history"));
}

TEST(ForgottenDrop, AStubHidesNothingFromAReaderWithAnOlderManifest) {
  Scenario s;
  leave_a_needless_extent(s);
  const auto frozen = s.freeze_copies_of_the_manifest();
  const GatePtr notes = s.hold(requests(Request::kNoteDrops));
  drop_it_while_full(s, {});
  ASSERT_TRUE(s.until_held(notes));
  EXPECT_THAT((*s.open("c")).blocks(), ElementsAre("state 2", "history"));
}

TEST(ForgottenDrop, LeavesNoStubOnceTheNodesHaveRoomAgain) {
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

// The nodes with the stubs cannot end their surveys, so they neither repeat the drop nor list.
class WithheldStubs : public testing::Test {
 protected:
  void restore(Limits limits) {
    s.emplace(Shape{.racks = 14, .nodes_per_rack = 4, .limits = limits});
    leave_a_needless_extent(*s);
    const std::vector<Node*> with_stubs = holders_of(*s, s->manifest(kName)->extents(1));
    roll_away_from(with_stubs);
    const Revision backup = s->etcd().keys().revision();
    const GatePtr notes = s->hold(requests(Request::kNoteDrops));
    drop_it_while_full(*s, {});
    notes->drop();
    no_survey = s->hold(from(hosts_of(with_stubs)) & requests(Request::kOkToStop));
    restore_etcd(*s, backup);
    ASSERT_EQ(s->manifest(kName)->extents_size(), 4);
    began = s->world().now();
  }

  void roll_away_from(const std::vector<Node*>& nodes) {
    const uint64_t next = s->position() + 1;
    Request request = prepare_successor(*s, nodes);
    request.mutable_prepare()->set_position(next);
    ASSERT_EQ(ask(s->client("a"), s->nodes()[0], request).status(), wire::Reply::OK);
    restart_without_witness(*s->holders()[0]);
    ASSERT_TRUE(s->until_rolled_to(next));
    s->wait(30s);
    for (Node* node : s->holders()) ASSERT_EQ(std::ranges::count(nodes, node), 0);
  }

  template <typename T>
  void expect_a_verdict(const Future<T>& call) {
    ASSERT_EQ(call.outcome(), "lost_for_now");
    EXPECT_TRUE(call.wait().is(ErrorCode::kLostForNow));
    EXPECT_THAT(call.wait().error().message, testing::HasSubstr("etcd was restored"));
    EXPECT_LT(s->world().now() - began, 15s);
  }

  void let_the_surveys_end() {
    no_survey.reset();
    s->wait(10s);
  }

  std::optional<Scenario> s;
  GatePtr no_survey;
  Duration began{};
};

TEST_F(WithheldStubs, LeaveASessionLostForNowInPlaceOfATimeout) {
  restore({});
  expect_a_verdict(s->resume("c"));
  let_the_surveys_end();
  EXPECT_THAT((*s->resume("c")).blocks(), ElementsAre("state 2", "history"));
}

TEST_F(WithheldStubs, DoNotEndAHandleThatIsStillListing) {
  restore({.records_listed_at_once = 0});
  ScriptedSession c = *s->resume("c");
  const Future<Ok> listed(s->world());
  c.handle().await_listing(kScriptTimeout, listed.callback());
  expect_a_verdict(c.append("refused"));
  expect_a_verdict(listed);
  let_the_surveys_end();
  EXPECT_TRUE(c.append("more").ok());
  EXPECT_THAT(c.blocks(), ElementsAre("state 2", "history", "more"));
}

TEST_F(WithheldStubs, ControlThatAreWaitedForIfTheSurveysEndSoon) {
  restore({});
  const Future<ScriptedSession> resumed = s->resume("c");
  s->wait(1s);
  ASSERT_FALSE(resumed.is_ready());
  no_survey.reset();
  EXPECT_THAT((*resumed).blocks(), ElementsAre("state 2", "history"));
}

TEST(ForgottenDrop, ControlWithRoom) {
  EXPECT_THAT(blocks_after_a_forgotten_drop(false), ElementsAre("state 2", "history"));
}

// Some nodes have not been told to trust a restored etcd. They hold slots of a later session, whose
// owner dies between a roll and its seal, and they are the first to answer the resume.
class RollBesideAnAlarm : public testing::Test {
 protected:
  ScriptedSession create_beside(size_t alarms) {
    s.wait(5s);
    for (Node& node : s.nodes()) node.crash();
    s.etcd().restore_backup(s.etcd().keys().revision());
    s.etcd().renew_id();
    size_t left = s.nodes().size();
    for (Node& node : s.nodes()) {
      node.settings().trust_catalog = left-- > alarms;
      if (!node.settings().trust_catalog) alarmed.push_back(&node.host());
      node.start();
    }
    s.wait(10s);
    ScriptedSession a = s.create("a");
    EXPECT_EQ(s.holders().size(), s.nodes().size());
    return a;
  }

  void die_before_the_seal(ScriptedSession a) {
    seals = s.hold(requests(Request::kSeal));
    EXPECT_TRUE(a.append("a0").ok() && a.append("a1").ok() && s.until_held(seals));
    EXPECT_TRUE(a.append("a2").ok());
    s.client("a").crash();
  }

  Future<ScriptedSession> resume_beside(size_t alarms) {
    die_before_the_seal(create_beside(alarms));
    const GatePtr others =
        s.hold(replies(Request::kPromise) & to(s.client("b").host()) & ~from(alarmed));
    Future<ScriptedSession> resumed = s.resume("b");
    s.wait(20ms);
    return resumed;
  }

  Scenario s{{.racks = 14, .limits = {.extent_records = 2}}};
  std::vector<Host*> alarmed;
  GatePtr seals;
};

TEST_F(RollBesideAnAlarm, IsFollowedIfOneNodeHasIt) {
  const Future<ScriptedSession> resumed = resume_beside(1);
  ASSERT_EQ(resumed.outcome(), "ok");
  EXPECT_THAT((*resumed).blocks(), ElementsAre("a0", "a1", "a2"));
}

TEST_F(RollBesideAnAlarm, IsFollowedIfABareMajorityIsWithoutIt) {
  EXPECT_EQ(resume_beside(6).outcome(), "ok");
}

TEST_F(RollBesideAnAlarm, IsFollowedIfHalfOfTheNodesHaveIt) {
  EXPECT_EQ(resume_beside(7).outcome(), "ok");
}

TEST_F(RollBesideAnAlarm, IsFollowedAndSealedIfAllButOneHaveIt) {
  const Future<ScriptedSession> resumed = resume_beside(13);
  ASSERT_EQ(resumed.outcome(), "ok");
  EXPECT_THAT((*resumed).blocks(), ElementsAre("a0", "a1", "a2"));
  seals.reset();
  EXPECT_TRUE(s.until_rolled_to(1));
}

TEST_F(RollBesideAnAlarm, IsFollowedOnceTheyHaveBeenToldToTrustEtcd) {
  die_before_the_seal(create_beside(7));
  for (Node& node : s.nodes()) {
    if (node.settings().trust_catalog) continue;
    node.crash();
    node.settings().trust_catalog = true;
    node.start();
  }
  s.wait(10s);
  const Future<ScriptedSession> resumed = s.resume("b");
  ASSERT_EQ(resumed.outcome(), "ok");
  EXPECT_THAT((*resumed).blocks(), ElementsAre("a0", "a1", "a2"));
}

TEST_F(RollBesideAnAlarm, NorIsADeletionTakenForALoss) {
  create_beside(7).close();
  GatePtr removals = s.hold(requests(Request::kRemove) & from(s.client("d").host()));
  const Future<Ok> removed = ScriptedSession::remove(s.client("d"), kName);
  ASSERT_TRUE(s.until_held(removals));
  EXPECT_EQ(s.resume("b").outcome(), "not_found");
}

TEST_F(RollBesideAnAlarm, IsNotFollowedAfterASecondRestore) {
  die_before_the_seal(create_beside(7));
  restore_etcd(s, s.etcd().keys().revision());
  EXPECT_EQ(s.resume("b").outcome(), "lost");
}

// The operator has used the same token again, so etcd keeps its id.
TEST_F(RollBesideAnAlarm, NorIntoASuccessorThatAnEtcdWithTheSameIdHasForgotten) {
  ScriptedSession a = create_beside(7);
  const Revision backup = s.etcd().keys().revision();
  ASSERT_TRUE(s.manifest(kName)->successors().empty());
  die_before_the_seal(a);
  for (Node& node : s.nodes()) node.crash();
  s.etcd().restore_backup(backup);
  for (Node& node : s.nodes()) {
    node.settings().trust_catalog = true;
    node.start();
  }
  s.wait(10s);
  EXPECT_EQ(s.resume("b").outcome(), "lost");
}

// Six slots missed the roll. With the two that are down they would be a majority, so the resume
// waits for those, but not for ever.
TEST(ForgottenRoll, IsNotFollowedIfOnlyAMinorityMissedIt) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  const Revision backup = s.etcd().keys().revision();
  const std::vector<Node*> first = s.holders();
  const GatePtr missed = s.hold(closed_marks() & to(hosts_of(first, 0, 6)));
  ASSERT_TRUE(a.append("a1").ok() && a.append("a2").ok() && s.until_rolled_to(1));
  s.client("a").crash();
  for (Node& node : s.nodes()) node.crash();
  missed->drop();
  s.etcd().restore_backup(backup);
  s.etcd().renew_id();
  for (Node& node : s.nodes()) {
    node.settings().trust_catalog = true;
    node.start();
  }
  s.wait(10s);
  first[12]->power_off();
  first[13]->power_off();
  const Future<ScriptedSession> resumed = s.resume("b");
  ASSERT_EQ(resumed.outcome(), "lost_for_now");
  EXPECT_THAT(resumed.wait().error().message, testing::HasSubstr("snapshot"));
}

// The owner had sent its closed mark to only some slots, and two of the others are down.
Error error_after_a_roll_that_reached(size_t slots, Scenario& s) {
  ScriptedSession a = s.create("a");
  EXPECT_TRUE(a.append("a0").ok());
  const Revision backup = s.etcd().keys().revision();
  const std::vector<Node*> first = s.holders();
  const GatePtr missed = s.hold(closed_marks() & to(hosts_of(first, slots, 14 - slots)));
  const auto appends = {a.append("a1"), a.append("a2")};
  EXPECT_TRUE(s.until_held(missed));
  s.wait(5ms);
  s.client("a").crash();
  for (Node& node : s.nodes()) node.crash();
  missed->drop();
  s.etcd().restore_backup(backup);
  s.etcd().renew_id();
  for (Node& node : s.nodes()) {
    node.settings().trust_catalog = true;
    if (&node != first[12] && &node != first[13]) node.start();
  }
  s.wait(10s);
  const auto resumed = s.resume("b").wait();
  for (const int slot : {12, 13}) first[slot]->start();
  s.wait(10s);
  return resumed ? Error() : resumed.error();
}

TEST(ForgottenRoll, ThatMayNotHaveBeenChosenLeavesTheSessionLostOnlyForNow) {
  Scenario s(with_extents_of(2));
  const Error error = error_after_a_roll_that_reached(6, s);
  EXPECT_EQ(error.code, ErrorCode::kLostForNow);
  EXPECT_EQ(s.resume("c").outcome(), "ok");
}

TEST(ForgottenRoll, ControlThatNoMajorityCanHaveMissed) {
  Scenario s(with_extents_of(2));
  const Error error = error_after_a_roll_that_reached(7, s);
  EXPECT_EQ(error.code, ErrorCode::kLost);
  EXPECT_EQ(s.resume("c").outcome(), "lost");
}

}  // namespace
}  // namespace shardkeep::sim
