// What a session that has lost its majority holds up, and what it does not.
#include "tests/core/repair/readiness.h"

namespace shardkeep::sim {
namespace {

TEST_F(Readiness, ASessionWithoutAMajorityHoldsUpOnlyItsOwnNodesOnceTheDeadAreForgotten) {
  start({.racks = 24});
  leave("s", 1, 0);
  std::vector<Node*> dead = holders("s");
  dead.resize(8);
  for (Node* node : dead) node->power_off();
  run_for(1min);
  EXPECT_FALSE(may_stop(""));
  for (const Node* node : dead) {
    ASSERT_EQ(steer([&](wire::Steer& s) { s.set_forget(node->name()); }).status(), wire::Reply::OK);
  }
  EXPECT_TRUE(within(2min, [&] { return repair::is_whole(ask_to_stop("")); }));
  EXPECT_GT(status().lost_blocks(), 0) << "`status` must not call it readable";
  for (Node& node : cluster().nodes()) {
    if (!node.is_up()) continue;
    const bool has_it = node.server().store().memory_use().headers() > 0;
    EXPECT_EQ(may_stop(node.name()), !has_it) << node.name();
  }
  remove("s");
  EXPECT_TRUE(within(10s, [&] { return may_stop(""); }));
}

TEST_F(Readiness, AFormerStewardDoesNotObjectForALostSessionWhoseNextStewardHoldsNothing) {
  start({.racks = 14});
  leave("s", 1, 1);
  run_for(10s);
  Node& first = steward("s");
  for (Node& node : cluster().nodes()) node.crash();
  first.power_off();
  for (Node& node : cluster().nodes()) {
    node.lose_witness();
    if (&node != &first) node.start();
  }
  run_for(30s);
  ASSERT_NE(&steward("s"), &first);
  first.power_on();
  EXPECT_TRUE(awaits_only_recoveries(first, 1min)) << first.server().waiting_for();
  EXPECT_TRUE(within(1min, [&] { return status().lost_blocks() > 0; }));
  recover("s");
  EXPECT_TRUE(gets_ready(first)) << first.server().waiting_for();
}

TEST_F(Readiness, WaitsOnlyForTheOperatorBesideLostSessionsAndNotForNodesThatAreDown) {
  start();
  leave_many();
  cluster().nodes().back().power_off();
  // With fewer, an extent could keep a bare majority that includes the node that is down.
  for (size_t i = 0; i < 13; ++i) reboot(cluster().nodes()[i]);
  for (size_t i = 0; i < 13; ++i) EXPECT_TRUE(awaits_only_recoveries(cluster().nodes()[i], 3min));
  ASSERT_TRUE(forget(cluster(), {&cluster().nodes().back()}));
  for (const auto& [session, texts] : written_) remove(session);
  for (size_t i = 0; i < 13; ++i) EXPECT_TRUE(gets_ready(cluster().nodes()[i]));
}

TEST_F(Readiness, WaitsForANodeThatIsDownOnlyIfItCouldCompleteAMajorityAndUntilItIsForgotten) {
  start();
  leave("s", 1, 2);
  const std::vector<Node*> old = holders("s");
  old.back()->power_off();
  const size_t minority = (old.size() - 1) / 2;
  for (size_t i = 0; i < minority; ++i) reboot(*old[i]);
  EXPECT_FALSE(gets_ready(*old[0], 3min));
  EXPECT_THAT(old[0]->server().waiting_for(), testing::HasSubstr("bring them back"));
  ASSERT_EQ(steer([&](wire::Steer& s) { s.set_forget(old.back()->name()); }).status(),
            wire::Reply::OK);
  for (size_t i = 0; i < minority; ++i) EXPECT_TRUE(awaits_only_recoveries(*old[i], 3min));
  recover("s");
  for (size_t i = 0; i < minority; ++i) EXPECT_TRUE(gets_ready(*old[i]));
}

}  // namespace
}  // namespace shardkeep::sim
