// Repair comes to an end, and its verdicts hold, beside sessions and networks that never rest.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class Restless : public Operated, public testing::WithParamInterface<int> {};

TEST_P(Restless, ASessionWithAWindowThatKeepsRollingHoldsUpNoDrain) {
  Shape shape{.racks = 18, .arena_bytes = 4 * kMiB};
  shape.limits.extent_records = 4;
  start(shape, GetParam());
  ScriptedSession session = fill("s", 0, 8, {.critical_last = 2});
  const Node& drained = *holders_of(cluster(), manifest("s").extents(0))[0];
  drain(drained);
  const Duration limit = cluster().world().now() + 1min;
  while (names("s", drained) && cluster().world().now() < limit) {
    ASSERT_TRUE(session.write(7, "again").ok());
    run_for(GetParam() % 4 * 5ms);
  }
  EXPECT_FALSE(names("s", drained));
}

TEST_P(Restless, AClusterIsWholeSoonAfterAPartitionHeals) {
  start({.racks = 9 + GetParam() % 10}, GetParam());
  std::vector<ScriptedSession> sessions;
  for (int i = 0; i < 6; ++i) sessions.push_back(fill(std::to_string(i), 1, 1));
  const auto side = hosts_of(holders("0"), GetParam() % 3, 1 + GetParam() % 7);
  GatePtr cut = cluster().network().isolate(side);
  for (ScriptedSession& session : sessions) session.append(text_of("meanwhile"));
  run_for(GetParam() * 37 % 200 * 1s);
  if (GetParam() % 2 == 0) cut->break_off();
  cut = nullptr;
  run_for(5s);
  EXPECT_TRUE(within(1min, [&] { return repair::is_safe(report().safety); }));
}

TEST_P(Restless, AStopThatIsAllowedAsALostBlocksHolderReturnsLosesNothing) {
  start({.racks = 14 + GetParam() % 2 * 4}, GetParam());
  leave("s", 0, 2);
  const std::vector<Node*> old = holders("s");
  old[2]->crash();
  power_cycle({old[0], old[1]});
  run_for(GetParam() * 37 % 200 * 1s);
  old[2]->start();
  run_for(GetParam() * 7 % 100 * 1ms);
  ASSERT_TRUE(within(5min, [&] { return may_stop(*old[3]); }));
  old[3]->power_off();
  old[4]->power_off();
  expect_intact("s");
}

TEST_P(Restless, StopsThatAreAllowedBesideOneBadLinkLoseNothing) {
  start({.racks = 14 + GetParam() % 2 * 4, .arena_bytes = 4 * kMiB}, GetParam());
  ScriptedSession session = fill("s", 0, 0);
  written_["s"] = {text_of("large", 64 * kKiB)};
  ASSERT_TRUE(session.append(written_["s"][0]).ok());
  const std::vector<Node*> old = holders("s");
  Host& one = steward("s").host();
  Host& other = holders_but(steward("s"))[GetParam() % 9]->host();
  const GatePtr small_mtu =
      cluster().network().hold(((from(one) & to(other)) | (from(other) & to(one))) &
                               [](const Packet& packet) { return packet.size_bytes() > 4000; });
  for (Node* node : old) {
    ASSERT_TRUE(within(5min, [&] { return may_stop(*node); })) << status().DebugString();
    EXPECT_THAT(copies("s"), testing::ElementsAre(testing::Ge(kBulkCopies)));
    power_cycle({node});
  }
  expect_intact("s");
}

INSTANTIATE_TEST_SUITE_P(Seeds, Restless, testing::Range(1, 9));

}  // namespace
}  // namespace shardkeep::sim
