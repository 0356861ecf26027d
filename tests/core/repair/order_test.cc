// In which order repair works, and how fast.
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using wire::Request;

using Order = RepairTest;

// With 14 racks and one more that joins late, all sessions' repair meets in one node.
TEST_F(Order, NoMarginThenResumedThenCriticalThenBulkAcrossSessionsAndStewards) {
  start({.racks = 14});
  steer([](wire::Steer& s) { s.set_paused(true), s.set_cap_bytes_per_s(4 * kBlockBytes); });
  const std::vector<std::string> kinds = {"bulk", "critical", "resumed", "no margin"};
  Node& victim = cluster().nodes()[0];
  std::map<uint64_t, std::string> kind_of_extent;
  for (const std::string& kind : kinds) {
    for (int i = 0, made = 0; made < 2; ++i) {
      const std::string session = kind + std::to_string(i);
      ScriptedSession owner = fill(session, 0, 0);
      const auto nodes = holders(session);
      if (std::ranges::find(nodes, &victim) - nodes.begin() >= 9) continue;
      ++made;
      kind_of_extent[manifest(session).extents(0).id()] = kind;
      const bool critical = kind == "critical" || kind == "resumed";
      for (int block = 0; block < 15; ++block)
        ASSERT_TRUE(owner.append(text_of(kind), {.critical = critical}).ok());
      if (kind == "resumed") resume_and_read(session);
      if (kind != "no margin") continue;
      Request release;
      *release.mutable_release()->mutable_slot() = slot_ref(manifest(session).extents(0), 9);
      for (int block = 0; block < 15; ++block)
        release.mutable_release()->add_superseded()->set_number(block);
      ask(*nodes[9], release);
    }
  }
  Node& newcomer = cluster().add_node("new");
  victim.power_off();
  run_for(2min);
  EXPECT_EQ(count("repair.bytes_moved"), 0);

  std::vector<std::string> order;
  int records = 0;
  cluster().network().tap([&](const Packet& packet) {
    if (!(replies(Request::kRebuild) & from(newcomer.host()))(packet)) return;
    if (packet.reply->status() != wire::Reply::OK) return;
    const wire::Rebuild& done = packet.request->rebuild();
    const std::string& kind = kind_of_extent.at(done.extent());
    // A block that has got one of its two missing fragments from another node has a margin again.
    records += 1 + done.further_size();
    order.push_back(kind == "no margin" && done.sources_size() == 9 ? "bulk" : kind);
  });
  // A node that has yet to hear of the pause's end would refuse its part of a task.
  GatePtr until_all_know = cluster().network().hold(requests(Request::kRebuild));
  steer([](wire::Steer& s) { s.set_paused(false); });
  until_all_know.reset();
  ASSERT_TRUE(within(2min, [&] { return status().degraded_blocks() == 0; }));
  ASSERT_EQ(records, 4 * 2 * 15);
  // The very first starts before the others have been asked for.
  order.erase(order.begin());
  order.erase(std::unique(order.begin(), order.end()), order.end());
  EXPECT_THAT(order, testing::ElementsAre("no margin", "resumed", "critical", "bulk"));
}

TEST_F(Order, AnOperatorCanCapPauseAndReleaseARepairThatIsRunning) {
  start({.racks = 15});
  leave("s", 0, 100);
  steer([](wire::Steer& s) { s.set_cap_bytes_per_s(2 * kBlockBytes), s.set_eager(true); });
  holders("s")[0]->power_off();
  ASSERT_TRUE(within(10s, [&] { return count("repair.bytes_moved") > 0; }));
  run_for(10s);
  EXPECT_NEAR(count("repair.bytes_moved") / kBlockBytes, 21, 1);
  EXPECT_NEAR(status().bytes_left() / kFragmentBytes, 90, 12);

  steer([](wire::Steer& s) { s.set_paused(true); });
  const uint64_t moved = count("repair.bytes_moved");
  run_for(5min);
  EXPECT_EQ(count("repair.bytes_moved"), moved);
  EXPECT_EQ(status().degraded_blocks(), 100 - moved / kBlockBytes);

  steer([](wire::Steer& s) { s.set_paused(false), s.set_cap_bytes_per_s(0); });
  EXPECT_TRUE(within(1s, [&] { return is_whole("s"); }));
}

TEST_F(Order, AResumeDoesNotWaitForARepairThatCrawls) {
  start();
  leave("s", 20, 20);
  steer([](wire::Steer& s) { s.set_cap_bytes_per_s(kBlockBytes / 4); });
  const auto old = holders("s");
  for (int i = 0; i < 2; ++i) old[i]->power_off();
  ASSERT_TRUE(within(10s, [&] { return count("repair.bytes_moved") > 0; }));
  expect_intact("s");
  EXPECT_LE(count("repair.bytes_decoded"), 4 * kBlockBytes);
}

