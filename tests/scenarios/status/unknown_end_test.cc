// `ok-to-stop` for a session whose end was unknown for a while after its nodes had failed.
#include "core/repair/steward/safety.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

// Repair is slowed down, and the operator reboots a holder as soon as that is allowed.
class EndKnownAgain : public RepairTest {
 protected:
  void begin(Shape shape, int critical, int bulk, uint64_t cap_bytes_per_s) {
    start(std::move(shape));
    leave("s", critical, bulk);
    steer([=](wire::Steer& s) { s.set_cap_bytes_per_s(cap_bytes_per_s); });
    run_for(10s);
  }

  void recover_after_two_of_three_have_rebooted(bool hints_are_lost) {
    Shape shape{.racks = 3};
    shape.server.founding.set_tolerance(1);
    begin(shape, 24, 0, kBlockBytes);
    Node& survivor = steward("s");
    for (Node& node : cluster().nodes()) {
      if (&node != &survivor) reboot(node);
    }
    run_for(10s);
    const GatePtr hints = cluster().network().hold(requests(wire::Request::kManifestChanged) &
                                                   [=](const Packet&) { return hints_are_lost; });
    Future<Recovery> recovery(cluster().world());
    cluster().client("operator").recover("s", {}, kScriptTimeout, recovery.callback());
    ASSERT_TRUE(recovery.ok());
    reboot_when_allowed(survivor);
  }

  void reboot_when_allowed(Node& node) {
    wire::Request request;
    request.mutable_ok_to_stop()->set_name(node.name());
    ASSERT_TRUE(within(30min, [&] {
      const wire::Reply reply = ask(node, request);
      return reply.has_safety() && repair::is_safe(reply.safety());
    }));
    reboot(node);
    run_for(5s);
  }

  static void reboot(Node& node) {
    node.power_off();
    node.power_on();
  }
};

TEST_F(EndKnownAgain, ByARecoveryAllowsNoRebootThatLosesBlocks) {
  recover_after_two_of_three_have_rebooted(/*hints_are_lost=*/false);
  expect_intact("s");
}

TEST_F(EndKnownAgain, ByARecoveryOfWhichNoNodeIsToldAllowsNoRebootThatLosesBlocks) {
  recover_after_two_of_three_have_rebooted(/*hints_are_lost=*/true);
  expect_intact("s");
}

TEST_F(EndKnownAgain, ByASealThatWaitedForEtcdAllowsNoRebootThatLosesBlocks) {
  begin({.racks = 16}, 0, 100, kBlockBytes / 4);
  std::vector<Node*> others = holders("s");
  std::erase(others, &steward("s"));
  others[0]->power_off();
  others[1]->power_off();
  ASSERT_TRUE(cluster().world().run_until([&] { return manifest("s").successors_size() > 0; }));
  GatePtr seal = cluster().network().hold(etcd_writes());
  run_for(100ms);
  for (int member = 0; member < 3; ++member) cluster().etcd().stop(member);
  seal->drop();
  seal.reset();
  run_for(1min);
  ASSERT_EQ(open_extent(manifest("s")).position(), 0);
  for (int member = 0; member < 3; ++member) cluster().etcd().start(member);
  reboot_when_allowed(*others[2]);
  expect_intact("s");
}

}  // namespace
}  // namespace shardkeep::sim
