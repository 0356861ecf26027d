// Recovering a session whose end is lost.
#include "core/paxos/roll.h"
#include "core/repair/steward/steward.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

Future<Recovery> recover(Scenario& s) {
  Future<Recovery> later(s.world());
  s.client("operator").recover(kName, {}, kScriptTimeout, later.callback());
  return later;
}

void send(Scenario& s, Node& node, const Request& request) {
  ask(s.client("by-hand"), node, request);
}

// Every node goes back to the memory that it had before `meanwhile`.
void roll_back_around(Scenario& s, const std::function<void()>& meanwhile) {
  std::vector<Memory> copies;
  for (Node& node : s.nodes()) copies.push_back(node.copy_memory());
  meanwhile();
  for (size_t i = 0; i < copies.size(); ++i) {
    s.nodes()[i].crash();
    s.nodes()[i].set_memory(copies[i]);
    s.nodes()[i].start();
  }
  s.wait(5s);
}

TEST(Recover, LeavesASessionThatIsNotLostAndItsOwnerAlone) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  EXPECT_FALSE((*recover(s)).was_lost);
  EXPECT_TRUE(a.append("a1").ok());
  EXPECT_EQ(s.position(), 0);
}

TEST(Recover, KeepsTheLatestStateThatAnyNodeRemembers) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  GatePtr unaware = s.hold(requests(Request::kAccept) & to(s.slots(0, 6)));
  ASSERT_TRUE(a.append("a1").ok());
  unaware->drop();
  unaware.reset();
  for (Node& node : s.nodes()) restart_without_witness(node);
  ASSERT_EQ(s.resume("b").outcome(), "lost");

  EXPECT_EQ((*recover(s)).blocks, 2);
  ScriptedSession b = *s.resume("b");
  EXPECT_TRUE(b.append("b2").ok());
  EXPECT_THAT(b.blocks(), ElementsAre("a0", "a1", "b2"));
  EXPECT_FALSE((*recover(s)).was_lost);
}

TEST(Recover, TakesAMissingWriteFromAClientThatRemembersItsClosedHandlesLog) {
  for (const bool looks_up_a_stale_manifest : {false, true}) {
    Scenario s;
    ScriptedSession a = s.create("a");
    ASSERT_TRUE(a.append("kept").ok());
    roll_back_around(s, [&] {
      ASSERT_TRUE(a.write(0, "missing").ok());
      s.wait(100ms);  // Or the release of the first version would arrive after the rollback.
    });
    a.close();
    std::vector<Pending> frozen;
    if (looks_up_a_stale_manifest) frozen = s.freeze_copies_of_the_manifest();
    ASSERT_TRUE((*recover(s)).was_lost);
    const Future<ScriptedSession> again = s.resume("a");
    ASSERT_EQ(again.outcome(), "ok");
    EXPECT_THAT((*again).blocks(), ElementsAre("kept"));
  }
}

// The open extent ends as the closed handle's did, so only the manifests show the difference.
TEST(Recover, TakesAMissingWriteFromSuchAClientHoweverTheLogHasGoneOn) {
  Scenario s(with_extents_of(3));
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("kept").ok());
  roll_back_around(s, [&] {
    ASSERT_TRUE(a.write(0, "missing").ok());
    s.wait(100ms);
  });
  const wire::Run seen = a.handle().log().mark().last_run();
  a.close();
  ASSERT_TRUE((*recover(s)).was_lost);
  ScriptedSession b = *s.resume("b");
  for (int i = 0; i < 5; ++i) {
    ASSERT_TRUE(b.append("later").ok());
    s.wait(1s);
  }
  ASSERT_EQ(b.handle().log().mark().last_run().DebugString(), seen.DebugString());
  EXPECT_EQ((*s.resume("a")).blocks().front(), "kept");
}

TEST(Recover, FollowsARollThatEtcdHasNotHeardOf) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  GatePtr unsealed = s.hold(requests(Request::kSeal));
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok());
  s.wait(100ms);
  ASSERT_TRUE(a.append("a2").ok());
  a.client().crash();
  for (Node& node : s.nodes()) restart_without_witness(node);
  unsealed->drop();
  unsealed.reset();
  ASSERT_EQ(s.position(), 0);

  EXPECT_TRUE((*recover(s)).was_lost);
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0", "a1", "a2"));
}

