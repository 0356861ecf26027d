// A commit takes effect whole or not at all (R21).
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using Texts = std::vector<std::string>;
using testing::HasSubstr;

const std::string kOld(8 * kKiB, 'o');
const std::string kNew(8 * kKiB, 'n');
const Texts kBefore(10, kOld);
const Texts kAfter(12, kNew);

// Three times the pipeline, and it crosses the extent's limit.
const Shape kShape{.arena_bytes = kMiB,
                   .limits = {.extent_bytes = 14 * kOld.size(), .pipeline_bytes = 4 * kOld.size()}};

TextCommit checkpoint() {
  TextCommit commit{.truncate = 8, .appends = Texts(4, kNew)};
  for (uint32_t index = 0; index < 8; ++index) commit.writes[index] = kNew;
  return commit;
}

ScriptedSession filled(Scenario& s, CreateOptions options = {}) {
  ScriptedSession owner = s.create("owner", options);
  for (const std::string& block : kBefore) EXPECT_TRUE(owner.append(block).ok());
  return owner;
}

// The requests that carry the record with this number.
Match puts_of(uint32_t number) {
  return requests(Request::kPut) & [number](const Packet& packet) {
    return std::ranges::count(headers_in(*packet.request), number, &wire::RecordHeader::number) > 0;
  };
}

uint64_t count_of(Scenario& s, const char* counter) {
  const auto& values = s.client("owner").context().runtime.counters.values();
  const auto found = values.find(counter);
  return found == values.end() ? 0 : found->second;
}

class Commits : public testing::Test {
 protected:
  // All its records but the last are stored.
  Future<uint32_t> nearly_commit(Duration timeout = kScriptTimeout) {
    last_record = s.hold(puts_of(22));
    const Future<uint32_t> committed = owner.commit(checkpoint(), timeout);
    EXPECT_TRUE(s.until_held(last_record));
    s.wait(5ms);
    return committed;
  }

  Scenario s{kShape};
  ScriptedSession owner = filled(s);
  GatePtr last_record;
};

TEST_F(Commits, ApplyInOrderWithOneMark) {
  std::set<uint32_t> lengths;
  s.network().tap([&](const Packet& packet) {
    if (packet.request && packet.request->has_accept() && !packet.reply)
      lengths.insert(length_of(packet.request->accept().mark()));
  });
  EXPECT_EQ(*owner.commit(checkpoint()), 12U);
  lengths.erase(10);
  EXPECT_THAT(lengths, ElementsAre(23));
  EXPECT_EQ(count_of(s, "write.sent_again"), 0U);
  EXPECT_TRUE(owner.blocks() == kAfter);
  EXPECT_TRUE((*s.resume("next")).blocks() == kAfter);
  EXPECT_EQ(s.client("owner").context().pipeline_bytes, 0U);
}

TEST_F(Commits, OneThatLacksARecordIsSeenByNoReaderOrResume) {
  const Future<uint32_t> committed = nearly_commit();
  EXPECT_TRUE((*s.open("reader")).blocks() == kBefore);
  EXPECT_TRUE(owner.blocks() == kBefore);
  EXPECT_TRUE((*s.resume("next")).blocks() == kBefore);
  last_record.reset();
  EXPECT_EQ(committed.outcome(), "fenced");
}

TEST_F(Commits, NorByASalvageOrARecovery) {
  nearly_commit();
  owner.client().crash();
  for (Node* node : s.holders()) restart_without_witness(*node);
  s.wait(10s);
  EXPECT_TRUE((*ScriptedSession::open(s.client("b"), kName, {.salvage = true})).blocks() ==
              kBefore);
  const Future<Recovery> recovered(s.world());
  s.client("b").recover(kName, {}, kScriptTimeout, recovered.callback());
  ASSERT_TRUE((*recovered).was_lost);
  EXPECT_TRUE((*s.resume("b")).blocks() == kBefore);
}

