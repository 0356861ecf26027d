// Full nodes keep a closed mark without its successor, and a rollback of etcd undoes the roll.
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

class RollOnFullNodes : public testing::Test {
 protected:
  std::vector<std::string> after_a_rollback(bool are_full,
                                            bool is_reserved_in_the_snapshot = false) {
    ScriptedSession a = s.create("a");
    EXPECT_TRUE(a.append("a0").ok());
    Revision backup = s.etcd().keys().revision();
    std::vector<Bytes> taken;
    for (Node* node : are_full ? s.holders() : std::vector<Node*>()) fill(*node, taken);
    EXPECT_TRUE(ask(s.client("a"), s.nodes()[0], prepare_successor(s, {})).has_view());
    if (is_reserved_in_the_snapshot) backup = s.etcd().keys().revision();
    EXPECT_TRUE(s.until_rolled_to(1));
    s.wait(10s);
    taken.clear();
    EXPECT_TRUE(a.append("a1").ok());
    const bool is_listed = !listed_in(go_through_a_rollback(s, backup)).empty();
    const std::vector<std::string> blocks = recovered_blocks(s);
    EXPECT_EQ(is_listed, blocks.size() < 2);
    return blocks;
  }

  void fill(Node& node, std::vector<Bytes>& taken) {
    const wire::Extent open = open_extent(*s.manifest(kName));
    const std::vector<Node*> holders = s.holders();
    Request request;
    *request.mutable_put()->mutable_slot() =
        slot_ref(open, static_cast<int>(std::ranges::find(holders, &node) - holders.begin()));
    for (const size_t bytes : {2500, 100, 1}) {
      while (taken.emplace_back(node.server().receive_buffer_for(request, bytes)).size() > 0)
        continue;
    }
  }

  Scenario s{{.racks = 40}};
};

TEST_F(RollOnFullNodes, IsFollowedAfterARollback) {
  EXPECT_THAT(after_a_rollback(true), ElementsAre("a0", "a1"));
}

TEST_F(RollOnFullNodes, IsFollowedToASuccessorThatTheSnapshotReserves) {
  EXPECT_THAT(after_a_rollback(true, /*is_reserved_in_the_snapshot=*/true),
              ElementsAre("a0", "a1"));
  EXPECT_GT(s.world().count("collector.votes_shrunk"), 0);
}

TEST_F(RollOnFullNodes, ControlIsFollowedIfTheNodesHadRoom) {
  EXPECT_THAT(after_a_rollback(false), ElementsAre("a0", "a1"));
}

}  // namespace
}  // namespace shardkeep::sim
