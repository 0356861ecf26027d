// A stop is allowed only on evidence that the nodes which stay can serve every block.
#include "core/repair/steward/safety.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using testing::HasSubstr;

class Evidence : public RepairTest {
 protected:
  wire::Safety ask_to_stop(const std::string& name) {
    wire::Request request;
    request.mutable_ok_to_stop()->set_name(name);
    return ask(*std::ranges::find_if(cluster().nodes(), &Node::is_answering), request).safety();
  }
  bool may_stop(const std::string& name) {
    const wire::Safety safety = ask_to_stop(name);
    return safety.view() != 0 && repair::is_safe(safety);
  }
  std::string refusal_to_stop(const std::string& name) {
    return repair::why_not_safe(ask_to_stop(name), /*with_names=*/true);
  }
  GatePtr drop_large_packets(const Match& which) {
    return cluster().network().hold(
        which & [](const Packet& packet) { return packet.size_bytes() > 9000; });
  }
};

class LargePackets : public Evidence, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    Shape shape{.racks = GetParam()};
    if (GetParam() < 9) shape.server.founding.set_tolerance(1);
    start(shape);
    leave("s", 1, 1);
    run_for(5s);
    broken = holders("s")[1];
    other = holders("s")[2];
  }

  void expect_only_its_own_stop_to_be_allowed(GatePtr fault) {
    EXPECT_THAT(refusal_to_stop(other->name()), testing::StartsWith(broken->name() + ": large"));
    EXPECT_FALSE(may_stop(other->name()));
    EXPECT_FALSE(repair::is_certain(ask_to_stop(""))) << "`status` must promise no margin";
    EXPECT_TRUE(may_stop(broken->name()));
    fault.reset();
    EXPECT_TRUE(may_stop(other->name()));
  }

  Node* broken = nullptr;
  Node* other = nullptr;
};

TEST_P(LargePackets, ThatOneNodeCannotSendHoldUpTheStopOfAnother) {
  expect_only_its_own_stop_to_be_allowed(drop_large_packets(from(broken->host())));
}

TEST_P(LargePackets, ThatOneNodeCannotReceiveHoldUpTheStopOfAnother) {
  expect_only_its_own_stop_to_be_allowed(drop_large_packets(to(broken->host())));
}

TEST_P(LargePackets, ThatOneNodeDropsKeepAnotherFromGettingReady) {
  GatePtr fault = drop_large_packets(from(broken->host()) | to(broken->host()));
  other->crash();
  other->start();
  EXPECT_FALSE(within(1min, [&] { return other->is_caught_up(); }));
  fault.reset();
  EXPECT_TRUE(within(1min, [&] { return other->is_caught_up(); }));
}

TEST_P(LargePackets, ControlOneBadLinkHoldsUpNothing) {
  const GatePtr fault = drop_large_packets(from(broken->host()) & to(other->host()));
  EXPECT_TRUE(may_stop(""));
}

INSTANTIATE_TEST_SUITE_P(Racks, LargePackets, testing::Values(3, 6, 20));

TEST_F(Evidence, LargePacketsWithinARackProveNothingOfItsUplink) {
  start({.racks = 14, .nodes_per_rack = 3});
  leave("s", 1, 1);
  run_for(5s);
  const Rack* rack = holders("s")[1]->host().rack;
  const GatePtr fault = drop_large_packets([rack](const Packet& packet) {
    return (packet.from->rack == rack) != (packet.to->rack == rack);
  });
  EXPECT_FALSE(may_stop(holders("s")[2]->name()));
  EXPECT_TRUE(may_stop(rack->name));
}

