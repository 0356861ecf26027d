// A block that has no margin left needs every one of its holders. It must be rebuilt even if many
// nodes cannot reach one of those, as long as some node can.
#include "core/repair/tuning.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

bool accuses_its_receiver(const Packet& packet) {
  if (packet.reply == nullptr) return packet.request && packet.request->gossip().has_about_you();
  return std::ranges::any_of(packet.reply->news().rumours(), [&](const wire::Rumour& rumour) {
    return rumour.accused() && rumour.member().address() == packet.to->address;
  });
}

class BrokenLinks : public RepairTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start({.racks = 20, .arena_bytes = 1024 * kKiB}, GetParam());
    for (int i = 0; i < 3; ++i) leave("s" + std::to_string(i), 1, 3);
    run_for(10s);
    old = holders("s0");
    odd = old[0];
    const GatePtr polls =
        cluster().network().hold(to(odd->host()) & requests(wire::Request::kGossip));
    run_for(1100ms);
    for (Node& node : cluster().nodes()) {
      const bool is_poller = std::ranges::count(polls->held(), &node.host(), &Packet::from) > 0;
      if (&node != odd) (is_poller ? pollers : rest).push_back(&node);
    }
  }
  void cut_off_from(const std::vector<Node*>& nodes) {
    const std::vector<Host*> hosts = hosts_of(nodes);
    tap = cluster().network().hold([this, hosts](const Packet& packet) {
      const bool is_to_an_end =
          packet.to == &odd->host() || std::ranges::count(hosts, packet.to) > 0;
      if (is_to_an_end && accuses_its_receiver(packet))
        accused_at[packet.to] = cluster().world().now();
      return false;
    });
    cut =
        cluster().network().hold((from(odd->host()) & to(hosts)) | (from(hosts) & to(odd->host())));
  }
  // Leaves the bulk blocks of one session with k fragments, of which the odd node has one.
  void lose_two_racks_with_links_cut(const std::vector<Node*>& nodes) {
    cut_off_from(nodes);
    run_for(3s);
    int left = 2;
    for (int slot = 1; left > 0; ++slot) {
      if (std::ranges::count(pollers, old[slot]) > 0) continue;
      old[slot]->power_off();
      --left;
    }
    ASSERT_EQ(std::ranges::min(copies("s0")), kBulkCopies - 2);
  }
  bool has_its_margin() {
    return std::ranges::all_of(written_, [&](const auto& entry) {
      return std::ranges::min(copies(entry.first)) >= kBulkCopies;
    });
  }
  // The ends of a broken link accuse each other. A steward that has been accused trims nothing for
  // five to ten minutes, since it may fail again.
  bool is_whole_but_for_a_put_off_trim(const std::string& session) {
    if (is_whole(session)) return true;
    if (!is_whole(session, /*may_have_a_surplus=*/true)) return false;
    const auto accused = accused_at.find(&steward(session).host());
    return accused != accused_at.end() &&
           cluster().world().now() < accused->second + 2 * repair::kPenaltyHalfLife;
  }
  void expect_repair() {
    const auto is_in_time = [&] {
      return std::ranges::all_of(written_, [&](const auto& entry) {
        return is_whole_but_for_a_put_off_trim(entry.first);
      });
    };
    EXPECT_TRUE(within(2min, [&] { return has_its_margin(); }));
    cut.reset();
    EXPECT_TRUE(within(5min, is_in_time));
    within(2 * repair::kPenaltyHalfLife, [&] { return all_are_whole() || !is_in_time(); });
    EXPECT_TRUE(all_are_whole());
    EXPECT_EQ(status().lost_blocks(), 0);
    for (const auto& [session, texts] : written_) expect_intact(session);
  }

  std::vector<Node*> old;
  Node* odd = nullptr;
  std::vector<Node*> pollers;  // They keep the odd node up, if they can reach it.
  std::vector<Node*> rest;
  GatePtr cut;
  std::map<const Host*, Duration> accused_at;
  GatePtr tap;
};

TEST_P(BrokenLinks, ToHalfOfTheNodesDoNotStopRepair) {
  lose_two_racks_with_links_cut({rest.begin(), rest.begin() + 10});
  expect_repair();
}

// The last slot has no fragment of a bulk block, and may be the only one that can read it.
TEST_P(BrokenLinks, ToMostNodesDoNotStopRepair) {
  std::erase(rest, old.back());
  lose_two_racks_with_links_cut(rest);
  expect_repair();
}

INSTANTIATE_TEST_SUITE_P(Seeds, BrokenLinks, testing::Range(1, 9));

