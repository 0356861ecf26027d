// A parent has no end of its log, and nobody recovers it. Its snapshots are repaired all the same
// (F6).
#include "tests/scenarios/forks/keeping.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

// The fork has "a" and "b". The parent has appended "c" since.
class LostParent : public testing::Test {
 protected:
  void start(Shape shape = {}, const CreateOptions& options = {}) {
    s.emplace(std::move(shape));
    ScriptedSession parent = s->parent({"a", "b"}, options);
    stored = stored_name_of(parent);
    holders = holders_of(*s, stored);
    snapshot = *parent.snapshot();
    ASSERT_TRUE(s->fork(snapshot, "child").ok() && parent.append("c").ok());
  }
  std::span<Node*> slots(size_t first, size_t count) { return {&holders[first], count}; }

  // They keep their fragments.
  void end_the_votes(std::span<Node*> nodes) {
    for (Node* node : nodes) node->crash();
    for (Node* node : nodes) {
      node->lose_witness();
      node->start();
    }
    s->wait(10s);
  }
  void reboot(std::span<Node*> nodes) {
    for (Node* node : nodes) {
      node->power_off();
      node->power_on();
    }
    s->wait(5min);
  }
  void kill(std::span<Node*> nodes) {
    for (Node* node : nodes) node->power_off();
    s->wait(5min);
  }
  void recover(const std::string& name) {
    const Future<Recovery> recovery(s->world());
    s->client("operator").recover(name, {}, kScriptTimeout, recovery.callback());
    ASSERT_TRUE(recovery.ok()) << recovery.outcome();
  }
  std::vector<Node*> nodes_with_copies() {
    std::vector<Node*> nodes;
    const wire::Manifest manifest = s->manifest(stored).value();
    for (const wire::Slot& slot : manifest.extents(0).slots()) {
      if (slot.has_incoming()) nodes.push_back(s->find_node(NodeId{slot.incoming().node()}));
    }
    return nodes;
  }

  std::optional<Family> s;
  std::string stored;
  std::vector<Node*> holders;
  Snapshot snapshot;
};

TEST_F(LostParent, HasItsForksBlocksRepaired) {
  start();
  end_the_votes(slots(0, 8));
  recover("child");
  for (const int first : {0, 3}) reboot(slots(first, 3));
  EXPECT_EQ(s->resume("early").outcome(), "lost");
  EXPECT_THAT(s->blocks_of("child"), ElementsAre("a", "b"));
  recover(kName);
  EXPECT_EQ((*ScriptedSession::resume(s->cold(), "child")).read(0).outcome(), "ok");
}

TEST_F(LostParent, KeepsAStewardAfterItsLastVoterHasRebooted) {
  start({.racks = 9});
  reboot(slots(4, 5));
  recover("child");
  for (int round = 0; round < 2; ++round) {
    for (int first = 0; first < 9; ++first) reboot(slots(first, 1));
  }
  reboot(slots(0, 3));
  EXPECT_EQ(s->resume("early").outcome(), "lost");
  EXPECT_THAT(s->blocks_of("child"), ElementsAre("a", "b"));
}

TEST_F(LostParent, OutlastsAllOfItsNodesAndThoseThatTookTheirPlaces) {
  start({.racks = 48});
  ScriptedSession early = *ScriptedSession::open_snapshot(s->cold(), snapshot);
  end_the_votes(slots(0, 8));
  for (size_t first = 0; first < holders.size(); first += 3) kill(slots(first, 3));
  std::vector<Node*> copies = nodes_with_copies();
  ASSERT_EQ(copies.size(), holders.size());
  for (size_t first = 0; first < copies.size(); first += 3) kill({&copies[first], 3});
  EXPECT_THAT(s->blocks_of(snapshot), ElementsAre("a", "b"));
  EXPECT_THAT(early.blocks(), ElementsAre("a", "b"));

  ASSERT_TRUE(forget_all_that_are_down(*s));
  recover(kName);
  s->wait(5min);
  EXPECT_THAT(nodes_with_copies(), testing::IsEmpty());
  EXPECT_THAT(s->blocks_of(kName), ElementsAre("a", "b"));
}

TEST_F(LostParent, OfWhichNoBlockIsLeftStillExpires) {
  start({}, {.ttl = 1min});
  reboot(slots(0, 10));
  EXPECT_EQ(s->resume("late").outcome(), "not_found");
}