TEST_F(Commits, OneThatTimesOutBeforeItsMarkFailsForSureWithTheWritesBehindIt) {
  const Future<uint32_t> committed = nearly_commit(50ms);
  const Future<uint32_t> behind = owner.append("behind");
  EXPECT_EQ(committed.outcome(), "unavailable");
  EXPECT_EQ(behind.outcome(), "unavailable");
  last_record.reset();
  EXPECT_TRUE(owner.blocks() == kBefore);
  EXPECT_TRUE(owner.commit(checkpoint()).ok());
  EXPECT_TRUE((*s.resume("next")).blocks() == kAfter);
}

TEST_F(Commits, OneThatIsCancelledBeforeItsMarkFailsForSure) {
  const uint64_t call = owner.handle().next_call();
  const Future<uint32_t> committed = nearly_commit();
  owner.handle().cancel({call, call + 1});
  EXPECT_EQ(committed.outcome(), "unavailable");
  last_record.reset();
  EXPECT_TRUE((*s.resume("next")).blocks() == kBefore);
}

TEST_F(Commits, OneWhoseMarkHasLeftIsInDoubtAndIsAdoptedWhole) {
  GatePtr answers;
  {
    const GatePtr marks = s.hold(marks_of_length(23));
    const Future<uint32_t> committed = owner.commit(checkpoint(), 100ms);
    ASSERT_TRUE(s.until_held(marks));
    answers = s.hold(to(owner.host()));
    EXPECT_EQ(committed.outcome(), "in_doubt");
  }
  s.wait(10ms);
  EXPECT_TRUE((*s.resume("next")).blocks() == kAfter);
}

TEST_F(Commits, ThatIsCancelledTooLateLeavesItsBlocksWithoutVersions) {
  const uint64_t call = owner.handle().next_call();
  ASSERT_TRUE(owner.commit({.writes = {{1, kNew}, {4, kNew}, {7, kNew}}}).ok());
  owner.handle().cancel({call, call + 1});
  for (uint32_t index = 0; index < 10; ++index) {
    EXPECT_EQ(owner.handle().info(index).version == 0, index % 3 == 1) << index;
  }
}

TEST_F(Commits, AStewardsRollSendsOneAgainWhole) {
  const Future<uint32_t> committed = nearly_commit();
  restart_without_witness(*s.holders()[0]);
  ASSERT_TRUE(s.until_rolled_to(1));
  EXPECT_TRUE((*s.open("reader")).blocks() == kBefore);
  last_record.reset();
  EXPECT_EQ(*committed, 12U);
  EXPECT_GT(count_of(s, "write.commits_sent_again"), 0U);
  EXPECT_TRUE((*s.resume("next")).blocks() == kAfter);
}

TEST_F(Commits, ThatFollowEachOtherRollBetweenThemAndAreSentOnce) {
  std::vector<Future<uint32_t>> all;
  for (int i = 0; i < 6; ++i) all.push_back(owner.commit(checkpoint()));
  for (const Future<uint32_t>& committed : all) EXPECT_EQ(*committed, 12U);
  EXPECT_GE(s.position(), 1U);
  EXPECT_EQ(count_of(s, "write.commits_sent_again"), 0U);
}

TEST_F(Commits, ABadChangeRefusesAllOfItAndSendsNothing) {
  ASSERT_TRUE(owner.write(9, kOld, {.name = "taken"}).ok());
  const GatePtr puts = s.hold(puts_of(11));
  TextCommit beyond = checkpoint();
  beyond.writes[8] = kNew;
  EXPECT_THAT(owner.commit(beyond).wait().error().message,
              HasSubstr("there is no block 8: the session has 8 blocks after the truncation"));
  EXPECT_EQ(owner.commit({.truncate = 11, .appends = {"a"}}).outcome(), "invalid");
  EXPECT_EQ(owner.commit({.appends = {"a", "b"}, .names = {"twice", "twice"}}).outcome(), "exists");
  EXPECT_EQ(owner.commit({.writes = {{0, "a"}}, .appends = {"b"}, .names = {"taken"}}).outcome(),
            "exists");
  EXPECT_EQ(owner.commit({.appends = {"a"}, .names = {std::string(256, 'n')}}).outcome(),
            "invalid");
  EXPECT_EQ(owner.commit({.truncate = 0, .appends = Texts(kMaxCommitChanges)}).outcome(),
            "invalid");
  EXPECT_TRUE(owner.commit({}).ok());
  EXPECT_TRUE(puts->held().empty());
  EXPECT_TRUE(owner.blocks() == kBefore);
}

