// What repair or a reader has seen may have stopped being true by the time that it acts.
#include "tests/core/repair/rig.h"
#include "tests/rig/arena.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

using testing::ElementsAre;
using wire::Request;

// A drained holder's slot has been copied. The pass that is to retire it has listed both nodes, and
// waits for another holder's listing.
class DelayedRetirement : public RepairTest {
 protected:
  void SetUp() override {
    start();
    leave("s", 0, 1);
    run_for(1min);
    old = holders("s");
    Node& stewarding = steward("s");
    std::erase(old, &stewarding);
    GatePtr copied = cluster().network().hold(replies(Request::kRebuild));
    steer([&](wire::Steer& s) { s.set_drain(old[0]->name()); });
    ASSERT_TRUE(within(10s, [&] { return !copied->held().empty(); }));
    const wire::Extent extent = manifest("s").extents(0);
    const auto moving = std::ranges::find_if(extent.slots(), &wire::Slot::has_incoming);
    incoming = cluster().find_node(NodeId{moving->incoming().node()});
    ASSERT_NE(incoming, &steward("s"));
    slow = cluster().network().hold(replies(Request::kList) & from(old[1]->host()));
    steer([](wire::Steer& s) { s.set_eager(true); });  // The steward begins another pass.
    ASSERT_TRUE(within(10s, [&] { return !slow->held().empty(); }));
    run_for(100ms);
  }

  void go_on_after_a_while() {
    run_for(500ms);
    slow.reset();
  }

  wire::Reply verify(Node& node) {
    Request request;
    request.mutable_list()->set_verify(true);
    const wire::Extent extent = manifest("s").extents(0);
    const auto moving = std::ranges::find_if(extent.slots(), &wire::Slot::has_incoming);
    request.mutable_list()->mutable_slot()->set_extent(extent.id());
    request.mutable_list()->mutable_slot()->set_slot(moving - extent.slots().begin());
    return ask(node, request);
  }

  int fewest_copies_for(Duration span) {
    int fewest = kBulkCopies;
    for (; span > 0s; span -= 1ms, run_for(1ms)) fewest = std::min(fewest, copies("s")[0]);
    return fewest;
  }

  std::vector<Node*> old;
  Node* incoming = nullptr;
  GatePtr slow;
};

TEST_F(DelayedRetirement, KeepsTheHolderIfItsReplacementHasDied) {
  incoming->power_off();
  go_on_after_a_while();
  EXPECT_EQ(fewest_copies_for(1s), kBulkCopies);
  EXPECT_TRUE(within(5min, [&] { return is_whole("s") && !names("s", *old[0]); }));
}

TEST_F(DelayedRetirement, KeepsTheHolderIfItsReplacementHasLostItsMemory) {
  power_cycle({incoming});
  go_on_after_a_while();
  EXPECT_EQ(fewest_copies_for(1s), kBulkCopies);
  EXPECT_TRUE(within(5min, [&] { return is_whole("s") && !names("s", *old[0]); }));
}

TEST_F(DelayedRetirement, KeepsTheHolderIfTheNewCopyHasBecomeCorrupt) {
  corrupt(*incoming);
  go_on_after_a_while();
  EXPECT_EQ(fewest_copies_for(1s), kBulkCopies);
  EXPECT_TRUE(within(5min, [&] { return is_whole("s") && !names("s", *old[0]); }));
}

// The second listing finds nothing wrong then, and the new process knows of no damage.
TEST_F(DelayedRetirement, KeepsTheHolderIfItsReplacementHasDroppedTheCopyAndRestarted) {
  corrupt(*incoming);
  ASSERT_FALSE(verify(*incoming).listing().entries(0).held());
  incoming->crash();
  incoming->start();
  go_on_after_a_while();
  EXPECT_EQ(fewest_copies_for(5s), kBulkCopies);
  EXPECT_TRUE(within(5min, [&] { return is_whole("s") && !names("s", *old[0]); }));
}

// Another drain makes the pass roll, and the write that seals would make the swap too.
TEST_F(DelayedRetirement, KeepsTheHolderIfTheNewCopyHasBecomeCorruptWhileARollWaitedForEtcd) {
  const uint64_t rolls = count("repair.rolls");
  steer([&](wire::Steer& s) { s.set_drain(old[2]->name()); });
  GatePtr unreserved = cluster().network().hold(etcd_writes());
  slow.reset();
  run_for(1s);
  ASSERT_FALSE(unreserved->held().empty());
  corrupt(*incoming);
  unreserved.reset();
  EXPECT_EQ(fewest_copies_for(1s), kBulkCopies);
  EXPECT_GT(count("repair.rolls"), rolls);
  EXPECT_TRUE(within(5min, [&] { return is_whole("s") && !names("s", *old[0]); }));
}

TEST_F(DelayedRetirement, KeepsTheHolderIfItsReplacementHasFallenSilentSinceItVerifiedAgain) {
  GatePtr verified = cluster().network().hold(replies(Request::kList) & from(incoming->host()));
  go_on_after_a_while();
  run_for(100ms);
  ASSERT_FALSE(verified->held().empty());
  GatePtr pings = cluster().network().hold(to(incoming->host()));
  verified.reset();
  run_for(1s);
  EXPECT_TRUE(names("s", *old[0]));
}