TEST_F(LostParent, GivesUpNothingThatALaterRecoveryFinds) {
  start({.racks = 24});
  end_the_votes(slots(0, 8));
  for (Node* node : slots(0, 6)) {
    node->crash();
    s->wait(5min);
  }
  EXPECT_EQ(nodes_with_copies().size(), 6);
  start_all_that_are_down(*s);
  s->wait(5min);
  recover(kName);
  s->wait(5min);
  EXPECT_THAT(nodes_with_copies(), testing::IsEmpty());
  EXPECT_THAT(s->blocks_of(kName), ElementsAre("a", "b", "c"));
}

TEST_F(LostParent, WhoseMajorityWasOnlySilentGoesOnWhenThatReturns) {
  start({.racks = 9});
  for (int rack = 9; rack < 18; ++rack) s->add_node(fmt::format("rack-{}", rack));
  s->wait(10s);
  const std::span<Node*> silent = slots(4, 5);
  for (Node* node : silent) node->crash();
  s->wait(10min);
  ASSERT_EQ(nodes_with_copies().size(), silent.size());
  EXPECT_EQ(s->open("early").outcome(), "lost_for_now");
  EXPECT_EQ(s->resume("early").outcome(), "lost_for_now");
  reboot(slots(0, 3));
  EXPECT_THAT(s->blocks_of(snapshot), ElementsAre("a", "b"));
  start_all_that_are_down(*s);
  s->wait(10s);
  EXPECT_TRUE((*s->resume("next")).append("d").ok());
  s->wait(5min);
  EXPECT_THAT(nodes_with_copies(), testing::IsEmpty());
  EXPECT_THAT(s->blocks_of(snapshot), ElementsAre("a", "b"));
}

TEST_F(LostParent, GivesAHandleFromBeforeItsCopiesTheBlocksThatOnlyThoseHave) {
  start({.racks = 9});
  ScriptedSession reader = *s->open("reader");
  for (int rack = 9; rack < 18; ++rack) s->add_node(fmt::format("rack-{}", rack));
  s->wait(10s);
  for (Node* node : slots(4, 5)) node->crash();
  s->wait(10min);
  // The voters return without their fragments, and no roll can be made.
  const GatePtr no_roll = s->hold(requests(Request::kPrepare));
  start_all_that_are_down(*s);
  s->wait(10s);
  for (int slot = 0; slot < 9; ++slot) {
    Request release;
    *release.mutable_release()->mutable_slot() = slot_ref(s->manifest(stored)->extents(0), slot);
    *release.mutable_release()->add_superseded() =
        record_ref(reader.handle().log().table().version(0)->record());
    ask(s->client("vandal"), *holders[slot], release);
  }
  EXPECT_EQ(*reader.read(0), "a");
}

TEST_F(LostParent, KeepsASnapshotThatOnlyCopiesHaveThroughARollbackOfEtcd) {
  start({.racks = 36});
  const Revision backup = s->etcd().keys().revision();
  end_the_votes(slots(0, 8));
  for (size_t first = 0; first < holders.size(); first += 3) kill(slots(first, 3));
  for (Node* node : holders) node->restore_power();
  go_through_a_rollback(*s, backup);
  s->wait(5min);
  EXPECT_THAT(s->blocks_of(snapshot), ElementsAre("a", "b"));
}

TEST_F(LostParent, HasItsSealedSnapshotsRepairedAfterAllItsVotersHaveDied) {
  start({.racks = 48, .limits = {.extent_records = 2}});
  s->wait(1min);
  std::vector<Node*> voters = holders_of(*s, stored);
  ASSERT_GT(s->manifest(stored)->extents_size(), 1);
  end_the_votes(voters);
  for (size_t first = 0; first < voters.size(); first += 3) kill({&voters[first], 3});
  for (int round = 0; round < 3; ++round) {
    std::vector<Node*> next;
    const wire::Manifest manifest = s->manifest(stored).value();
    for (int slot = 3 * round; slot < 3 * round + 3; ++slot)
      next.push_back(s->find_node(NodeId{manifest.extents(0).slots(slot).holder().node()}));
    kill(next);
  }
  EXPECT_THAT(s->blocks_of(snapshot), ElementsAre("a", "b"));
}

}  // namespace
}  // namespace shardkeep::sim