TEST(Recover, FencesAnOwnerThatWentOnInASuccessorWhichNoNodeRemembers) {
  Scenario s({.nodes_per_rack = 2});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  const std::vector<Node*> first = s.holders();
  GatePtr unsealed = s.hold(requests(Request::kSeal) & ~from(s.client("operator").host()));
  // The steward rolls to a successor that it finds reserved. This one is on other nodes.
  const Pending call = s.client("by-hand").process().call(
      first[0]->host().address, prepare_successor(s, first), {}, [](auto&) {});
  ASSERT_TRUE(s.until_held(unsealed));
  ASSERT_TRUE(a.append("a1").ok());
  power_cycle(first);
  s.wait(5s);

  GatePtr unaware = s.hold(requests(Request::kManifestChanged));
  ASSERT_TRUE((*recover(s)).was_lost);
  ASSERT_TRUE(s.resume("b").ok());
  EXPECT_EQ(a.append("a2").outcome(), "fenced");
}

TEST(Recover, FencesAnOwnerThatWentOnInASuccessorWhichWasReservedAfterTheRecoveryBegan) {
  Scenario s({.nodes_per_rack = 2});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  const wire::Mark before_the_roll = a.handle().log().mark();
  const std::vector<Node*> first = s.holders();
  Host& operators = s.client("operator").host();
  GatePtr looking = s.hold(requests(Request::kPeek) & from(operators));
  const Future<Recovery> recovery = recover(s);
  ASSERT_TRUE(s.until_held(looking));

  // Two successors are reserved. The steward rolls to the first, unheard by slot 0.
  Host& by_hand = s.client("by-hand").host();
  GatePtr unsealed = s.hold(requests(Request::kSeal) & ~from(operators));
  GatePtr unheard = s.hold(requests(Request::kAccept) & to(s.slots(0, 1)) & ~from(by_hand));
  GatePtr unasked = s.hold(requests(Request::kPromise) & to(s.slots(0, 1)));
  for (const int known : {0, 1}) send(s, *first[0], prepare_successor(s, first, known));
  ASSERT_TRUE(s.until_held(unsealed));
  ASSERT_TRUE(a.append("a1").ok());

  // That slot has a closed mark that names the second, and only it keeps its memory.
  const wire::Manifest manifest = *s.manifest(kName);
  Request accept;
  wire::SlotRef& slot = *accept.mutable_accept()->mutable_slot();
  slot.set_extent(open_extent(manifest).id());
  slot.set_incarnation(open_extent(manifest).slots(0).holder().incarnation());
  wire::Mark& mark = *accept.mutable_accept()->mutable_mark() = before_the_roll;
  mark.set_closed(true);
  *mark.mutable_successor()->mutable_extent() = manifest.successors(1);
  send(s, *first[0], accept);
  power_cycle({first.begin() + 1, first.end()});
  s.wait(1s);

  GatePtr unaware = s.hold(requests(Request::kManifestChanged));
  looking.reset();
  ASSERT_TRUE((*recovery).was_lost);
  ASSERT_TRUE(s.resume("b").ok());
  EXPECT_EQ(a.append("a2").outcome(), "fenced");
}

TEST(Recover, DoesNotGoOnInASuccessorThatTheOwnerEnteredAfterTheRecoveryBegan) {
  Scenario s({.nodes_per_rack = 2});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  const std::vector<Node*> first = s.holders();
  Host& operators = s.client("operator").host();
  GatePtr looking = s.hold(requests(Request::kPeek) & from(operators));
  const Future<Recovery> recovery = recover(s);
  ASSERT_TRUE(s.until_held(looking));

  GatePtr unsealed = s.hold(requests(Request::kSeal) & ~from(operators));
  const Pending call = s.client("by-hand").process().call(
      first[0]->host().address, prepare_successor(s, first), {}, [](auto&) {});
  ASSERT_TRUE(s.until_held(unsealed));
  ASSERT_TRUE(a.append("a1").ok());
  power_cycle(first);
  s.wait(1s);

  GatePtr unaware = s.hold(requests(Request::kManifestChanged));
  looking.reset();
  ASSERT_TRUE((*recovery).was_lost);
  EXPECT_EQ(a.append("a2").outcome(), "fenced");
  // No node remembers a0, and what came after a missing write is not kept either.
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre());
}

