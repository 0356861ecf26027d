// Blocks' versions, and restores that fetch only what a buffer lacks (R19).
#include "core/session/restore.h"
#include "tests/scenarios/hidden_headers.h"

namespace shardkeep::sim {
namespace {

class Versions : public testing::Test {
 protected:
  ScriptedSession with_blocks(const std::vector<std::string>& texts) {
    ScriptedSession owner = s.create("a");
    for (const std::string& text : texts) EXPECT_TRUE(owner.append(text).ok());
    return owner;
  }

  Future<size_t> start(const ScriptedSession& session, uint32_t first = 0) {
    Future<size_t> restored(s.world());
    running = std::make_shared<Restore>(std::as_writable_bytes(std::span(buffer)),
                                        RestoreOptions{.first = first, .have = &have});
    running->start(session.handle(), session.client().context().runtime.clock, kScriptTimeout,
                   restored.callback());
    return restored;
  }

  // What the buffer then holds, or the error's name.
  std::string restore(const ScriptedSession& session, uint32_t first = 0) {
    const Future<size_t> restored = start(session, first);
    return restored.ok() ? buffer.substr(0, *restored) : restored.outcome();
  }

  // Changes bytes that `have` vouches for. They stay so unless their block is fetched.
  void tag(size_t offset) { buffer[offset] = '#'; }

  static uint64_t version(const ScriptedSession& session, uint32_t index) {
    return session.handle().log().table().info(index).version;
  }

