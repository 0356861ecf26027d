// A tool looks at the `/readyz` of the node that it has rebooted only after other racks have
// failed.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class LateReadiness : public Operated {
 protected:
  // Repair is paused, to stand for that of far more data.
  Node& reboot_one_and_then_lose_two() {
    start({.racks = 14});
    leave("s", 0, 4);
    const std::vector<Node*> nodes = holders("s");
    power_cycle({nodes[0]});
    EXPECT_TRUE(within(1min, [&] { return nodes[0]->is_caught_up(); }));
    steer([](wire::Steer& s) { s.set_paused(true); });
    run_for(2s);
    nodes[1]->power_off();
    nodes[2]->power_off();
    run_for(10s);
    return *nodes[0];
  }
};

TEST_F(LateReadiness, AllowsNoRebootWhileNoMarginIsLeft) {
  KNOWN_BUG("L4110", "is_caught_up");
  EXPECT_FALSE(reboot_one_and_then_lose_two().is_caught_up());
}

TEST_F(LateReadiness, OkToStopIsTheControl) {
  EXPECT_FALSE(may_stop(reboot_one_and_then_lose_two()));
}

}  // namespace
}  // namespace shardkeep::sim