// A salvage can still read the sealed extent. The remains of the open one hold up the stop longer.
TEST_F(Evidence, TheRepairOfASessionThatHasLostItsMajorityHoldsUpAStopUntilItIsDone) {
  const auto is_repaired = [&](const std::string& name) {
    const wire::Safety safety = ask_to_stop(name);
    return safety.view() != 0 && repair::is_whole(safety) && safety.nodes_with_remains() > 0;
  };
  start({.racks = 14, .limits = {.extent_records = 2}});
  leave("s", 0, 3);
  run_for(5s);
  const std::vector<Node*> old = holders_of(cluster(), manifest("s").extents(0));
  for (int slot = 7; slot < 14; ++slot) restart_without_witness(*old[slot]);
  ASSERT_TRUE(within(2min, [&] { return status().lost_blocks() > 0 && is_repaired(""); }));
  GatePtr rebuilds = cluster().network().hold(requests(wire::Request::kRebuild));
  power_cycle({old[0]});
  ASSERT_TRUE(within(1min, [&] { return !rebuilds->held().empty(); }));
  EXPECT_THAT(refusal_to_stop(old[1]->name()), HasSubstr("s: it is being repaired"));
  rebuilds.reset();
  EXPECT_TRUE(within(1min, [&] { return is_repaired(old[1]->name()); }));
  EXPECT_EQ(copies("s")[0], kBulkCopies);
}

// Three holders of a bulk block are down. Nobody can know which of them still have their memory.
class BlockThatMayReturn : public Evidence {
 protected:
  void SetUp() override {
    start({.racks = 30});
    leave("s", 1, 1);
    old = holders("s");
    for (int slot = 0; slot < 3; ++slot) old[slot]->crash();
    run_for(5min);
  }

  void expect_it_back_with_the_memory_of_one() {
    old[0]->wipe();
    old[1]->wipe();
    for (int slot = 0; slot < 3; ++slot) old[slot]->start();
    EXPECT_TRUE(within(2min, [&] { return may_stop(""); }));
    expect_intact("s");
  }

  std::vector<Node*> old;
  int next = 3;
};

TEST_F(BlockThatMayReturn, IsNotDestroyedByRebootsThatWereAllowed) {
  EXPECT_THAT(refusal_to_stop(old[next]->name()), HasSubstr("s: a lost block may come back"));
  for (; next < std::ssize(old); ++next) {
    const bool is_allowed = within(1min, [&] { return may_stop(old[next]->name()); });
    EXPECT_EQ(is_allowed, next >= kBulkCopies) << "slot " << next;
    if (is_allowed) power_cycle({old[next]});
  }
  expect_it_back_with_the_memory_of_one();
}

TEST_F(BlockThatMayReturn, IsNotDestroyedByRebootsThatWaitedForReadiness) {
  power_cycle({old.back()});
  if (within(3min, [&] { return old.back()->is_caught_up(); })) power_cycle({old[next]});
  expect_it_back_with_the_memory_of_one();
  EXPECT_TRUE(within(10s, [&] { return old.back()->is_caught_up(); }));
}

TEST_F(BlockThatMayReturn, HoldsUpNothingOnceTheNodesThatCouldBringItBackAreForgotten) {
  for (int slot = 0; slot < 3; ++slot) {
    steer([&](wire::Steer& s) { s.set_forget(old[slot]->name()); });
    EXPECT_EQ(within(1min, [&] { return may_stop(""); }), slot == 2);
  }
}

TEST_F(BlockThatMayReturn, HoldsUpStopsUntilNodesThatOnlyLostTheirAddressesAreForgotten) {
  for (int slot = 0; slot < 3; ++slot) {
    Node& other = cluster().add_node(old[slot]->rack());
    other.crash();
    other.change_host(old[slot]->host().name, other.rack());
    other.start();
  }
  EXPECT_FALSE(within(1min, [&] { return may_stop(old[next]->name()); }));
  for (int slot = 0; slot < 3; ++slot)
    steer([&](wire::Steer& s) { s.set_forget(old[slot]->name()); });
  EXPECT_TRUE(within(1min, [&] { return may_stop(old[next]->name()); }));
}

TEST_F(BlockThatMayReturn, DoesNotHoldUpTheStopOfANodeThatWasDrained) {
  steer([&](wire::Steer& s) { s.set_drain(old[next]->name()); });
  ASSERT_TRUE(within(1min, [&] { return may_stop(old[next]->name()); }));
  old[next]->power_off();
  for (int slot = 0; slot < 3; ++slot) old[slot]->start();
  run_for(1min);
  expect_intact("s");
}

}  // namespace
}  // namespace shardkeep::sim
