// A steward takes the owner's word for a plain append, and looks for itself at everything else.
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using testing::ElementsAre;
using wire::Request;

// The session has one bulk block, and its steward has found all well.
class Receipts : public RepairTest {
 protected:
  ScriptedSession settled(CreateOptions options = {}) {
    start();
    ScriptedSession owner = fill("s", 0, 1, options);
    run_for(1min);
    return owner;
  }
  uint64_t passes() { return count("repair.full_visits") + count("repair.short_visits"); }
  std::map<int, uint64_t> blocks_by_margin() {
    std::map<int, uint64_t> blocks;
    const wire::RepairReport report = status();
    for (const auto& entry : report.margins()) blocks[entry.margin()] += entry.blocks();
    return blocks;
  }
};

TEST_F(Receipts, AppendsAndResumesAreCountedWithoutAPass) {
  ScriptedSession owner = settled();
  const uint64_t before = passes();
  owner.append(text_of("together"));
  ASSERT_TRUE(owner.append(text_of("with this")).ok());
  ScriptedSession heir = *ScriptedSession::resume(cluster().client("heir"), "s");
  ASSERT_TRUE(heir.append(text_of("critical"), {.critical = true}).ok());
  run_for(1min);
  EXPECT_EQ(passes(), before);
  EXPECT_EQ(blocks_by_margin(), (std::map<int, uint64_t>{{2, 3}, {4, 1}}));
}

TEST_F(Receipts, AnAppendThatIsShortOfAFragmentStillGetsItWithinSeconds) {
  ScriptedSession owner = settled();
  GatePtr gate = cluster().network().hold(requests(Request::kPut) & to(hosts_of(holders("s"), 11)));
  ASSERT_TRUE(owner.append(text_of("x"), {.critical = true}).ok());
  gate->drop();
  ASSERT_THAT(copies("s"), ElementsAre(kBulkCopies, 11));
  run_for(2s);
  EXPECT_THAT(copies("s"), ElementsAre(kBulkCopies, kCriticalCopies));
}

TEST_F(Receipts, AHedgedAppendIsStillTrimmedWithinSeconds) {
  ScriptedSession owner = settled();
  GatePtr gate = cluster().network().hold(replies(Request::kPut) & from(holders("s")[3]->host()));
  ASSERT_TRUE(owner.append(text_of("x")).ok());
  gate = nullptr;
  run_for(10ms);
  ASSERT_THAT(copies("s"), ElementsAre(kBulkCopies, kBulkCopies + 1));
  run_for(2s);
  EXPECT_THAT(copies("s"), ElementsAre(kBulkCopies, kBulkCopies));
}

TEST_F(Receipts, OneDoesNotCoverAnEarlierAppendThatTheStewardHasMissed) {
  ScriptedSession owner = settled();
  GatePtr gate = cluster().network().hold(requests(Request::kAccept) & to(steward("s").host()));
  ASSERT_TRUE(owner.append(text_of("missed")).ok());
  run_for(10ms);
  gate->drop();
  gate = nullptr;
  run_for(1s);
  ASSERT_TRUE(owner.append(text_of("seen")).ok());
  run_for(2s);
  EXPECT_EQ(blocks_by_margin(), (std::map<int, uint64_t>{{2, 3}}));
}

TEST_F(Receipts, AnAppendThatNeededNoPassExtendsTheTimeToLiveByThatAndNoMore) {
  ScriptedSession owner = settled({.ttl = 100s});
  ASSERT_TRUE(owner.append(text_of("late")).ok());
  run_for(99s);
  EXPECT_TRUE(cluster().manifest("s"));
  run_for(5s);
  EXPECT_FALSE(cluster().manifest("s"));
}

TEST_F(Receipts, ASessionThatIsWonBackIsInUseEvenIfTheStewardMissedTheResumeInBetween) {
  settled({.ttl = 100s});
  Client& slow = cluster().client("slow");
  Client& quick = cluster().client("quick");
  const GatePtr missed = cluster().network().hold(requests(Request::kAccept) & from(quick.host()) &
                                                  to(steward("s").host()));
  GatePtr unheard = cluster().network().hold(replies(Request::kAccept) & to(slow.host()));
  const auto first = ScriptedSession::resume(slow, "s");
  ASSERT_TRUE(within(1s, [&] { return !unheard->held().empty(); }));
  GatePtr stalled = cluster().network().hold(requests(Request::kPromise) & from(slow.host()));
  run_for(15s);
  ASSERT_TRUE(ScriptedSession::resume(quick, "s").ok());
  unheard.reset();
  stalled.reset();
  ASSERT_TRUE(first.ok());
  run_for(98s);
  EXPECT_TRUE(cluster().manifest("s"));
}

TEST_F(Receipts, AShortAppendIsCompletedWithinSecondsAlthoughItsWriterCannotReachTheSteward) {
  ScriptedSession owner = settled();
  std::vector<Node*> cut_off = holders("s");
  std::iter_swap(cut_off.begin(), std::ranges::find(cut_off, &steward("s")));
  cut_off.resize(cut_off.size() - 11);
  GatePtr cut = cluster().network().cut({&owner.host()}, hosts_of(cut_off));
  ASSERT_TRUE(owner.append(text_of("x"), {.critical = true}).ok());
  owner.client().crash();
  ASSERT_THAT(copies("s"), ElementsAre(kBulkCopies, 11));
  run_for(4s);
  EXPECT_THAT(copies("s"), ElementsAre(kBulkCopies, kCriticalCopies));
}

}  // namespace
}  // namespace shardkeep::sim
