// A slot moves after a snapshot of etcd, and its old node frees it. The old manifest names
// only that old node, while the new one has the fragment that a block needs.
#include "sim/etcd/exchange.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

class SlotThatMovedSinceTheSnapshot : public testing::Test {
 protected:
  // The bulk block is left with eight fragments, one of which is on the newer node.
  void move_and_roll_back(bool snapshot_has_the_move) {
    ASSERT_TRUE(s.create("a").append("a0").ok());
    s.client("a").crash();
    holders = s.holders();
    newer = &s.add_node(holders[0]->rack());
    s.wait(10s);
    Revision backup = s.etcd().keys().revision();
    drain_the_old_node();
    if (snapshot_has_the_move) backup = s.etcd().keys().revision();
    for (Node& node : s.nodes()) node.crash();
    for (const int slot : {1, 2}) holders[slot]->wipe();
    // The newer node frees its fragment once it has read the manifest, so that is held up.
    unread = s.hold(from(newer->host()) & [](const Packet& packet) {
      const auto* exchange = dynamic_cast<const EtcdExchange*>(&packet);
      return exchange && std::ranges::any_of(exchange->txn().reads, [](const auto& range) {
               return range.key.ends_with("/sessions/" + kName);
             });
    });
    go_through_a_rollback(s, backup);
  }

  void drain_the_old_node() {
    Request request;
    request.mutable_steer()->set_drain(holders[0]->name());
    ASSERT_EQ(ask(s.client("operator"), *holders[3], request).status(), wire::Reply::OK);
    s.wait(2min);
  }

  std::string verdict() { return (*s.open("reader")).read(0).outcome(); }

  Scenario s{{.racks = 14}};
  std::vector<Node*> holders;
  Node* newer = nullptr;
  GatePtr unread;
};

TEST_F(SlotThatMovedSinceTheSnapshot, KeepsABlockFromBeingCalledLost) {
  move_and_roll_back(false);
  EXPECT_EQ(verdict(), "ok");
  drain_the_old_node();
  EXPECT_EQ(verdict(), "ok");
}

TEST_F(SlotThatMovedSinceTheSnapshot, ControlItsBlockIsReadIfTheSnapshotHasTheMove) {
  move_and_roll_back(true);
  EXPECT_EQ(verdict(), "ok");
}

}  // namespace
}  // namespace shardkeep::sim