// Reserves all the successors that a manifest can have, and the owner goes on in the last of them.
// Then the nodes of the first extent forget everything, and etcd has not heard of the roll.
void lose_the_way_to_the_last_successor(Scenario& s, ScriptedSession& owner) {
  const std::vector<Node*> first = s.holders();
  const wire::Manifest before = *s.manifest(kName);
  Request request = prepare_successor(s, first, kMaxSuccessors);
  for (int i = 0; i < kMaxSuccessors; ++i) send(s, *first[0], request);
  const wire::Manifest manifest = *s.manifest(kName);
  ASSERT_EQ(manifest.successors_size(), kMaxSuccessors);

  wire::Mark& mark = *request.mutable_accept()->mutable_mark() = owner.handle().log().mark();
  mark.set_ballot(mark.ballot() + 1);
  mark.set_closed(true);
  *mark.mutable_successor()->mutable_extent() = *manifest.successors().rbegin();
  for (Node& node : s.nodes()) {
    wire::Contact& contact = *mark.mutable_successor()->add_contacts();
    contact.set_node(raw(node.id()));
    contact.set_address(node.host().address);
  }
  wire::SlotRef& slot = *request.mutable_accept()->mutable_slot();
  slot.set_extent(open_extent(before).id());
  for (size_t i = 0; i < first.size(); ++i) {
    slot.set_slot(i);
    slot.set_incarnation(open_extent(before).slots(i).holder().incarnation());
    send(s, *first[i], request);
  }
  ASSERT_TRUE(owner.append("in the successor").ok());
  ASSERT_EQ(open_extent(owner.handle().log().manifest()).id(), mark.successor().extent().id());
  power_cycle(first);
  s.wait(5s);
}

TEST(Recover, FencesAnOwnerInTheLastSuccessorThatAManifestHasRoomFor) {
  Scenario s({.nodes_per_rack = 2});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  GatePtr unsealed = s.hold(requests(Request::kSeal) & ~from(s.client("operator").host()));
  ASSERT_NO_FATAL_FAILURE(lose_the_way_to_the_last_successor(s, a));

  GatePtr unaware = s.hold(requests(Request::kManifestChanged));
  ASSERT_TRUE((*recover(s)).was_lost);
  EXPECT_EQ(a.append("a2").outcome(), "fenced");
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre());
}

TEST(Recover, SucceedsOnceHoweverManyRecoveriesWereCutShortOrRunAtOnce) {
  Scenario s({.nodes_per_rack = 2});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  GatePtr unsealed = s.hold(requests(Request::kSeal) & ~from(s.client("operator").host()));
  ASSERT_NO_FATAL_FAILURE(lose_the_way_to_the_last_successor(s, a));
  for (int i = 0; i < 2 * kMaxSuccessors; ++i) {
    GatePtr cut_short = s.hold(requests(Request::kPrepare) & from(s.client("operator").host()));
    EXPECT_EQ(recover(s).outcome(), "in_doubt");
    cut_short->drop();
  }

  std::vector<Future<Recovery>> recoveries;
  for (int i = 0; i < 2 * kMaxSuccessors; ++i) recoveries.push_back(recover(s));
  for (const Future<Recovery>& recovery : recoveries) EXPECT_EQ(recovery.outcome(), "ok");
  EXPECT_EQ(s.manifest(kName)->recoveries(), 1);
  EXPECT_EQ(a.append("a2").outcome(), "fenced");
  ScriptedSession b = *s.resume("b");
  EXPECT_TRUE(b.append("b0").ok());
  EXPECT_THAT(b.blocks(), ElementsAre("b0"));
}

// Two attempts at a roll name the same successor, and etcd hears of neither.
class TwoClosedMarks : public testing::Test {
 protected:
  // The steward's attempt follows `between`, and succeeds. Only slot 0 has the earlier one.
  void roll_after(const std::function<void()>& between) {
    ASSERT_TRUE(a.append("a0").ok());
    s.wait(100ms);
    wire::Mark early = a.handle().log().mark();
    first_ = s.holders();
    for (Node* node : first_) memories_.push_back(node->copy_memory());
    Host& by_hand = s.client("by-hand").host();
    unheard_ = s.hold(requests(Request::kAccept) & to(s.slots(0, 1)) & ~from(by_hand));
    unasked_ = s.hold(requests(Request::kPromise) & to(s.slots(0, 1)));
    between();
    send(s, *first_[0], prepare_successor(s, first_));
    ASSERT_TRUE(s.until_held(unsealed_));
    ASSERT_TRUE(a.read(0).ok());
    ASSERT_EQ(open_extent(a.handle().log().manifest()).position(), 1);

    const wire::Manifest manifest = *s.manifest(kName);
    early.set_closed(true);
    *early.mutable_successor()->mutable_extent() = manifest.successors(0);
    Request accept;
    *accept.mutable_accept()->mutable_slot() = slot_ref(open_extent(manifest), 0);
    *accept.mutable_accept()->mutable_mark() = early;
    send(s, *first_[0], accept);
  }

