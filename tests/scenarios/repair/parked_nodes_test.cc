// A node returns with the fragment that a lost block needs, and its steward misses it.
#include "core/repair/steward/safety.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

// Three holders of a bulk block have crashed, and their slots have new nodes beside them.
class ReturningNode : public RepairTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start({.racks = 30}, GetParam());
    leave("s", 1, 1);
    old = holders("s");
    for (int slot = 0; slot < 3; ++slot) old[slot]->crash();
    run_for(10min);
  }

  wire::Slot first_slot() { return manifest("s").extents(0).slots(0); }
  Node& first_holder() { return *cluster().find_node(NodeId{first_slot().holder().node()}); }
  void drain_first_holder() {
    steer([name = first_holder().name()](wire::Steer& s) { s.set_drain(name); });
  }

  // The node goes on answering everything else, so it counts as up.
  GatePtr hold_listings_of(Node& node) {
    return cluster().network().hold(
        [&node, extent = manifest("s").extents(0).id()](const Packet& packet) {
          return packet.to == &node.host() && requests(wire::Request::kList)(packet) &&
                 packet.request->list().slot().extent() == extent;
        });
  }

  // The pass has found the node silent, and waits for a holder that has no fragment.
  void return_during_the_pass_that_parks_it() {
    GatePtr slow = hold_listings_of(*old.back());
    drain_first_holder();
    ASSERT_TRUE(within(5s, [&] { return !slow->held().empty(); }));
    run_for(1500ms);
    old[0]->start();
    run_for(1500ms);
    ASSERT_EQ(first_slot().parked_size(), 0);
    slow.reset();
    ASSERT_TRUE(cluster().world().run_until([&] { return first_slot().parked_size() == 1; }, 5s));
  }

  wire::Reply ask_to_stop(size_t slot = 3) {
    wire::Request request;
    request.mutable_ok_to_stop()->set_name(old[slot]->name());
    return ask(*old[4], request);
  }

  bool may_stop(size_t slot = 3) {
    const wire::Reply reply = ask_to_stop(slot);
    return reply.has_safety() && repair::is_safe(reply.safety());
  }

  // Readers get the block from that node all the while, so a reboot would destroy it.
  void expect_stops_to_be_refused_with_advice() {
    for (int i = 0; i < 200; ++i, run_for(7s)) ASSERT_FALSE(may_stop());
    EXPECT_THAT(repair::why_not_safe(ask_to_stop().safety(), /*with_names=*/true),
                testing::HasSubstr("restart that node"));
  }

  void expect_an_allowed_reboot_to_lose_nothing() {
    ASSERT_TRUE(within(1min, [&] { return may_stop(); }));
    power_cycle({old[3]});
    expect_intact("s");
  }

  // All but those that would cost the lost block a fragment.
  void expect_stops_to_be_allowed_again() {
    ASSERT_TRUE(within(3min, [&] { return may_stop(kBulkCopies); }));
    for (int i = 0; i < 6; ++i, run_for(10s)) EXPECT_TRUE(may_stop(kBulkCopies));
    EXPECT_TRUE(repair::is_whole(ask_to_stop().safety()));
    EXPECT_FALSE(may_stop());
    EXPECT_TRUE(names("s", *old[0]));
  }

  std::vector<Node*> old;
};

TEST_P(ReturningNode, ThatIsParkedAsItReturnsIsRecalledBeforeAStopIsAllowed) {
  return_during_the_pass_that_parks_it();
  expect_an_allowed_reboot_to_lose_nothing();
}

TEST_P(ReturningNode, ControlThatReturnsAfterThePassIsRecalledBeforeAStopIsAllowed) {
  drain_first_holder();
  run_for(1min);
  ASSERT_EQ(first_slot().parked_size(), 1);
  old[0]->start();
  run_for(3s);
  expect_an_allowed_reboot_to_lose_nothing();
}

TEST_P(ReturningNode, ThatIsRecalledAndMissesAListingIsAskedAgainBeforeAStopIsAllowed) {
  drain_first_holder();
  run_for(1min);
  GatePtr deaf = hold_listings_of(*old[0]);
  old[0]->start();
  for (int i = 0; i < 50; ++i, run_for(100ms)) deaf->break_off();
  deaf.reset();
  expect_an_allowed_reboot_to_lose_nothing();
}

TEST_P(ReturningNode, ThatWasNeverParkedAndMissesAListingIsAskedAgainBeforeAStopIsAllowed) {
  GatePtr deaf = hold_listings_of(*old[0]);
  old[0]->start();
  for (int i = 0; i < 50; ++i, run_for(100ms)) deaf->break_off();
  deaf.reset();
  expect_an_allowed_reboot_to_lose_nothing();
}

TEST_P(ReturningNode, ThatListsOnlyAfterMinutesIsAskedAgainBeforeAStopIsAllowed) {
  GatePtr deaf = hold_listings_of(*old[0]);
  old[0]->start();
  for (int i = 0; i < 1500; ++i, run_for(100ms)) deaf->break_off();
  deaf.reset();
  run_for(30s);
  expect_an_allowed_reboot_to_lose_nothing();
}

TEST_P(ReturningNode, ThatCrashesAgainHoldsUpNoStopForGood) {
  return_during_the_pass_that_parks_it();
  old[0]->crash();
  expect_stops_to_be_allowed_again();
}

TEST_P(ReturningNode, ThatStaysUpAndNeverListsHoldsUpStopsUntilItIsStopped) {
  const GatePtr deaf = hold_listings_of(*old[0]);
  return_during_the_pass_that_parks_it();
  expect_stops_to_be_refused_with_advice();
  old[0]->crash();
  expect_stops_to_be_allowed_again();
}

// Each is parked to make way for the other.
TEST_P(ReturningNode, TwoOfOneSlotThatNeverListHoldUpStopsUntilTheyAreStopped) {
  drain_first_holder();
  run_for(1min);
  Node& second = first_holder();
  second.crash();
  run_for(5min);
  const GatePtr deaf[] = {hold_listings_of(*old[0]), hold_listings_of(second)};
  old[0]->start();
  second.start();
  run_for(5s);
  expect_stops_to_be_refused_with_advice();
  old[0]->crash();
  second.crash();
  expect_stops_to_be_allowed_again();
  EXPECT_TRUE(names("s", second));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReturningNode, testing::Range(1, 4));

}  // namespace
}  // namespace shardkeep::sim
