// A deletion fences the owner, even if no mark can be chosen or the manifest is damaged (R8).
#include "core/store/storage.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// The holders do not get to read the manifest, so only the deletion itself can fence.
class Deletion : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(owner.append("old").ok()); }

  Future<Ok> remove() { return ScriptedSession::remove(s.client("operator"), kName); }

  void expect_fenced() {
    s.stop_etcd();
    EXPECT_NE(owner.read(0).outcome(), "ok");
    EXPECT_NE(owner.append("in no session").outcome(), "ok");
  }

  Scenario s{{.racks = 14, .nodes_per_rack = 3}};
  ScriptedSession owner = s.create("owner");
  const std::vector<Node*> holders = s.holders();
  GatePtr no_hints = s.hold(requests(Request::kManifestChanged));
};

TEST_F(Deletion, FencesTheOwnerIfHalfOfItsNodesWereSilentAndReturn) {
  for (int slot = 0; slot < 7; ++slot) holders[slot]->crash();
  ASSERT_EQ(ScriptedSession::remove(s.client("operator"), kName).outcome(), "lost_for_now");
  ASSERT_TRUE(forget_all_that_are_down(s));
  ASSERT_TRUE(remove().ok());
  s.stop_etcd();
  for (int slot = 0; slot < 7; ++slot) holders[slot]->start();
  EXPECT_NE(owner.append("in no session").outcome(), "ok");
  s.thaw_etcd();
  EXPECT_EQ(owner.append("in no session").outcome(), "fenced");
}

TEST_F(Deletion, WaitsWhileOnlyItsCallerCannotReachTheNodes) {
  GatePtr apart = s.network().cut({&s.client("operator").host()}, hosts_of(holders));
  EXPECT_EQ(remove().outcome(), "lost_for_now");
  EXPECT_TRUE(s.manifest(kName));
  apart->drop();
  apart.reset();
  s.client("operator").restart();
  EXPECT_TRUE(owner.append("new").ok());
  ASSERT_TRUE(remove().ok());
  expect_fenced();
}

TEST_F(Deletion, SucceedsIfAllOfItsNodesAreDeadAndForgotten) {
  for (Node* node : holders) node->power_off();
  const Status refused = remove().wait();
  ASSERT_TRUE(refused.is(ErrorCode::kLostForNow));
  for (Node* node : holders) EXPECT_THAT(refused.error().message, testing::HasSubstr(node->name()));
  ASSERT_TRUE(forget(s, holders));
  EXPECT_TRUE(remove().ok());
  EXPECT_FALSE(s.manifest(kName));
}

TEST_F(Deletion, FencesAnOwnerInASuccessorThatEtcdHasOnlyReserved) {
  const GatePtr no_rolls = s.hold(closed_marks() & from(hosts_of(holders)));
  const GatePtr no_seal = s.hold(requests(Request::kSeal));
  ASSERT_TRUE(ask(s.client("operator"), *holders[13], prepare_successor(s, holders)).has_view());
  for (int slot = 0; slot < 4; ++slot) holders[slot]->crash();
  ASSERT_TRUE(owner.append("in the successor", kCritical).ok());
  for (Node* node : holders) node->power_off();
  ASSERT_EQ(s.position(), 0);
  ASSERT_TRUE(forget(s, holders));
  ASSERT_TRUE(remove().ok());
  expect_fenced();
  s.thaw_etcd();
  s.wait(30s);
  EXPECT_EQ(owner.append("in no session").outcome(), "fenced");
}

TEST_F(Deletion, ThatCouldChooseNoMarkLetsNoResumeOpenTheOldSession) {
  const std::vector<Pending> lagging_members = s.freeze_copies_of_the_manifest();
  Request forged;
  forged.mutable_promise()->set_ballot(UINT64_MAX);
  for (int slot = 0; slot < 7; ++slot) {
    *forged.mutable_promise()->mutable_slot() = slot_ref(open_extent(*s.manifest(kName)), slot);
    ASSERT_EQ(ask(s.client("forger"), *holders[slot], forged).status(), wire::Reply::OK);
  }
  ASSERT_TRUE(remove().ok());
  EXPECT_EQ(s.resume("next").outcome(), "not_found");
  EXPECT_EQ(s.open("reader").outcome(), "not_found");
  expect_fenced();
}

// The parameter is the damaged value: one has a sound envelope, and the other does not.
class DamagedDeletion : public Deletion, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    Deletion::SetUp();
    const KeySpace& keys = s.etcd().keys();
    for (const KvEntry& entry : keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries) {
      if (entry.key.ends_with("/sessions/" + kName)) good = {entry.key, entry.value};
    }
    s.etcd().commit({.writes = {{good.key, GetParam()}}});
  }

  KvWrite good;
};

TEST_P(DamagedDeletion, FencesTheOwner) {
  ASSERT_TRUE(owner.append("new").ok());
  holders[0]->power_off();
  ASSERT_EQ(remove().outcome(), "ok");
  expect_fenced();
}