  // The other slots lose their votes, and have again what they had before either attempt.
  void lose_the_later_mark() {
    for (size_t slot = 1; slot < first_.size(); ++slot) {
      first_[slot]->crash();
      first_[slot]->set_memory(memories_[slot]);
      first_[slot]->start();
    }
    s.wait(1s);
    unaware_ = s.hold(requests(Request::kManifestChanged));
  }

  void let_the_roll_be_sealed() { unsealed_.reset(); }

  std::vector<std::string> salvaged_blocks() {
    return (*ScriptedSession::open(s.client("salvager"), kName, {.salvage = true})).blocks();
  }

  Scenario s{{.nodes_per_rack = 2}};
  ScriptedSession a = s.create("a");

 private:
  std::vector<Node*> first_;
  std::vector<Memory> memories_;
  GatePtr unsealed_ = s.hold(requests(Request::kSeal) & ~from(s.client("operator").host()));
  GatePtr unheard_;
  GatePtr unasked_;
  GatePtr unaware_;
};

TEST_F(TwoClosedMarks, NothingIsKeptThatFollowsAMissingOverwrite) {
  ASSERT_NO_FATAL_FAILURE(roll_after([&] { ASSERT_TRUE(a.write(0, "missing").ok()); }));
  ASSERT_TRUE(a.append("a1").ok());
  ScriptedSession reader = *s.open("r");
  ASSERT_THAT(reader.blocks(), ElementsAre("missing", "a1"));
  lose_the_later_mark();

  EXPECT_THAT(salvaged_blocks(), ElementsAre("a0"));
  ASSERT_TRUE((*recover(s)).was_lost);
  EXPECT_EQ(a.append("a2").outcome(), "fenced");
  EXPECT_EQ(reader.read(1).outcome(), "fenced");
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0"));
}

TEST_F(TwoClosedMarks, AFirstWriteToTheSuccessorDuringTheRecoveryIsNotKeptAfterAMissingOne) {
  ASSERT_NO_FATAL_FAILURE(roll_after([&] { ASSERT_TRUE(a.append("missing").ok()); }));
  lose_the_later_mark();
  GatePtr fencing = s.hold(requests(Request::kEnd) & from(s.client("operator").host()));
  const Future<Recovery> recovery = recover(s);
  ASSERT_TRUE(s.until_held(fencing));
  ASSERT_TRUE(a.append("a2").ok());
  fencing.reset();

  ASSERT_TRUE((*recovery).was_lost);
  EXPECT_EQ(a.append("a3").outcome(), "fenced");
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0"));
}

TEST_F(TwoClosedMarks, ASealThatOvertakesTheRecoveryKeepsTheSessionsLength) {
  ASSERT_NO_FATAL_FAILURE(roll_after([&] { ASSERT_TRUE(a.append("a1").ok()); }));
  lose_the_later_mark();
  GatePtr publishing = s.hold(requests(Request::kPrepare) & from(s.client("operator").host()));
  const Future<Recovery> recovery = recover(s);
  ASSERT_TRUE(s.until_held(publishing));
  let_the_roll_be_sealed();
  ASSERT_TRUE(s.until_rolled_to(1));
  publishing.reset();

  EXPECT_FALSE((*recovery).writes_may_be_missing);
  EXPECT_EQ((*recovery).blocks, 2);
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0", "<lost>"));
}

TEST_F(TwoClosedMarks, TheSuccessorIsKeptAndItsOwnerFencedIfNothingWasWrittenBetweenThem) {
  ASSERT_NO_FATAL_FAILURE(roll_after([] {}));
  ASSERT_TRUE(a.append("a1").ok());
  lose_the_later_mark();

  EXPECT_THAT(salvaged_blocks(), ElementsAre("a0", "a1"));
  ASSERT_TRUE((*recover(s)).was_lost);
  EXPECT_EQ(a.append("a2").outcome(), "fenced");
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0", "a1"));
}

