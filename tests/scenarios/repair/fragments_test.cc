// Repair that frees a fragment too soon, or overlooks that one is missing.
#include "sim/cluster/arena_snapshot.h"
#include "tests/rig/arena.h"
#include "tests/scenarios/procedures.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using Texts = std::vector<std::string>;

// While an extent has a lost block, every slot whose holder has died keeps two nodes: the dead one
// and its replacement. If the replacements are silent for a few seconds, repair must not drop them,
// because they would free their fragments when they return.
class EarlierLoss : public testing::Test {
 protected:
  void write(bool with_a_block_to_lose) {
    ASSERT_TRUE(a.append("critical", kCritical).ok());
    ASSERT_TRUE(a.append("doomed", {.critical = !with_a_block_to_lose}).ok());
    // One holder restarts during this append, so the block uses a spare slot in its place.
    first[2]->crash();
    ASSERT_TRUE(a.append("survivor").ok());
    first[2]->start();
    s.wait(1min);
  }

  // The machines never return, and repair has all the time that it needs.
  void lose_for_good(const std::vector<int>& slots) {
    for (const int slot : slots) first[slot]->power_off();
    s.wait(10min);
  }

  // Their memory stays as it is.
  void crash_for_half_a_minute(int slots) {
    const auto now = holders_of(s, s.manifest(kName)->extents(0));
    for (int slot = 0; slot < slots; ++slot) now[slot]->crash();
    s.wait(30s);
    for (int slot = 0; slot < slots; ++slot) now[slot]->start();
    s.wait(5min);
  }

  Scenario s{{.racks = 24}};
  ScriptedSession a = s.create("a");
  const std::vector<Node*> first = s.holders();
};

TEST_F(EarlierLoss, ProcessCrashesDoNotDestroyABulkBlockThatSurvivedIt) {
  write(/*with_a_block_to_lose=*/true);
  lose_for_good({0, 1, 2});
  lose_for_good({3});
  ASSERT_THAT((*s.open("before")).blocks(), ElementsAre("critical", "<lost_for_now>", "survivor"));
  crash_for_half_a_minute(4);
  EXPECT_THAT((*s.open("after")).blocks(), ElementsAre("critical", "<lost_for_now>", "survivor"));
}

// An empty block always counts as readable, so repair then drops any number of replacements.
TEST_F(EarlierLoss, ProcessCrashesDoNotDestroyACriticalBlockThatSurvivedIt) {
  write(/*with_a_block_to_lose=*/true);
  ASSERT_TRUE(a.append("", kCritical).ok());
  lose_for_good({0, 1, 2});
  lose_for_good({3, 4});
  ASSERT_THAT((*s.open("before")).blocks(),
              ElementsAre("critical", "<lost_for_now>", "survivor", ""));
  crash_for_half_a_minute(5);
  EXPECT_THAT((*s.open("after")).blocks(),
              ElementsAre("critical", "<lost_for_now>", "survivor", ""));
}

TEST_F(EarlierLoss, ControlWithoutOneTheSameCrashesLoseNothing) {
  write(/*with_a_block_to_lose=*/false);
  lose_for_good({0, 1, 2});
  lose_for_good({3});
  crash_for_half_a_minute(4);
  EXPECT_THAT((*s.open("after")).blocks(), ElementsAre("critical", "doomed", "survivor"));
}

// A machine is counted as down, answers the steward's listing, and then dies before gossip has it
// up again. The pass has found the session whole, and the death is no news to the member list.
// Repair must not wait for its routine pass, 5 to 15 minutes later.
class LastGasp : public testing::Test {
 protected:
  Texts after_one_rack_and_two(bool with_a_last_answer) {
    EXPECT_TRUE(s.create("a").append("bulk").ok());
    s.wait(40s);
    const std::vector<Node*> first = s.holders();
    GatePtr outage = s.network().isolate({&first[0]->host()});
    const auto is_listing = [](const PacketPtr& sent) { return requests(Request::kList)(*sent); };
    s.world().run_until([&] { return std::ranges::any_of(outage->held(), is_listing); });
    if (with_a_last_answer) {
      outage.reset();
      s.wait(10ms);
    }
    first[0]->power_off();
    s.wait(4min);

    EXPECT_EQ(headline_of(status(s)), "Everything is readable, and any 2 more racks may fail.");
    first[1]->power_off();
    first[2]->power_off();
    return (*s.resume("b")).blocks();
  }

  Scenario s;
};

TEST_F(LastGasp, DoesNotHideADeadRackFromRepairAndStatus) {
  EXPECT_THAT(after_one_rack_and_two(true), ElementsAre("bulk"));
}

TEST_F(LastGasp, ControlARackThatDiesAtOnceIsNoticedByRepairAndStatus) {
  EXPECT_THAT(after_one_rack_and_two(false), ElementsAre("bulk"));
}

// A slot has two nodes, and both list the fragment. Repair may give up one only after the other has
// verified its copy.
class TwoCopies : public testing::Test {
 protected:
  Texts after_a_return(bool corrupt) {
    ScriptedSession a = s.create("a");
    EXPECT_TRUE(a.append("survivor").ok());
    const std::vector<Node*> first = s.holders();
    // One holder is away for so long that its fragment is rebuilt elsewhere. The write to etcd that
    // would retire it is late.
    first[0]->crash();
    const GatePtr rebuilding = s.hold(replies(Request::kRebuild));
    EXPECT_TRUE(s.world().run_until([&] { return !rebuilding->held().empty(); }, 5min));
    s.stop_etcd();
    // Two racks are lost, which a bulk block tolerates, and the first holder returns.
    first[1]->power_off();
    first[2]->power_off();
    if (corrupt)
      first[0]->memory()[list_fragments(first[0]->memory())->at(0).offset] ^= std::byte{1};
    first[0]->start();
    EXPECT_EQ(
        std::ranges::count(ArenaSnapshot(s).fragments(), true, &ArenaSnapshot::Fragment::intact),
        corrupt ? 8 : 9);
    s.thaw_etcd();
    s.wait(5min);
    return (*s.open("after")).blocks();
  }

  Scenario s;
};

TEST_F(TwoCopies, TheOnlyGoodOneIsNotFreed) {
  EXPECT_THAT(after_a_return(true), ElementsAre("survivor"));
}
TEST_F(TwoCopies, ControlOneOfTwoGoodOnesIsKept) {
  EXPECT_THAT(after_a_return(false), ElementsAre("survivor"));
}

// A scrubber that began at the first fragment after every start would never reach the later ones.
TEST(Scrubber, MakesProgressOnANodeThatKeepsRestarting) {
  Shape shape{.racks = 14};
  shape.server.founding.set_tolerance(2);  // Bulk blocks survive one rack.
  Scenario s(shape);
  ASSERT_TRUE(s.create("a").append("a0").ok());
  const auto holders = s.holders();
  const auto fragments = list_fragments(holders[8]->memory());
  holders[8]->memory()[fragments->at(0).offset] ^= std::byte{1};
  for (int i = 0; i < 360; ++i) {  // For an hour.
    holders[8]->crash();
    holders[8]->start();
    s.wait(10s);
  }
  ASSERT_TRUE(holders[8]->is_caught_up());  // So the next node may be rebooted.
  restart_empty(*holders[0]);
  s.wait(1min);
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0"));
}

}  // namespace
}  // namespace shardkeep::sim