TEST_F(DelayedRetirement, TakesEffectIfNothingHasHappened) {
  go_on_after_a_while();
  run_for(20ms);
  EXPECT_FALSE(names("s", *old[0]));
}

// A drained holder's slot is about to be copied.
class LongMove : public RepairTest {
 protected:
  void begin(uint32_t blocks) {
    start({.racks = 20, .arena_bytes = 4 * kMiB});
    owner.emplace(fill("s", 0, blocks));
    run_for(1min);
    old = holders("s")[holders("s")[0] == &steward("s") ? 1 : 0];
    copied = cluster().network().hold(replies(Request::kRebuild));
    steer([&](wire::Steer& s) { s.set_drain(old->name()); });
    ASSERT_TRUE(within(10s, [&] { return !copied->held().empty(); }));
    const wire::Extent extent = manifest("s").extents(0);
    const auto moving = std::ranges::find_if(extent.slots(), &wire::Slot::has_incoming);
    incoming = cluster().find_node(NodeId{moving->incoming().node()});
  }

  std::optional<ScriptedSession> owner;
  Node* old = nullptr;
  Node* incoming = nullptr;
  GatePtr copied;
};

TEST_F(LongMove, DoesNotEndWithACopyThatHasBecomeCorruptDuringItsTasks) {
  begin(1);
  run_for(500ms);
  corrupt(*incoming);
  copied.reset();
  for (int ms = 0; ms < 1000; ++ms, run_for(1ms)) ASSERT_EQ(copies("s")[0], kBulkCopies);
  EXPECT_TRUE(within(1min, [&] { return is_whole("s") && !names("s", *old); }));
}

// Each page of a listing takes 4 s, so verifying takes longer than a pass waits for etcd.
TEST_F(LongMove, EndsThoughItsNodeIsSlowAndTheOwnerKeepsOverwriting) {
  begin(2100);
  GatePtr pages = cluster().network().hold(replies(Request::kList) & from(incoming->host()));
  copied.reset();
  for (uint32_t i = 0; i < 40 && names("s", *old); ++i) {
    ASSERT_TRUE(owner->write(i, "new").ok());
    run_for(4s);
    pages->release();
  }
  EXPECT_FALSE(names("s", *old));
  EXPECT_EQ(count("repair.moves_not_ended"), 0);
  EXPECT_EQ(count("repair.failed_changes"), 0);
}

// The new holder has all that the old one has, but no room for a fragment that both lack. It falls
// silent while the pass waits for that task, after which the pass would look for a node with room.
TEST_F(RepairTest, AMoveOffAFullNodeDoesNotRetireAHolderForOneThatHasDied) {
  start({.racks = 15, .arena_bytes = kMiB, .small_nodes = 1});
  Node& small = cluster().nodes()[0];
  small.stop_cleanly();
  run_for(10s);
  ScriptedSession owner = fill("s", 0, 1);
  ASSERT_TRUE(owner.append(std::string(kMiB, 'b')).ok());
  owner.client().crash();
  small.start();
  run_for(1min);
  Node& old = *holders("s")[holders("s")[0] == &steward("s") ? 1 : 0];
  const auto fragments = list_fragments(old.memory());
  for (const auto& fragment : *fragments) {
    if (fragment.size > kFragmentBytes) old.memory()[fragment.offset] ^= std::byte{1};
  }
  GatePtr answers = cluster().network().hold(replies(Request::kRebuild));
  steer([&](wire::Steer& s) { s.set_drain(old.name()); });
  ASSERT_TRUE(within(10s, [&] { return answers->held().size() == 2; }));
  cluster().add_node("new");
  answers->drop();
  steer([](wire::Steer& s) { s.set_eager(true); });  // The steward begins another pass.
  ASSERT_TRUE(within(20s, [&] { return !answers->held().empty(); }));
  GatePtr silence = cluster().network().hold(to(small.host()));
  answers.reset();
  run_for(2s);
  EXPECT_TRUE(names("s", old));
  silence.reset();
  EXPECT_TRUE(
      within(5min, [&] { return !names("s", old) && copies("s") == Counts(2, kBulkCopies); }));
}

// The handle still has the address of a holder whose machine has been replaced by another.
TEST_F(RepairTest, AnOldHandleDoesNotTakeAHoldersSuccessorForASignOfItsLife) {
  start();
  ScriptedSession owner = fill("s", 1, 1);
  run_for(1min);
  const std::vector<Node*> old = holders("s");
  ScriptedSession reader = *ScriptedSession::open(cluster().client("reader"), "s");
  for (const int slot : {0, 1, 2}) old[slot]->crash();
  for (const int slot : {0, 1, 2}) {
    old[slot]->wipe();
    old[slot]->replace_identity();
    old[slot]->start();
  }
  run_for(1min);
  EXPECT_THAT(reader.blocks(), ElementsAre(written_["s"][0], "<lost>"));
  EXPECT_THAT(owner.blocks(), ElementsAre(written_["s"][0], "<lost>"));
}

}  // namespace
}  // namespace shardkeep::sim