TEST_F(Commits, AnAppendTakesTheNameOfABlockThatIsTruncated) {
  ASSERT_TRUE(owner.write(9, kOld, {.name = "state"}).ok());
  ASSERT_TRUE(owner.commit({.truncate = 3, .appends = {"new"}, .names = {"state"}}).ok());
  EXPECT_EQ(*owner.handle().find("state"), 3U);
  ScriptedSession next = *s.resume("next");
  ASSERT_EQ(next.blocks().size(), 4U);
  EXPECT_EQ(*next.handle().find("state"), 3U);
}

TEST_F(Commits, ABlockThatItReplacesLosesItsDemotionAndOneThatItOverwritesKeepsItsPin) {
  ASSERT_TRUE(owner.commit({.writes = {{0, "a"}, {9, "b"}}, .critical = true}).ok());
  ASSERT_TRUE(owner.demote(9).ok());
  const auto ahead = owner.commit({.truncate = 9, .appends = {"c"}, .critical = true});
  ASSERT_TRUE(owner.commit({.writes = {{0, "d"}, {1, "e"}, {9, "f"}}}).ok());
  ScriptedSession next = *s.resume("next");
  ASSERT_EQ(next.blocks().size(), 10U);
  for (uint32_t index = 0; index < 10; ++index) {
    EXPECT_EQ(next.handle().info(index).critical, index == 0 || index == 9) << index;
  }
}

TEST(CommitsWindow, WaitsForParityOnlyIfOldBlocksAreInItAfterwards) {
  Scenario s;
  ScriptedSession owner = filled(s, {.critical_last = 2});
  ASSERT_TRUE(owner.commit({.truncate = 6, .appends = {"a", "b"}}).ok());
  EXPECT_EQ(count_of(s, "write.waits_for_parity"), 0U);
  ASSERT_TRUE(owner.commit({.truncate = 3, .appends = {"c"}}).ok());
  EXPECT_EQ(count_of(s, "write.waits_for_parity"), 1U);
  EXPECT_TRUE(owner.handle().is_window_protected());
  const std::vector<Node*> holders = s.holders();
  for (size_t slot = 0; slot < 3; ++slot) holders[slot]->power_off();
  EXPECT_TRUE(*(*s.resume("next")).read(2) == kOld);
}

TEST(CommitsSize, TheMostChangesGoInOne) {
  Scenario s({.arena_bytes = 16 * kMiB});
  ScriptedSession owner = s.create("owner", {.critical_last = 4});
  TextCommit commit;
  for (size_t i = 0; i < kMaxCommitChanges; ++i) commit.appends.push_back(std::to_string(i));
  commit.names = commit.appends;
  EXPECT_EQ(*owner.commit(commit), kMaxCommitChanges);
  EXPECT_EQ(*(*s.resume("next")).read(kMaxCommitChanges - 1), commit.appends.back());
}

TEST(CommitsSize, OneThatNoNodesHaveRoomForIsFullAndGivesItsMemoryBack) {
  Scenario s({.arena_bytes = 256 * kKiB});
  ScriptedSession owner = filled(s);
  EXPECT_EQ(owner.commit({.truncate = 0, .appends = Texts(1000, kNew)}).outcome(), "full");
  EXPECT_TRUE(owner.blocks() == kBefore);
  EXPECT_TRUE(owner.commit(checkpoint()).ok());
  EXPECT_TRUE((*s.resume("next")).blocks() == kAfter);
}

TEST(CommitsSize, OneThatOutlastsTheTimeToLiveKeepsItsSession) {
  Scenario s({.arena_bytes = kMiB, .limits = {.pipeline_records = 1}});
  ScriptedSession owner = filled(s, {.ttl = 8s});
  s.network().conditions().delay = 50ms;
  s.wait(7s);
  EXPECT_EQ(owner.commit({.appends = Texts(400, "slow")}, 20min).outcome(), "ok");
  EXPECT_GT(s.world().now(), 30s);
  EXPECT_TRUE(s.world().run_until([&] { return !s.manifest(kName); }, 1min));
}

