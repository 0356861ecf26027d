// Whether a node may stop while a session has reserved its next extent.
#include "core/repair/steward/safety.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

// The open extent is whole, but the session may go on in the reserved one at any moment. The
// parameters say whether the node that fails returns, and whether the steward misses all hints.
class ReservedExtent : public RepairTest,
                       public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  bool may_stop(const std::string& name) {
    wire::Request request;
    request.mutable_ok_to_stop()->set_name(name);
    const auto is_ready = [](Node& node) { return node.is_answering() && node.server().ready(); };
    const wire::Reply reply = ask(*std::ranges::find_if(cluster().nodes(), is_ready), request);
    EXPECT_TRUE(reply.has_safety()) << reply.detail();
    return repair::is_safe(reply.safety());
  }
};

TEST_P(ReservedExtent, ThatLacksAVoteAllowsNoStopUntilTheSessionHasLeftIt) {
  const auto [returns, hints_are_lost] = GetParam();
  start({.nodes_per_rack = 2});
  leave("s", 1, 1);
  run_for(5s);
  GatePtr hints = cluster().network().hold(requests(wire::Request::kManifestChanged) &
                                           [lost = hints_are_lost](const Packet&) { return lost; });
  GatePtr no_roll = cluster().network().hold(requests(wire::Request::kPromise));
  wire::Request request;
  request.mutable_prepare()->set_session("s");
  request.mutable_prepare()->set_session_id(manifest("s").id());
  request.mutable_prepare()->set_position(1);
  request.mutable_prepare()->add_avoid(raw(holders("s")[0]->id()));
  Node& gateway = *std::ranges::find_if(cluster().nodes(), [&](Node& n) { return !names("s", n); });
  ASSERT_EQ(ask(gateway, request).status(), wire::Reply::OK);
  const std::vector<Node*> reserved = holders_of(cluster(), manifest("s").successors(0));
  const auto is_open = [&](Node* node) { return std::ranges::count(holders("s"), node) > 0; };
  Node& failing = **std::ranges::find_if_not(reserved, is_open);
  const std::string next = (*std::ranges::find_if(reserved, is_open))->name();

  failing.power_off();
  if (returns) failing.power_on();
  ASSERT_FALSE(within(30s, [&] { return may_stop(next); }));
  ASSERT_EQ(open_extent(manifest("s")).position(), 0);

  no_roll.reset();
  hints.reset();
  ASSERT_TRUE(within(3min, [&] { return may_stop(next); }));
  const wire::Manifest now = manifest("s");
  EXPECT_EQ(now.successors_size(), 0);
  for (const wire::Slot& slot : open_extent(now).slots()) {
    Node& node = *cluster().find_node(NodeId{slot.holder().node()});
    EXPECT_TRUE(node.is_up());
    EXPECT_EQ(cluster().member(node.name())->incarnation(), slot.holder().incarnation());
  }
  expect_intact("s");
}

INSTANTIATE_TEST_SUITE_P(Faults, ReservedExtent,
                         testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace shardkeep::sim
