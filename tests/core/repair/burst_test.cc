// How much a node fetches at a time (journal/decisions/repair/others-reads.md).
#include <map>

#include "tests/core/repair/rig.h"
#include "wire/traffic_class.h"

namespace shardkeep::sim {
namespace {

class Bursts : public RepairTest {
 protected:
  // The most blocks for which one node has had requests out, once a session's holders have come
  // back empty.
  size_t most_blocks_at_once(int lost_slots, bool is_read) {
    constexpr int kBlocks = 40;
    start({.racks = 14, .arena_bytes = 16 * kMiB});
    ScriptedSession owner = *ScriptedSession::create(cluster().client("owner"), "s");
    for (int i = 0; i < kBlocks; ++i) EXPECT_TRUE(owner.append(std::string(2 * kMiB, 'b')).ok());
    owner.client().crash();

    cluster().network().tap([=, this](const Packet& packet) {
      const wire::Request* request = packet.request;
      if (!request || !request->has_get() || !is_background(request->priority())) return;
      // Those fetch one fragment of a block that another node has decoded.
      if (std::cmp_less(request->get().slot().slot(), lost_slots)) return;
      auto& blocks = asked_[packet.reply ? packet.to : packet.from];
      const uint32_t number = request->get().number();
      if ((blocks[number] += packet.reply ? -1 : 1) == 0) blocks.erase(number);
      most_ = std::max(most_, blocks.size());
    });
    wire::Request read;
    read.set_priority(wire::PACED);
    read.mutable_get();
    const std::vector<Node*> nodes = holders("s");
    for (int slot = 0; slot < lost_slots; ++slot) nodes[slot]->power_off();
    for (int slot = 0; slot < lost_slots; ++slot) nodes[slot]->power_on();
    EXPECT_TRUE(within(1min, [&] {
      for (Node& node : cluster().nodes()) {
        if (is_read && node.is_answering()) ask(node, read);
      }
      return count("repair.bytes_decoded") >= kBlocks * 2 * kMiB;
    }));
    return most_;
  }

  size_t most_ = 0;
  std::map<const Host*, std::map<uint32_t, int>> asked_;  // The pieces that are out, by block.
};

TEST_F(Bursts, AreOfOneBlockBesideReads) { EXPECT_EQ(most_blocks_at_once(1, true), 1); }

TEST_F(Bursts, AreLargerIfNobodyReads) { EXPECT_GT(most_blocks_at_once(1, false), 1); }

TEST_F(Bursts, AreLargerForBlocksWithoutMargin) { EXPECT_GT(most_blocks_at_once(2, true), 1); }

}  // namespace
}  // namespace shardkeep::sim
