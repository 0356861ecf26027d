// What a tenant that speaks the protocol by hand, or somebody on the network, can do to another.
#include "tests/scenarios/tenants/two_tenants.h"

namespace shardkeep::sim {
namespace {

// A record whose header claims more bytes than its k fragments have gets repair's top priority, and
// can never be rebuilt. Such jobs must not keep a node from rebuilding anything else.
class ShortFragments : public TwoTenants {
 protected:
  void expect_repair_between_losses(int forged_sessions) {
    ScriptedSession victim = *ScriptedSession::create(cluster_.client("a"), "acme/s");
    ASSERT_TRUE(victim.append(std::string(64 * kKiB, 'x'), {.critical = false}).ok());
    victim.close();
    const std::vector<Node*> holders = holders_of(cluster_, "acme/s");

    for (int session = 0; session < forged_sessions; ++session) {
      const wire::Extent extent = mallory_creates(fmt::format("mallory/{}", session));
      wire::Mark mark = first_mark();
      for (int record = 0; record < 12; ++record) {
        const wire::RecordHeader header = next_block(mark, 4096);
        for (uint32_t i = 0; i < extent.code().k(); ++i) {
          mallory_puts(extent, (record + i) % extent.slots_size(), header);
        }
      }
      mallory_marks(extent, mark);
    }
    wait(1min);

    // A bulk block outlives two racks at once, and repair has long had time for the first.
    holders[0]->power_off();
    wait(15min);
    holders[1]->power_off();
    holders[2]->power_off();
    const auto resumed = ScriptedSession::resume(cluster_.client("b"), "acme/s");
    ASSERT_EQ(resumed.outcome(), "ok");
    EXPECT_EQ((*resumed).read(0).outcome(), "ok");
  }
};

TEST_F(ShortFragments, DoNotStopTheRepairOfAnotherTenantsSession) {
  expect_repair_between_losses(50);
}
TEST_F(ShortFragments, ControlRepairWorksIfNobodySendsAny) { expect_repair_between_losses(0); }

TEST_F(ThinHeaders, RepairDoesNotMultiplyWhatATenantMayStore) {
  fill_the_quota();
  expect_within_the_quota();
}

// A node that has lost its memory may have had any honest header, but not all of these.
TEST_F(ThinHeaders, AreNotMultipliedAfterTheirHoldersHaveRebooted) {
  fill_the_quota();
  reboot_the_holders();
  expect_within_the_quota();
}

// Seven copies are what an honest header has left if three of its ten were corrupt.
TEST_F(ThinHeaders, AreNotMultipliedIfEachIsOnSevenSlots) {
  fill_the_quota(7);
  const uint64_t at_the_quota = header_bytes();
  reboot_the_holders();
  EXPECT_LE(header_bytes(), at_the_quota * 3 / 2);
}

// All nodes show the same certificate, so whoever can change packets may pass a steward's
// connection to another node, without any key. If that node took the copy, the move would end, and
// both it and the old holder would free the fragment.
class Redirection : public TwoTenants {
 protected:
  void expect_no_loss_in_a_drain(bool is_redirected) {
    ScriptedSession victim = *ScriptedSession::create(cluster_.client("a"), "acme/s");
    ASSERT_TRUE(victim.append(std::string(64 * kKiB, 'x')).ok());
    victim.close();
    const std::vector<Node*> holders = holders_of(cluster_, "acme/s");
    std::vector<Node*> others;
    for (Node& node : cluster_.nodes()) {
      if (std::ranges::count(holders, &node) == 0) others.push_back(&node);
    }
    reached_ = [&](const Host& caller, Node* dialled) {
      const size_t index = std::ranges::find(others, dialled) - others.begin();
      if (!is_redirected || index == others.size()) return dialled;
      const bool is_steward = std::ranges::any_of(cluster_.nodes(), [&](Node& node) {
        return &node.host() == &caller && node.server().report().repair().sessions() > 0;
      });
      return is_steward ? others[index ^ 1] : dialled;
    };

    for (Node* node : std::span(holders).first(3)) {
      Request drain;
      drain.mutable_steer()->set_drain(node->name());
      node->server().handle(drain, {}, [](auto&&...) {});
    }
    wait(1min);  // Then the network is left alone, and repair has all the time that it may want.
    reached_ = [](auto&, Node* dialled) { return dialled; };
    wait(15min);
    const auto resumed = ScriptedSession::resume(cluster_.client("b"), "acme/s");
    ASSERT_EQ(resumed.outcome(), "ok");
    EXPECT_EQ((*resumed).read(0).outcome(), "ok") << "no node has failed";
  }
};

TEST_F(Redirection, OfAStewardsConnectionsLosesNothingInADrain) { expect_no_loss_in_a_drain(true); }
TEST_F(Redirection, ControlADrainLosesNothingOnAnHonestNetwork) {
  expect_no_loss_in_a_drain(false);
}

}  // namespace
}  // namespace shardkeep::sim