TEST_P(DamagedDeletion, FreesTheMemoryAndTheNameThoughTheNodesHaveDroppedTheManifest) {
  for (Node& node : s.nodes()) node.crash();
  for (Node& node : s.nodes()) node.start();
  s.wait(10s);
  ASSERT_EQ(remove().outcome(), "ok");
  EXPECT_EQ(s.resume("next").outcome(), "not_found");
  s.wait(1min);
  for (Node& node : s.nodes()) {
    EXPECT_TRUE(node.server().store().sessions().empty());
    EXPECT_TRUE(node.is_caught_up());
  }
  EXPECT_TRUE(s.create("next").append("new").ok());
}

TEST_P(DamagedDeletion, ThatComesLateSparesAValueThatWasPutBack) {
  GatePtr late = s.hold(requests(Request::kRemove));
  const Future<Ok> removed = remove();
  ASSERT_TRUE(s.until_held(late));
  s.etcd().commit({.writes = {good}});
  late.reset();
  EXPECT_EQ(removed.outcome(), "in_doubt");
  EXPECT_TRUE(owner.append("new").ok());
  EXPECT_THAT((*s.resume("next")).blocks(), ElementsAre("old", "new"));
}

TEST_P(DamagedDeletion, WaitsWhileTheHoldersAreUpButDoNotNameTheirSlots) {
  GatePtr silence = s.hold(requests(Request::kFindSlots) & to(hosts_of(holders)));
  EXPECT_EQ(remove().outcome(), "lost_for_now");
  EXPECT_TRUE(owner.append("new").ok());
  silence.reset();
  EXPECT_EQ(remove().outcome(), "ok");
}

TEST_P(DamagedDeletion, NamesSilentNodesAndGoesAheadOnceTheyAreForgotten) {
  for (Node* node : holders) node->crash();
  const Status refused = remove().wait();
  ASSERT_TRUE(refused.is(ErrorCode::kLostForNow));
  for (Node* node : holders) EXPECT_THAT(refused.error().message, testing::HasSubstr(node->name()));
  ASSERT_TRUE(forget(s, holders));
  ASSERT_EQ(remove().outcome(), "ok");
  for (Node* node : holders) node->start();
  expect_fenced();
}

INSTANTIATE_TEST_SUITE_P(Values, DamagedDeletion, testing::Values("\x0a\x01\xff", "\xff"));

// guarantees.md: "Once a resume or a deletion has returned, the old owner can neither write nor
// read." Here all nodes answer, so nothing keeps the deletion from fencing.
TEST(DeletedSession, FencesTheOwnerIfItsNodesAnswer) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("old").ok());
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
  ASSERT_TRUE(s.create("b").append("new").ok());
  s.stop_etcd();  // Only to keep the window open. It is about 20 s among 4,000 nodes.
  s.wait(1min);
  EXPECT_NE(a.read(0).outcome(), "ok");
  EXPECT_NE(a.append("acknowledged, and in no session").outcome(), "ok");
}

// A resume takes any etcd member's manifest.
TEST(DeletedSession, DoesNotLetALaterResumeWriteToTheDeletedSession) {
  Scenario s;
  ASSERT_TRUE(s.create("first").append("old").ok());
  std::vector<Pending> lagging_etcd_members = s.freeze_copies_of_the_manifest();
  ASSERT_TRUE(ScriptedSession::remove(s.client("second"), kName).ok());
  ScriptedSession second = s.create("second");
  ASSERT_TRUE(second.append("new").ok());

  ScriptedSession third = *s.resume("third");
  EXPECT_THAT(third.blocks(), ElementsAre("new"));
  ASSERT_TRUE(third.append("acknowledged").ok());
  EXPECT_EQ(second.append("by the old owner").outcome(), "fenced");

  lagging_etcd_members.clear();
  s.wait(30s);
  EXPECT_THAT((*s.resume("fourth")).blocks(), ElementsAre("new", "acknowledged"));
}

std::string removal(bool is_damaged) {
  Scenario s;
  EXPECT_TRUE(s.create("a").append("a0").ok());
  const KeySpace& keys = s.etcd().keys();
  for (const KvEntry& entry : keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries) {
    if (is_damaged && entry.key.ends_with("/sessions/" + kName)) {
      s.etcd().commit({.writes = {{entry.key, "\x0a\x01\xff"}}});
    }
  }
  return ScriptedSession::remove(s.client("operator"), kName).outcome();
}

TEST(Removal, TakesASessionWhoseManifestIsDamaged) { EXPECT_EQ(removal(true), "ok"); }

TEST(Removal, ControlTakesASessionWhoseManifestIsSound) { EXPECT_EQ(removal(false), "ok"); }

TEST(DeletedSession, ADeletionThatLosesItsMajorityAfterSendingItsMarkIsInDoubt) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  GatePtr marks = s.hold(closed_marks());
  const Future<Ok> removed = ScriptedSession::remove(s.client("b"), kName);
  ASSERT_TRUE(s.until_held(marks));
  const std::vector<Host*> most = s.slots(0, 9);
  GatePtr silence = s.hold(from(most) | to(most));
  marks.reset();
  EXPECT_EQ(removed.outcome(), "in_doubt");
  EXPECT_LT(s.world().now(), kScriptTimeout) << "it did not merely time out";
  silence.reset();
  EXPECT_EQ(s.resume("c").outcome(), "not_found");
}

}  // namespace
}  // namespace shardkeep::sim