// The nodes miss every release, so they keep the bytes of all versions.
class SupersededByTheOpenExtent : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.append("v1").ok() && a.append("keep").ok() && s.until_rolled_to(1));
    ASSERT_TRUE(a.write(0, "v2").ok() && a.write(0, "v3").ok() && s.until_rolled_to(2));
    ASSERT_TRUE(a.append("x").ok() && a.append("y").ok() && s.until_rolled_to(3));
    s.wait(100ms);
  }

  Scenario s{with_extents_of(2)};
  ScriptedSession a = s.create("a");
  GatePtr unreleased = s.hold(requests(Request::kRelease));
};

TEST_F(SupersededByTheOpenExtent, ABlockHasNoOlderBytesThanTheRecoveredLogSays) {
  roll_back_around(s, [&] {
    ASSERT_TRUE(a.write(0, "v4").ok());
    s.wait(1s);
    a.client().crash();
  });
  ScriptedSession salvaged = *ScriptedSession::open(s.client("r"), kName, {.salvage = true});
  EXPECT_THAT(salvaged.blocks(), ElementsAre("v3", "keep", "x", "y"));
  ASSERT_TRUE((*recover(s)).was_lost);
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("v3", "keep", "x", "y"));
}

TEST_F(SupersededByTheOpenExtent, AnExtentIsDroppedAfterTheNextRoll) {
  ASSERT_TRUE(a.write(0, "v4").ok() && a.append("z").ok() && s.until_rolled_to(4));
  s.wait(1s);
  EXPECT_EQ(s.manifest(kName)->extents(1).position(), 2);
}

TEST(Recover, LeavesASalvagedHandleSayingWhichBlocksAreLost) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok() && s.until_rolled_to(1));
  for (Node& node : s.nodes()) node.power_off();
  for (Node& node : s.nodes()) node.power_on();
  s.wait(5s);
  ScriptedSession salvaged = *ScriptedSession::open(s.client("r"), kName, {.salvage = true});
  ASSERT_TRUE((*recover(s)).was_lost);
  EXPECT_EQ(salvaged.read(0).outcome(), "lost");
}

TEST(Recover, EndsEveryHandleThatMayHaveSeenAMissingWrite) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  ScriptedSession reader = *s.open("r");
  roll_back_around(s, [&] {
    ASSERT_TRUE(a.append("a1").ok());
    ASSERT_THAT(reader.blocks(), ElementsAre("a0", "a1"));
  });
  GatePtr unaware = s.hold(from(a.host()));
  EXPECT_EQ((*recover(s)).blocks, 1);
  unaware.reset();

  EXPECT_EQ(a.append("a2").outcome(), "fenced");
  EXPECT_EQ(reader.read(0).outcome(), "fenced");
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0"));
}

// Their logs go on in the recovered one, so R25 would not stop them.
TEST(Recover, EndsHandlesThatHaveSeenNoMissingWriteToo) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  ScriptedSession reader = *s.open("r");
  for (Node& node : s.nodes()) restart_without_witness(node);
  ASSERT_EQ((*recover(s)).blocks, 1);

  EXPECT_EQ(a.append("a1").outcome(), "fenced");
  EXPECT_EQ(reader.read(0).outcome(), "fenced");
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0"));
}

TEST(Recover, WaitsUntilSilentNodesAreForgottenAndLostBlocksCanThenBeOverwritten) {
  Scenario s({.racks = 24});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  a.client().crash();
  const std::vector<Node*> holders = s.holders();
  for (size_t slot = 0; slot < 8; ++slot) holders[slot]->power_off();
  s.wait(10s);
  EXPECT_EQ(recover(s).outcome(), "lost_for_now");
  EXPECT_EQ(s.position(), 0);

  ASSERT_TRUE(forget_all_that_are_down(s));
  EXPECT_TRUE((*recover(s)).was_lost);
  ScriptedSession b = *s.resume("b");
  EXPECT_THAT(b.blocks(), ElementsAre("<lost>"));
  EXPECT_TRUE(b.write(0, "again").ok());
  EXPECT_THAT(b.blocks(), ElementsAre("again"));
}

TEST(Recover, EndsOldHandlesEvenIfTheForgottenNodesReturnWithTheirMemory) {
  Scenario s({.racks = 24});
  ScriptedSession a = s.create("a");
  // The second block keeps the extent in the manifest.
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok());
  ScriptedSession reader = *s.open("r");
  const std::vector<Node*> holders = s.holders();
  for (size_t slot = 0; slot < 8; ++slot) holders[slot]->crash();
  ASSERT_TRUE(forget_all_that_are_down(s));
  ASSERT_TRUE((*recover(s)).was_lost);
  ASSERT_TRUE((*s.resume("b")).write(0, "b0").ok());

  for (size_t slot = 0; slot < 8; ++slot) holders[slot]->start();
  s.wait(1min);
  EXPECT_EQ(reader.read(0).outcome(), "fenced");
  EXPECT_FALSE(a.append("a2").ok());
  EXPECT_EQ(a.read(0).outcome(), "fenced");
  const wire::Extent lost = s.manifest(kName)->extents(0);
  for (int slot = 0; slot < 8; ++slot) {
    Request peek;
    *peek.mutable_peek()->mutable_slot() = slot_ref(lost, slot);
    EXPECT_NE(ask(s.client("r"), *holders[slot], peek).status(), wire::Reply::OK);
  }
}