TEST(CommitsSize, OneThatNeedsMostOfEachNodeEvictsIdleSessions) {
  Shape shape{.racks = 14, .arena_bytes = 512 * kKiB, .limits = kShape.limits};
  shape.limits.extent_bytes = kUsualExtentBytes;
  shape.server.founding.mutable_repair()->set_min_idle_ms(5000);
  Scenario s(shape);
  ScriptedSession owner = filled(s);
  for (int i = 0; i < 40; ++i) {
    ScriptedSession idle =
        *ScriptedSession::create(s.client("idle"), std::to_string(i), {.evictable = true});
    ASSERT_TRUE(idle.commit({.appends = Texts(12, kOld)}).ok());
    idle.close();
    s.wait(1s);
  }
  s.wait(1min);
  EXPECT_EQ(owner.commit({.appends = Texts(340, kNew)}, 5min).outcome(), "ok");
}

// The sessions that could be evicted would last beyond its deadline.
TEST(CommitsSize, OneThatNoNodeCouldHoldIsFullAtOnce) {
  Shape shape{.racks = 14, .arena_bytes = 512 * kKiB};
  shape.server.founding.mutable_repair()->set_min_idle_ms(5000);
  Scenario s(shape);
  ScriptedSession owner = filled(s);
  for (int i = 0; i < 40; ++i) {
    ScriptedSession idle =
        *ScriptedSession::create(s.client("idle"), std::to_string(i), {.evictable = true});
    ASSERT_TRUE(idle.append(kOld).ok());
    idle.close();
  }
  s.wait(1min);
  const std::string largest(kMaxBlockBytes, 'x');
  EXPECT_EQ(owner.commit({.appends = {"small", largest}}, 10s).outcome(), "full");
  EXPECT_EQ(owner.append(largest).outcome(), "full");
  for (int i = 0; i < 40; ++i) EXPECT_TRUE(s.manifest(std::to_string(i))) << "evicted in vain";
  EXPECT_EQ(owner.commit({.appends = Texts(1000, kNew)}, 10s).outcome(), "full");
  EXPECT_TRUE(owner.blocks() == kBefore);
}

// It fits the nodes' size, but not beside their reserves. Gateways keep finding sessions to evict.
TEST(CommitsSize, OneThatSeeksRoomUntilItsDeadlineIsFull) {
  Scenario s({.racks = 14, .arena_bytes = 512 * kKiB, .limits = kShape.limits});
  ScriptedSession owner = filled(s);
  s.network().tap([](const Packet& packet) {
    if (replies(Request::kPrepare)(packet) && packet.reply->status() == wire::Reply::FULL)
      const_cast<wire::Reply&>(*packet.reply).set_making_room(true);
  });
  const TextCommit large{.appends = Texts(480, kNew)};
  EXPECT_EQ(owner.commit(large, 10s).outcome(), "full");
  EXPECT_TRUE(owner.blocks() == kBefore);
  ASSERT_TRUE(owner.append("small").ok());
  EXPECT_EQ(owner.commit(large, 3s).outcome(), "unavailable");
}

// A steward outbids records that stay outside the log, but not while more keep coming.
TEST(CommitsSize, OneThatTakesMinutesToSendEnds) {
  Scenario s({.arena_bytes = kMiB, .limits = {.pipeline_records = 1}});
  ScriptedSession owner = filled(s);
  s.network().conditions().delay = 50ms;
  const Future<uint32_t> committed = owner.commit({.appends = Texts(2000, "slow")}, 20min);
  s.wait(10s);
  ASSERT_TRUE((*s.open("reader")).blocks() == kBefore);
  EXPECT_EQ(committed.outcome(), "ok");
  EXPECT_EQ(count_of(s, "write.commits_sent_again"), 0U);
}

}  // namespace
}  // namespace shardkeep::sim
