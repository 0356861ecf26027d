// What `status` says of losses, of idle repair and of drains is so at the time.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class TrueReports : public Operated {
 protected:
  void cut_all_power() {
    std::vector<Node*> all;
    for (Node& node : cluster().nodes()) all.push_back(&node);
    power_cycle(all);
    run_for(10s);
  }
  void import(const std::string& session) {
    ScriptedSession draft = fill(session, 1, 0, {.draft = true});
    Future<Ok> published(cluster().world());
    draft.handle().publish({.kind = Change::Kind::kNothing}, /*replaces=*/true, kScriptTimeout,
                           published.callback());
    ASSERT_TRUE(published.ok());
    draft.close();
  }
  bool is_called_lost(const std::string& session) {
    return RepairTotals(report()).troubles.contains(session);
  }
};

TEST_F(TrueReports, ASessionThatWasRestoredFromItsExportIsNotCalledLost) {
  start(three_racks());
  fill("s", 1, 0).close();
  for (int loss = 0; loss < 2; ++loss) {
    cut_all_power();
    ASSERT_TRUE(within(1min, [&] { return RepairTotals(report()).lost_blocks > 0; }));
    import("s");
    EXPECT_TRUE(within(20s, [&] { return RepairTotals(report()).lost_blocks == 0; }));
    EXPECT_THAT(RepairTotals(report()).troubles, testing::IsEmpty());
  }
}

// A sweep of these takes 20 s.
TEST_F(TrueReports, NorUntilTheSweepOfManySessionsComesRoundToIt) {
  Shape shape = three_racks();
  shape.arena_bytes = 16 * kMiB;
  start(shape);
  fill("s", 1, 0).close();
  cut_all_power();
  for (int i = 0; i < 4000; ++i)
    (*ScriptedSession::create(cluster().client("others"), "t" + std::to_string(i))).close();
  const uint64_t sweeps = count("repair.orphan_sweeps");
  ASSERT_TRUE(within(1min, [&] { return count("repair.orphan_sweeps") > sweeps; }));
  run_for(7s);
  ASSERT_TRUE(is_called_lost("s"));
  ASSERT_TRUE(ScriptedSession::remove(cluster().client("operator"), "s").ok());
  fill("s", 1, 0);
  run_for(4s);
  EXPECT_FALSE(is_called_lost("s"));
}

TEST_F(TrueReports, RepairIsNotIdleWhileSessionsLackVotes) {
  start({.racks = 9});
  leave("s", 1, 0);
  const std::vector<Node*> old = holders("s");
  for (const int slot : {7, 8}) old[slot]->power_off();
  run_for(5min);
  const ClusterReport seen = report();
  EXPECT_EQ(RepairTotals(seen).is_idle(), seen.safety.margin() >= 3);
  for (const int slot : {7, 8}) old[slot]->power_on();
  EXPECT_TRUE(within(1min, [&] { return RepairTotals(report()).is_idle(); }));
}

TEST_F(TrueReports, ColdSessionsAreLostOnlyIfTooManyDisksAreBlank) {
  for (const int blank : {1, 2, 3}) {
    Shape shape = three_racks();
    shape.disk_bytes = 4 * kMiB;
    start(shape);
    for (int i = 0; i < 12; ++i) leave(std::to_string(i), 1, 0);
    const GatePtr no_roll = cluster().network().hold(requests(Request::kPrepare));
    for (Node& node : cluster().nodes()) node.power_off();
    for (int i = 0; i < blank; ++i) cluster().nodes()[i].drive().set_image({});
    for (Node& node : cluster().nodes()) node.power_on();
    run_for(2min);
    EXPECT_EQ(RepairTotals(report()).lost_blocks, blank == 1 ? 0 : 12) << blank;
  }
}

TEST_F(TrueReports, NoMoreMemoryIsUsedThanThereIs) {
  start(three_racks());
  ScriptedSession session = fill("s", 0, 0);
  while (session.append("x").ok()) continue;
  const wire::MemoryUse memory = report().memory;
  EXPECT_GT(used_bytes(memory), memory.capacity_bytes() / 2);
  EXPECT_LE(used_bytes(memory) + memory.free_bytes(), memory.capacity_bytes());
}

TEST_F(TrueReports, TheDrainOfAZoneIsRefusedSinceItWouldMoveNothing) {
  start({.racks = 18, .zones = 9});
  const std::string zone = cluster().nodes()[1].zone();
  const wire::Reply reply = steer([&](wire::Steer& s) { s.set_drain(zone); });
  EXPECT_EQ(reply.status(), wire::Reply::INVALID);
  EXPECT_THAT(reply.detail(), testing::HasSubstr("drain each of its racks"));
  EXPECT_EQ(cluster().settings().repair().drained_size(), 0);
}

}  // namespace
}  // namespace shardkeep::sim