TEST_F(Order, AWriteIsLookedAtWithinSecondsWhileALongRepairRuns) {
  start();
  ScriptedSession owner = fill("s", 0, 200);
  steer([](wire::Steer& s) { s.set_cap_bytes_per_s(kBlockBytes), s.set_eager(true); });
  holders("s")[0]->power_off();
  ASSERT_TRUE(within(10s, [&] { return count("repair.bytes_rebuilt") > 0; }));
  ASSERT_TRUE(owner.append(text_of("new")).ok());
  const auto is_counted = [&] {
    uint64_t blocks = 0;
    const wire::RepairReport report = status();
    for (const auto& entry : report.margins()) blocks += entry.blocks();
    return blocks == 201;
  };
  EXPECT_TRUE(within(25s, is_counted));
  EXPECT_GT(status().degraded_blocks(), 100);
}

TEST_F(Order, ABlockThatTakesMinutesToFetchIsRebuiltAllTheSame) {
  start({.racks = 15, .arena_bytes = kMiB});
  ScriptedSession owner = fill("s", 0, 0);
  ASSERT_TRUE(owner.append(text_of("large", 2 * kMiB)).ok());
  steer([](wire::Steer& s) { s.set_eager(true); });
  GatePtr pieces = cluster().network().hold(requests(Request::kGet));
  holders("s")[0]->power_off();
  // One request is let through every 600 ms, as if the window were at its floor.
  for (int i = 0; i < 400 && count("repair.bytes_rebuilt") == 0; ++i) {
    run_for(600ms);
    bool first = true;
    pieces->release([&](const Packet& p) {
      return p.request->get().length() == 0 || std::exchange(first, false);
    });
  }

  EXPECT_GT(cluster().world().now(), 80s);
  EXPECT_THAT(copies("s"), testing::ElementsAre(kBulkCopies));
}

TEST_F(Order, BlocksThatHaveAMarginAreRebuiltOnMachinesThatAreLateWithEveryPacket) {
  constexpr size_t kBlocks = 64;
  start({.racks = 14, .arena_bytes = 32 * kMiB});
  ScriptedSession owner = fill("s", 0, 0);
  for (size_t i = 0; i < kBlocks; ++i) ASSERT_TRUE(owner.append(text_of("b", kMiB)).ok());
  ASSERT_THAT(owner.blocks(), testing::SizeIs(kBlocks));
  Node& victim = *holders("s")[0];
  for (Node& node : cluster().nodes()) node.host().extra_delay = 40ms;
  victim.power_off();
  victim.power_on();
  EXPECT_TRUE(within(1min, [&] { return count("repair.bytes_rebuilt") >= kBlocks * kMiB / 8; }));
}

TEST_F(Order, ANewHolderWithASlowLinkLeavesMostOfTheReadingToTheOtherHolders) {
  constexpr size_t kBlocks = 40;
  start({.racks = 14, .arena_bytes = 8 * kMiB});
  ScriptedSession owner = fill("s", 0, 0);
  for (size_t i = 0; i < kBlocks; ++i) ASSERT_TRUE(owner.append(text_of("b", kMiB / 2)).ok());
  Node& newcomer = cluster().add_node("new");
  newcomer.host().in.set_rate(kMiB);
  size_t bytes_received = 0;
  cluster().network().tap([&](const Packet& packet) {
    if ((replies(Request::kGet) & to(newcomer.host()))(packet)) {
      bytes_received += packet.request->get().length();
    }
  });
  steer([](wire::Steer& s) { s.set_eager(true); });
  holders("s")[0]->power_off();
  ASSERT_TRUE(within(1min, [&] { return count("repair.bytes_rebuilt") == kBlocks * kMiB / 16; }));
  EXPECT_LT(bytes_received, kBlocks * kMiB / 2 / 3);
}

TEST_F(Order, StatusCountsBlocksByTheirMargin) {
  start();
  leave("s", 2, 3);
  const auto margins = [&] {
    std::map<uint32_t, uint64_t> blocks;
    const wire::RepairReport report = status();
    for (const auto& entry : report.margins()) blocks[entry.margin()] += entry.blocks();
    return blocks;
  };
  using testing::Pair;
  run_for(3s);
  EXPECT_THAT(margins(), testing::ElementsAre(Pair(2, 3), Pair(4, 2)));
  holders("s")[0]->power_off();
  run_for(10s);
  EXPECT_THAT(margins(), testing::ElementsAre(Pair(1, 3), Pair(3, 2)));
  EXPECT_EQ(status().bytes_left(), 5 * kFragmentBytes);
}

}  // namespace
}  // namespace shardkeep::sim