  std::string buffer = std::string(100, '?');
  std::vector<HeldBlock> have;
  Scenario s{{.limits = {.extent_records = 64, .records_listed_at_once = 50, .sparse_extents = 0}}};
  std::shared_ptr<Restore> running;
};

TEST_F(Versions, AnOverwriteOfTheSameSizeIsFetchedAndNothingElse) {
  ScriptedSession owner = with_blocks({"aa", "bb", "cc"});
  ASSERT_EQ(restore(*s.open("b")), "aabbcc");
  tag(0), tag(4);
  ASSERT_TRUE(owner.write(1, "BB").ok() && owner.append("dd").ok());
  EXPECT_EQ(restore(*s.resume("b")), "#aBB#cdd");
}

TEST_F(Versions, BlocksBehindOneThatChangesItsSizeAreShiftedAndNotFetched) {
  ScriptedSession owner = with_blocks({"a", "bbb", "ccc", "dddddd", "eee", "fff"});
  ASSERT_EQ(restore(owner), "abbbcccddddddeeefff");
  tag(1), tag(4), tag(13), tag(16);
  ASSERT_TRUE(owner.write(0, "AAA").ok() && owner.write(3, "DD").ok());
  EXPECT_EQ(restore(owner), "AAA#bb#ccDD#ee#ff");
  EXPECT_EQ(restore(owner, /*first=*/4), "#ee#ff");
  EXPECT_EQ(restore(owner), "AAAbbbcccDD#ee#ff");
}

TEST_F(Versions, MuchIsShiftedInStepsAndACancellationInBetweenLeavesATrueAccount) {
  std::vector<std::string> texts{"a"};
  std::string rest;
  for (const char letter : {'b', 'c', 'd', 'e'}) rest += texts.emplace_back(3 * kMiB, letter);
  Scenario roomy({.arena_bytes = 8 * kMiB});
  ScriptedSession owner = roomy.create("a");
  for (const std::string& text : texts) ASSERT_TRUE(owner.append(text).ok());
  buffer.resize(13 * kMiB);
  const auto has_restored = [&](const std::string& expected) {
    const Future<size_t> restored = start(owner);
    return roomy.world().run_until([&] { return restored.is_ready(); }) &&
           buffer.substr(0, *restored) == expected;
  };
  ASSERT_TRUE(has_restored("a" + rest));
  tag(rest.size());
  ASSERT_TRUE(owner.write(0, "AA").ok());
  EXPECT_TRUE(has_restored("AA" + rest.substr(0, rest.size() - 1) + "#"));

  buffer[rest.size() + 1] = 'e';
  ASSERT_TRUE(owner.write(0, "").ok());
  const Future<size_t> cancelled = start(owner);
  ASSERT_TRUE(roomy.world().run_until([&] { return have[0].size == 0; }));
  running->cancel();
  roomy.wait(1s);
  EXPECT_EQ(cancelled.outcome(), "unavailable");
  EXPECT_TRUE(have[1].version != 0 && have[4].version == 0);
  EXPECT_TRUE(has_restored(rest));
}

TEST_F(Versions, NoneComesBackAfterATruncationOrInANewSessionOfTheName) {
  ScriptedSession owner = with_blocks({"one"});
  ASSERT_EQ(restore(owner), "one");
  ASSERT_TRUE(owner.truncate(0).ok() && owner.append("two").ok());
  std::vector<HeldBlock> of_the_first = have;
  EXPECT_EQ(restore(owner), "two");
  ASSERT_TRUE(ScriptedSession::remove(s.client("a"), kName).ok());
  have = of_the_first;
  EXPECT_EQ(restore(with_blocks({"new"})), "new");
}

TEST_F(Versions, NoneComesBackAfterARecoveryThatLosesTheWrite) {
  ASSERT_EQ(restore(with_blocks({"one"})), "one");
  power_cycle(s.holders());
  s.wait(30s);
  const Future<Recovery> recovery(s.world());
  s.client("b").recover(kName, {}, kScriptTimeout, recovery.callback());
  ASSERT_EQ((*recovery).blocks, 0);
  ScriptedSession heir = *s.resume("b");
  ASSERT_TRUE(heir.append("two").ok());
  EXPECT_EQ(restore(heir), "two");
}

TEST_F(Versions, CompactionDemotionAndRepairKeepThem) {
  ScriptedSession owner = with_blocks({"busy"});
  ASSERT_TRUE(owner.append("still", kCritical).ok());
  const uint64_t written = version(owner, 1);
  const auto place = [&] { return owner.handle().log().table().version(1)->place; };
  for (int copies = 0; copies < 2; ++copies) {
    const LogPlace before = place();
    for (int i = 0; i < 2000 && place() == before; ++i) ASSERT_TRUE(owner.write(0, "busy").ok());
    ASSERT_NE(place(), before);
  }
  ASSERT_TRUE(owner.demote(1).ok());
  restart_empty(*s.holders()[0]);
  s.wait(2min);
  EXPECT_EQ(version(owner, 1), written);
  EXPECT_EQ(version(*s.resume("b"), 1), written);
}

TEST_F(Versions, ABlockBehindAGapIsNotTakenForTheOneThatIsHeld) {
  ScriptedSession owner = with_blocks({"old"});
  const ScriptedSession reader = *s.open("b");
  ASSERT_EQ(restore(reader), "old");
  ASSERT_TRUE(owner.write(0, "new").ok());
  GatePtr gap = hide_headers(s, "b");
  EXPECT_EQ(restore(reader), "lost_for_now");
  gap.reset();
  EXPECT_EQ(restore(reader), "new");
}

TEST_F(Versions, ADeposedOwnerIsFencedEvenIfItHasEveryBlock) {
  const ScriptedSession owner = with_blocks({"one"});
  ASSERT_EQ(restore(owner), "one");
  ASSERT_TRUE(s.resume("b").ok());
  EXPECT_EQ(restore(owner), "fenced");
}

TEST_F(Versions, ATakeoverBesideAReaderListsOnlyWhatIsNewToThat) {
  ScriptedSession owner = with_blocks(std::vector<std::string>(90, "."));
  ScriptedSession ahead = *s.open("b");
  ASSERT_EQ(restore(ahead), std::string(90, '.'));
  ASSERT_TRUE(owner.truncate(88).ok() && owner.append("z").ok());
  for (int i = 0; i < 40; ++i) ASSERT_TRUE(owner.write(0, "a").ok());
  const uint64_t known = s.manifest(kName)->extents(0).id();
  const GatePtr listings =
      s.hold(requests(Request::kList) & from(ahead.host()) &
             [known](const Packet& sent) { return sent.request->list().slot().extent() == known; });
  EXPECT_EQ(restore(*s.resume("b")), "a" + std::string(87, '.') + "z");
  EXPECT_TRUE(listings->held().empty());
  EXPECT_EQ(*ahead.read(88), "z");
}

TEST_F(Versions, AFailedRestoreKeepsWhatWasCurrent) {
  ScriptedSession owner = with_blocks({"aa", "bb", "cc"});
  ASSERT_EQ(restore(owner), "aabbcc");
  tag(2);
  ASSERT_TRUE(owner.write(0, "AA").ok() && owner.write(2, "CC").ok());
  GatePtr outage = s.hold(from(owner.host()) & ~requests(Request::kAccept));
  EXPECT_FALSE(start(owner).ok());
  outage.reset();
  EXPECT_EQ(restore(owner), "AA#bCC");
}

TEST_F(Versions, AnAccountThatCannotBeOfTheBufferIsRefusedAndLeftAlone) {
  const ScriptedSession owner = with_blocks({"aa"});
  for (const std::vector<HeldBlock>& wrong :
       {std::vector<HeldBlock>{{0, 101, 1}}, {{1, 1, 1}, {1, 1, 2}}}) {
    have = wrong;
    EXPECT_EQ(restore(owner), "invalid");
    EXPECT_EQ(have, wrong);
  }
  EXPECT_EQ(buffer, std::string(100, '?'));
}

}  // namespace
}  // namespace shardkeep::sim
