// Forks beside the other ways in which a session comes and goes: drafts, replacements, and a power
// cut beyond the slack.
#include "tests/scenarios/forks/keeping.h"

namespace shardkeep::sim {
namespace {

Future<Ok> publish(Family& s, ScriptedSession& draft, bool replaces) {
  const Future<Ok> published(s.world());
  draft.handle().publish({.kind = Change::Kind::kNothing}, replaces, kScriptTimeout,
                         published.callback());
  return published;
}

TEST(ForkedDraft, KeepsItsBaseWhileItHasNoNameAndAfterItHasReplacedASibling) {
  Family s;
  ScriptedSession parent = s.parent({"a", "b"});
  const Snapshot first = *parent.snapshot();
  ASSERT_TRUE(parent.write(0, "c").ok());
  ASSERT_TRUE(s.fork(first, "child").ok());
  ScriptedSession draft = *s.fork(*parent.snapshot(), "child", {.draft = true}, "publisher");
  ASSERT_TRUE(s.remove(kName).ok());
  s.wait(kFreeingTakes);
  ASSERT_TRUE(draft.append("d").ok());
  ASSERT_EQ(publish(s, draft, /*replaces=*/true).outcome(), "ok");
  s.wait(kFreeingTakes);
  EXPECT_THAT(s.blocks_of("child"), ElementsAre("c", "b", "d"));
  ASSERT_TRUE(s.remove("child").ok());
  expect_all_to_be_freed(s);
}

TEST(ForkedDraft, ThatIsAbandonedLetsItsDeletedParentGo) {
  for (const bool forkable : {false, true}) {
    Family s;
    const Snapshot base = *s.parent({"a"}).snapshot();
    ASSERT_TRUE(s.fork(base, "child", {.draft = true, .forkable = forkable}).ok());
    ASSERT_TRUE(s.remove(kName).ok());
    s.client("child").crash();
    s.wait(2min);
    expect_all_to_be_freed(s);
  }
}

TEST(ForkedDraft, ThatIsForkableAndHasReplacedASessionOutlivesItsOwnDeletion) {
  Family s;
  const Snapshot base = *s.parent({"a"}).snapshot();
  ASSERT_TRUE(ScriptedSession::create(s.client("old"), "child").ok());
  ScriptedSession draft = *s.fork(base, "child", {.draft = true, .forkable = true});
  ASSERT_TRUE(draft.append("b").ok());
  ASSERT_EQ(publish(s, draft, /*replaces=*/true).outcome(), "ok");
  ASSERT_TRUE(s.fork(*draft.snapshot(), "grandchild").ok());
  ASSERT_TRUE(s.remove("child").ok());
  ASSERT_TRUE(s.remove(kName).ok());
  s.wait(kFreeingTakes);
  EXPECT_EQ(ScriptedSession::open(s.cold(), "child").outcome(), "not_found");
  EXPECT_THAT(s.blocks_of("grandchild"), ElementsAre("a", "b"));
  ASSERT_TRUE(s.remove("grandchild").ok());
  expect_all_to_be_freed(s);
}

TEST(ForkedDraft, WhoseBaseNoNewReaderCanListReplacesNothing) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  const Snapshot base = *parent.snapshot();
  ASSERT_TRUE((*ScriptedSession::create(s.client("old"), "child")).append("old", kCritical).ok());
  ScriptedSession draft = *s.fork(base, "child", {.draft = true});
  ASSERT_THAT(draft.blocks(), ElementsAre("a"));
  const wire::Extent extent = s.manifest_of(parent).extents(0);
  const GatePtr hidden = s.hold(requests(Request::kList) & [&](const Packet& packet) {
    return packet.request->list().slot().extent() == extent.id();
  });
  EXPECT_FALSE(publish(s, draft, /*replaces=*/true).ok());
  EXPECT_THAT(s.blocks_of("child"), ElementsAre("old"));
}

TEST(ForkedDraft, ThatARollbackOfEtcdUndoesLetsItsParentGo) {
  Family s;
  const Snapshot base = *s.parent({"a"}).snapshot();
  ASSERT_TRUE(s.fork(base, "child", {.draft = true}).ok());
  ASSERT_TRUE(s.remove(kName).ok());
  const KeySpace backup = s.etcd().keys();
  s.client("child").crash();
  s.wait(10s);
  s.etcd().roll_back_to(backup);
  s.etcd().renew_id();
  const Future<epoch::Acceptance> accepted(s.world());
  s.client("operator")
      .accept_rollback({.cluster = s.id(), .frees_later_sessions = true}, accepted.callback());
  ASSERT_THAT((*accepted).left, testing::IsEmpty());
  s.wait(kFreeingTakes);
  expect_all_to_be_freed(s);
}

// The next owner uses the numbers of the lost records again.
TEST(DrivesThatIgnoreFlushes, LeaveASnapshotOfTheLostTailWithoutWrongBlocksAndHarmNoOther) {
  Family s({.disk_bytes = 8 * kMiB});
  ScriptedSession parent = s.parent({"a", "b"});
  const Snapshot early = *parent.snapshot();
  s.wait(1min);
  std::vector<Node*> nodes;
  for (Node& node : s.nodes()) nodes.push_back(&node);
  for (Node* node : nodes) node->drive().ignore_flushes_for(5s);
  ASSERT_TRUE(parent.write(0, "lost").ok());
  ASSERT_TRUE(parent.append("lost too").ok());
  const Snapshot late = *parent.snapshot();
  s.client("parent").crash();
  power_cycle(nodes);
  ScriptedSession next = *s.resume("next");
  ASSERT_THAT(next.blocks(), ElementsAre("a", "b"));
  ASSERT_TRUE(next.write(1, "c").ok());
  const Snapshot middle = *next.snapshot();
  ASSERT_TRUE(next.write(1, "d").ok());
  ASSERT_TRUE(next.append("e").ok());
  ASSERT_TRUE(s.fork(late, "child").ok());
  s.wait(kFreeingTakes);
  EXPECT_THAT(s.blocks_of(kName), ElementsAre("a", "d", "e"));
  EXPECT_THAT(s.blocks_of(early), ElementsAre("a", "b"));
  EXPECT_THAT(s.blocks_of(middle), ElementsAre("a", "c"));
  const auto is_lost = testing::StartsWith("<lost");
  EXPECT_THAT(s.blocks_of(late), ElementsAre(is_lost, testing::AnyOf(is_lost, "b"), is_lost));
  EXPECT_THAT(s.blocks_of("child"), ElementsAre(is_lost, testing::AnyOf(is_lost, "b"), is_lost));
}

}  // namespace
}  // namespace shardkeep::sim
