// Writers whose tenant has used up its share of some nodes. On a real clock any node may seem
// silent for a moment, and a critical block then rightly does without it; here none does unless
// told to.
#include <map>
#include <set>

#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

const std::string kWhy = "the quota is used up";

// The fewest that make an extent, so there is nowhere to roll to. Six of the nine slots would keep
// a critical block's promise.
const Shape kNoSpareRack{.racks = 9};
constexpr int kAllFragments = 7;

// Has some nodes answer as a guard does beyond a share, and notes who took which record.
class Shares {
 public:
  explicit Shares(Scenario& s) {
    s.network().tap([this](const Packet& packet) {
      for_each_answered_put(packet,
                            [&](auto& /*slot*/, const wire::RecordHeader& header, auto& reply) {
                              if (header.has_block())
                                answer(*packet.from, header, const_cast<wire::Reply&>(reply));
                            });
    });
  }

  void use_up(std::vector<Host*> nodes, const std::string& why = kWhy) {
    used_up_ = std::move(nodes);
    why_ = why;
  }
  // Those nodes still take blocks of up to this size.
  void leave_room_for(size_t block_bytes) { fitting_bytes_ = block_bytes; }
  // By the size of its block, which outlasts rolls.
  size_t takers_of(size_t block_bytes) { return takers_[block_bytes].size(); }

 private:
  void answer(const Host& node, const wire::RecordHeader& header, wire::Reply& reply) {
    if (std::ranges::count(used_up_, &node) != 0 && header.block().size() > fitting_bytes_) {
      reply.set_status(wire::Reply::FULL);
      reply.set_detail(why_);
    } else if (reply.status() == wire::Reply::OK) {
      takers_[header.block().size()].insert(node.name);
    }
  }

  std::vector<Host*> used_up_;
  std::string why_;
  size_t fitting_bytes_ = 0;
  std::map<size_t, std::set<std::string>> takers_;
};

TEST(Quota, ACriticalWriteDoesNotLeaveToRepairWhatAQuotaRefused) {
  Scenario s(kNoSpareRack);
  Shares shares(s);
  ScriptedSession a = s.create("a");
  shares.use_up(s.slots(0, 2));
  ASSERT_TRUE(a.append("kept", kCritical).ok());
  EXPECT_EQ(shares.takers_of(4), kAllFragments);

  shares.use_up(s.slots(0, 3));
  const Future<uint32_t> append = a.append("one fragment short", kCritical);
  ASSERT_EQ(append.outcome(), "full");
  EXPECT_EQ(append.wait().error().message, kWhy);
  s.wait(1min);
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("kept"));
}

TEST(Quota, NoBlockOfAPipelineIsAcknowledgedShortWhereverTheShareEnds) {
  constexpr size_t kBlocks = 12;
  for (size_t fitting = 0; fitting < kBlocks; ++fitting) {
    Scenario s(kNoSpareRack);
    ScriptedSession a = s.create("a");
    const std::vector<Host*> scarce = s.slots(0, 3);
    Shares shares(s);
    shares.use_up(scarce);
    shares.leave_room_for(fitting);  // Block i has i + 1 bytes.
    std::vector<Future<uint32_t>> appends;
    for (size_t i = 0; i < kBlocks; ++i) {
      appends.push_back(a.append(std::string(i + 1, 'x'), kCritical));
    }
    for (size_t i = 0; i < kBlocks; ++i) {
      ASSERT_EQ(appends[i].outcome(), i < fitting ? "ok" : "full") << i << " of " << fitting;
    }
    for (size_t i = 0; i < fitting; ++i) EXPECT_GE(shares.takers_of(i + 1), kAllFragments);
    EXPECT_EQ((*s.resume("b")).blocks().size(), fitting);
  }
}

TEST(Quota, ACriticalWriteMovesOnToNodesWhoseSharesAreFree) {
  Scenario s;
  Shares shares(s);
  ScriptedSession a = s.create("a");
  shares.use_up(s.slots(0, 3));
  ASSERT_TRUE(a.append("moved", kCritical).ok());
  EXPECT_EQ(open_extent(a.handle().log().manifest()).position(), 1);
  EXPECT_GE(shares.takers_of(5), 12);
  EXPECT_TRUE(s.until_rolled_to(1));
}

TEST(Quota, NodesThatAreMerelyFullAreDoneWithout) {
  Scenario s(kNoSpareRack);
  Shares shares(s);
  ScriptedSession a = s.create("a");
  shares.use_up(s.slots(0, 3), /*why=*/"");
  ASSERT_TRUE(a.append("short", kCritical).ok());
  EXPECT_EQ(shares.takers_of(5), kAllFragments - 1);
}

TEST(Quota, ARefusalStandsForAsLongAsItIsRepeated) {
  Scenario s;
  Shares shares(s);
  ScriptedSession a = s.create("a");
  s.stop_etcd();
  shares.use_up(s.slots(0, 3));
  EXPECT_FALSE(a.append("one fragment short", kCritical).ok());
}

TEST(Quota, WithoutEtcdAWriteNamesTheQuotaWheneverItsTimeRunsOut) {
  for (std::chrono::milliseconds timeout = 5s; timeout < 6s; timeout += 37ms) {
    Scenario s;
    Shares shares(s);
    ScriptedSession a = s.create("a");
    s.stop_etcd();
    shares.use_up(s.slots(0, 14));
    const Future<uint32_t> append = a.append("refused", {.timeout = timeout});
    ASSERT_EQ(append.outcome(), "unavailable");
    EXPECT_THAT(append.wait().error().message, testing::HasSubstr(kWhy));
  }
}

TEST(Quota, AnOldRefusalDoesNotStopWritesWhenThreeRacksAndEtcdFail) {
  for (const size_t first_to_fail : {0, 1}) {  // With and without the node that refused.
    Scenario s;
    Shares shares(s);
    ScriptedSession a = s.create("a");
    const std::vector<Node*> holders = s.holders();
    s.stop_etcd();
    shares.use_up(s.slots(0, 1));
    ASSERT_TRUE(a.append("a0", kCritical).ok());
    shares.use_up({});
    for (size_t i = 0; i < 3; ++i) holders[first_to_fail + i]->power_off();
    EXPECT_EQ(a.append("a1", kCritical).outcome(), "ok");
  }
}

}  // namespace
}  // namespace shardkeep::sim