// Its pollers suspect such a node again and again, and only one or two others can tell it so.
class BrokenLinksToAllPollers : public BrokenLinks {
 protected:
  // The holders of the last two slots are spared. If both poll it, the last holder that does not
  // is.
  std::vector<Node*> all_but_one_or_two() {
    std::vector<Node*> nodes = rest;
    int spared = 0;
    for (size_t slot = old.size() - 1; slot >= 13 || spared == 0; --slot)
      spared += static_cast<int>(std::erase(nodes, old[slot]));
    nodes.insert(nodes.begin(), pollers.begin(), pollers.end());
    return nodes;
  }
  wire::Members members_known_to(Node& node) {
    wire::Request request;
    request.mutable_list_members();
    return ask(node, request).members();
  }
  ptrdiff_t members_down_for(Node& node) {
    return std::ranges::count(members_known_to(node).entries(), false, &wire::Members::Entry::up);
  }
};

TEST_P(BrokenLinksToAllPollers, DoNotStopRepair) {
  lose_two_racks_with_links_cut(all_but_one_or_two());
  EXPECT_TRUE(within(2min, [&] { return has_its_margin(); }));
}

// Only holders can be stewards, so the spared node has to help.
TEST_P(BrokenLinksToAllPollers, DoNotStopRepairIfNoHolderOfTheSessionReachesTheNode) {
  std::vector<Node*> nodes = rest;
  const auto spared =
      std::ranges::find_if(nodes, [&](Node* node) { return std::ranges::count(old, node) == 0; });
  ASSERT_NE(spared, nodes.end());
  nodes.erase(spared);
  nodes.insert(nodes.end(), pollers.begin(), pollers.end());
  lose_two_racks_with_links_cut(nodes);
  EXPECT_TRUE(within(2min, [&] { return has_its_margin(); }));
}

// The drained node reaches it, and is never given a slot. The odd node has the deciding vote, too.
TEST_P(BrokenLinksToAllPollers, DoNotStopRepairIfTheOpenExtentNeedsTheNodesVote) {
  leave("critical", 3, 0);
  const std::vector<Node*> voters = holders("critical");
  odd = voters[0];
  std::vector<Node*> nodes;
  Node* spared = nullptr;
  for (Node& node : cluster().nodes()) {
    if (!spared && std::ranges::count(voters, &node) == 0) {
      spared = &node;
    } else if (&node != odd) {
      nodes.push_back(&node);
    }
  }
  ASSERT_EQ(steer([&](wire::Steer& change) { change.set_drain(spared->name()); }).status(),
            wire::Reply::OK);
  run_for(10s);
  cut_off_from(nodes);
  for (size_t slot = 8; slot < voters.size(); ++slot) voters[slot]->power_off();
  ASSERT_EQ(std::ranges::min(copies("critical")), 8);
  // Of the 20 racks, seven are dead, one is drained and one is out of reach.
  EXPECT_TRUE(within(3min, [&] { return std::ranges::min(copies("critical")) >= 11; }));
  odd->power_off();
  expect_intact("critical");
}

TEST_P(BrokenLinksToAllPollers, LoseNothingIfNoNodeHelps) {
  const GatePtr unanswered = cluster().network().hold(requests(wire::Request::kHelp));
  lose_two_racks_with_links_cut(all_but_one_or_two());
  run_for(90s);
  cut.reset();
  EXPECT_TRUE(within(5min, [&] { return all_are_whole(); }));
  for (const auto& [session, texts] : written_) expect_intact(session);
}

TEST_P(BrokenLinksToAllPollers, LeaveNobodyDownAndHideNoDeath) {
  cut_off_from(all_but_one_or_two());
  run_for(3min);
  for (int second = 0; second < 120; ++second, run_for(1s)) {
    ASSERT_EQ(members_down_for(*rest[0]), 0) << second;
    ASSERT_EQ(members_down_for(*odd), 0) << second;
  }
  odd->power_off();
  EXPECT_TRUE(within(17s, [&] { return members_down_for(*rest[0]) == 1; }));
}

// Nobody fetches its suspicions, so without help nobody would refute them.
TEST_P(BrokenLinksToAllPollers, AndToHalfOfTheOthersMakeTheNodeGiveUpNobody) {
  std::vector<Node*> nodes = pollers;
  nodes.insert(nodes.end(), rest.begin(), rest.begin() + 7);
  cut_off_from(nodes);
  run_for(1min);
  for (int second = 0; second < 120; ++second, run_for(1s))
    ASSERT_EQ(members_down_for(*odd), 0) << second;
}

INSTANTIATE_TEST_SUITE_P(Seeds, BrokenLinksToAllPollers, testing::Range(1, 5));

}  // namespace
}  // namespace shardkeep::sim
