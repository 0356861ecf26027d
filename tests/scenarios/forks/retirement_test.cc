// A deleted parent stays, without a name, for as long as forks need it (F4, F6, F7).
#include "tests/scenarios/forks/keeping.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

// The fork has "a" and "b". The parent has overwritten the first since.
class Retirement : public testing::Test {
 protected:
  void start(Shape shape = {}, const CreateOptions& options = {}) {
    s.emplace(std::move(shape));
    parent = s->parent({"a", "b"}, options);
    stored = stored_name_of(*parent);
    snapshot = *parent->snapshot();
    ASSERT_TRUE(s->fork(snapshot, "child").ok() && parent->write(0, "new").ok());
  }
  std::vector<Node*> holders(size_t count) {
    std::vector<Node*> nodes = holders_of(*s, stored);
    nodes.resize(count);
    return nodes;
  }
  void expect_only_the_fork_to_be_left() {
    EXPECT_TRUE(is_retired(s->manifest(stored).value()));
    EXPECT_EQ(s->resume("late").outcome(), "not_found");
    EXPECT_EQ(ScriptedSession::resume(s->cold(), stored).outcome(), "not_found");
    EXPECT_EQ(s->fork(snapshot, "another").outcome(), "not_found");
    s->wait(kFreeingTakes);
    EXPECT_THAT(s->blocks_of("child"), ElementsAre("a", "b"));
    EXPECT_EQ(fragments_in(*s), 2 * 12);
    EXPECT_EQ(lost_blocks_in(*s), 0);
    ASSERT_TRUE(s->remove("child").ok());
    expect_all_to_be_freed(*s);
  }

  std::optional<Family> s;
  std::optional<ScriptedSession> parent;
  std::string stored;
  Snapshot snapshot;
};

TEST_F(Retirement, FencesTheOwnerAndFreesTheName) {
  start();
  ScriptedSession reader = *s->open("reader");
  ASSERT_TRUE(s->remove(kName).ok());
  EXPECT_EQ(parent->append("late").outcome(), "fenced");
  EXPECT_EQ(reader.read(1).outcome(), "not_found");
  EXPECT_EQ(s->remove(kName).outcome(), "not_found");
  EXPECT_GT(s->parent({"namesake"}).handle().generation(), parent->handle().generation());
  ASSERT_TRUE(s->remove(kName).ok());
  expect_only_the_fork_to_be_left();
}

TEST_F(Retirement, ThatItsCallerLeftIsFinishedByAClaimWhichIsToldOfNoOwner) {
  start({}, {.owner = "host"});
  const GatePtr removal = s->hold(requests(Request::kRemove) & from(s->client("remover").host()));
  s->remove(kName);
  ASSERT_TRUE(s->until_held(removal));
  const ResumeOptions claim{.owner = "next", .if_generation = parent->handle().generation()};
  EXPECT_EQ(ScriptedSession::resume(s->cold(), kName, claim).outcome(), "not_found");
  s->client("remover").restart();
  removal->drop();
  EXPECT_TRUE(is_retired(s->manifest(stored).value()));
}

TEST_F(Retirement, ThatItsCallerLeftIsFinishedByTheSteward) {
  start();
  s->wait(1min);
  GatePtr removal = s->hold(requests(Request::kRemove) & from(s->client("remover").host()));
  s->remove(kName);
  ASSERT_TRUE(s->until_held(removal));
  s->client("remover").restart();
  removal->drop();
  removal.reset();
  s->wait(10s);
  expect_only_the_fork_to_be_left();
}

TEST_F(Retirement, FollowsAnExpiryAndSaysSo) {
  start({}, {.ttl = 10s});
  s->wait(1min);
  EXPECT_TRUE(s->resume("late").wait().error().expired);
  expect_only_the_fork_to_be_left();
}

TEST_F(Retirement, FollowsAnEvictionAndDoesNotHoldUpTheNext) {
  Shape shape{.arena_bytes = kMiB};
  shape.server.founding.mutable_repair()->set_min_idle_ms(5000);
  start(shape, {.evictable = true});
  for (int i = 0; i < 200; ++i) {
    const std::string name = "filler-" + std::to_string(i);
    ScriptedSession filler =
        *ScriptedSession::create(s->client("filler"), name, {.evictable = true});
    ASSERT_TRUE(filler.append(std::string(200 * kKiB, 'x')).ok()) << name;
    filler.close();
    s->wait(1s);
  }
  EXPECT_TRUE(is_retired(s->manifest(stored).value()));
  EXPECT_THAT(s->blocks_of("child"), ElementsAre("a", "b"));
}

TEST_F(Retirement, OutlastsRollsAndRepairGoesOn) {
  start();
  ASSERT_TRUE(s->remove(kName).ok());
  for (Node* holder : holders(14)) {
    power_cycle({holder});
    s->wait(1min);
  }
  EXPECT_EQ(open_extent(s->manifest(stored).value()).mark().owner(), kNobody);
  expect_only_the_fork_to_be_left();
}

TEST_F(Retirement, OutlastsAPowerCutOfTheWholeSite) {
  start({.disk_bytes = 16 * kMiB});
  ASSERT_TRUE(s->remove(kName).ok());
  s->wait(10s);
  std::vector<Node*> all;
  for (Node& node : s->nodes()) all.push_back(&node);
  power_cycle(all);
  s->wait(1min);
  expect_only_the_fork_to_be_left();
}