TEST(Recover, IsNotUndoneInSilenceByARollbackOfEtcd) {
  Scenario s({.racks = 24});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  a.close();
  const Revision backup = s.etcd().commit({}).revision;
  const std::vector<Node*> holders = s.holders();
  for (size_t slot = 0; slot < 8; ++slot) holders[slot]->crash();
  ASSERT_TRUE(forget_all_that_are_down(s));
  ASSERT_TRUE((*recover(s)).was_lost);
  for (size_t slot = 0; slot < 8; ++slot) holders[slot]->start();
  s.wait(5s);
  ASSERT_TRUE((*s.resume("b")).append("b1").ok());
  s.client("b").crash();
  s.wait(5s);

  const uint32_t forgotten_count = s.manifest(kName)->recoveries();
  go_through_a_rollback(s, backup);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("<lost>", "b1"));
  EXPECT_GT(s.manifest(kName)->recoveries(), forgotten_count);
}

// The owner truncates a sealed extent away, and no node remembers that. What the owner has sent
// because of it arrives after the recovery.
TEST(Recover, IsNotUndoneByADropOrAReleaseThatWasDecidedBeforeIt) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok() && s.until_rolled_to(1));
  s.wait(100ms);
  GatePtr late = s.hold(requests(Request::kDrop) | requests(Request::kRelease));
  roll_back_around(s, [&] {
    ASSERT_TRUE(a.truncate(0).ok());
    s.wait(100ms);
  });
  ASSERT_EQ((*recover(s)).blocks, 2);
  s.wait(1s);
  ASSERT_FALSE(late->held().empty());
  late.reset();
  s.wait(10s);
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0", "a1"));
}

TEST(Recover, LetsNoLateReleaseFreeABlockThatWasReadAfterIt) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok() && s.until_rolled_to(1));
  s.wait(100ms);
  GatePtr late = s.hold(requests(Request::kRelease) & from(a.host()));
  roll_back_around(s, [&] {
    ASSERT_TRUE(a.write(0, "missing").ok());
    s.wait(100ms);
  });
  const GatePtr no_hints = s.hold(requests(Request::kManifestChanged));
  ASSERT_TRUE((*recover(s)).was_lost);
  ScriptedSession b = *s.resume("b");
  ASSERT_THAT(b.blocks(), ElementsAre("a0", "a1"));
  ASSERT_FALSE(late->held().empty());
  late.reset();
  s.wait(1s);
  EXPECT_THAT(b.blocks(), ElementsAre("a0", "a1"));
}

TEST(Recover, WaitsAMomentForARackThatIsStillComingBack) {
  Scenario s({.racks = 9});
  ASSERT_TRUE(s.create("a").append("a0").ok());
  for (Node& node : s.nodes()) node.power_off();
  for (size_t i = 1; i < s.nodes().size(); ++i) s.nodes()[i].power_on();
  s.wait(10s);
  const Future<Recovery> recovered = recover(s);
  s.wait(1s);
  s.nodes()[0].power_on();
  EXPECT_EQ(recovered.outcome(), "ok");
}

TEST(Recover, GoesAheadIfOnlyALateSealCouldBringTheSessionBack) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  const std::vector<Node*> holders = s.holders();
  const GatePtr no_roll = s.hold(closed_marks() & from(hosts_of(holders)));
  ASSERT_TRUE(ask(s.client("a"), *holders[13], prepare_successor(s, {})).has_view());
  for (int slot = 0; slot < 8; ++slot) restart_without_witness(*holders[slot]);
  s.wait(1min);
  const Result<ScriptedSession> resumed = s.resume("b").wait();
  ASSERT_TRUE(resumed.is(ErrorCode::kLostForNow));
  EXPECT_TRUE((*recover(s)).was_lost);
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("a0"));
}

}  // namespace
}  // namespace shardkeep::sim