void end_the_votes(Family& s, const std::vector<Node*>& holders) {
  for (Node* holder : holders) holder->crash();
  for (Node* holder : holders) {
    holder->lose_witness();
    holder->start();
  }
  s.wait(10s);
}

TEST_F(Retirement, OfASessionWhoseEndIsLostIsFollowedByARecoverySoThatRepairGoesOn) {
  start();
  end_the_votes(*s, holders(8));
  ASSERT_EQ(s->resume("early").outcome(), "lost");
  ASSERT_TRUE(s->remove(kName).ok());
  s->wait(1min);
  EXPECT_EQ(s->manifest(stored).value().recoveries(), 1);
  // The fork has lost votes too.
  const Future<Recovery> recovery(s->world());
  s->client("operator").recover("child", {}, kScriptTimeout, recovery.callback());
  ASSERT_TRUE(recovery.ok());
  expect_only_the_fork_to_be_left();
}

TEST_F(Retirement, OrARecoveryMustFollowALostEndBeforeItsNodesMayBeStopped) {
  start();
  const std::vector<Node*> nodes = holders(9);
  const auto survey = [&] {
    s->wait(1min);
    Request request;
    request.mutable_ok_to_stop()->set_name(nodes.back()->name());
    return ask(s->client("operator"), *nodes.back(), request).safety();
  };
  ASSERT_TRUE(s->remove("child").ok());
  end_the_votes(*s, holders(8));
  const wire::Safety safety = survey();
  EXPECT_EQ(safety.short_sessions(), 1);
  EXPECT_TRUE(safety.has_margin() && safety.margin() == 0);
  const Future<Recovery> recovery(s->world());
  s->client("operator").recover(kName, {}, kScriptTimeout, recovery.callback());
  ASSERT_TRUE(recovery.ok());
  EXPECT_EQ(survey().short_sessions(), 0);
}

TEST(RecoveringAParent, KeepsASnapshotWhoseMarkNoSlotRemembers) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  const std::string stored = stored_name_of(parent);
  const std::vector<Node*> holders = holders_of(s, stored);
  ASSERT_TRUE(parent.append("b").ok());
  const Snapshot snapshot = *parent.snapshot();
  // As if the slots that have heard of it had all lost their memory.
  s.network().tap([](const Packet& packet) {
    if (!packet.reply || !packet.reply->has_vote()) return;
    wire::Mark& mark = *const_cast<wire::Reply*>(packet.reply)->mutable_vote()->mutable_mark();
    if (length_of(mark) != 2) return;
    mark.mutable_last_run()->set_end(1);
    mark.set_blocks(1);
  });
  end_the_votes(s, {holders.begin(), holders.begin() + 8});
  EXPECT_THAT((*ScriptedSession::open(s.cold(), kName, {.salvage = true})).blocks(),
              ElementsAre("a", "b"));
  const Future<Recovery> recovery(s.world());
  s.client("operator").recover(kName, {}, kScriptTimeout, recovery.callback());
  EXPECT_EQ((*recovery).blocks, 2);
  s.wait(kFreeingTakes);
  EXPECT_THAT(s.blocks_of(snapshot), ElementsAre("a", "b"));
}

TEST(Replacing, AForkableSessionIsRefusedAndChangesNothing) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  ScriptedSession draft = s.create("publisher", {.draft = true});
  const Future<Ok> published(s.world());
  draft.handle().publish({.kind = Change::Kind::kNothing}, /*replaces=*/true, kScriptTimeout,
                         published.callback());
  EXPECT_EQ(published.outcome(), "invalid");
  EXPECT_TRUE(parent.append("b").ok());
}

TEST_F(Retirement, IsKeptByARollbackOfEtcdToBeforeItOrAfterIt) {
  for (const bool is_in_the_backup : {false, true}) {
    start();
    const Revision before = s->etcd().keys().revision();
    ASSERT_TRUE(s->remove(kName).ok());
    s->wait(kFreeingTakes);
    const Revision backup = is_in_the_backup ? s->etcd().keys().revision() : before;
    EXPECT_THAT(listed_in(go_through_a_rollback(*s, backup)), testing::IsEmpty());
    expect_only_the_fork_to_be_left();
  }
}

TEST(RollingBackAParent, SparesWhatALaterForkNeedsUntilTheOperatorGivesThatUp) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  const std::string stored = stored_name_of(parent);
  const Revision backup = s.etcd().keys().revision();
  ASSERT_TRUE((*s.fork(*parent.snapshot(), "child")).append("own").ok());
  ASSERT_TRUE(parent.write(0, "new").ok());
  const uint64_t fragments = fragments_in(s);
  EXPECT_THAT(go_through_a_rollback(s, backup).later, ElementsAre("child"));
  ASSERT_TRUE(s.remove(kName).ok());
  s.wait(kFreeingTakes);
  EXPECT_EQ(fragments_in(s), fragments);
  EXPECT_TRUE(s.manifest(stored).value().forkable().spares());

  ASSERT_TRUE(accept_rollback(s, {.frees_later_sessions = true}).ok());
  expect_all_to_be_freed(s);
}

}  // namespace
}  // namespace shardkeep::sim
