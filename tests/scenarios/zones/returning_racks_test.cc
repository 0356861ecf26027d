// Racks return after repair has had to crowd the other zones.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

// With eight zones or more, the loss of one loses no block. Repair crowds zones when it must, so it
// has to spread the sessions again when the racks are back.
class Zones : public Operated {
 protected:
  void lose_a_zone(bool after_three_racks_were_out) {
    start({.racks = 20, .zones = 8});
    for (int i = 0; i < 20; ++i) leave("s" + std::to_string(i), 1, 1);
    if (after_three_racks_were_out) {
      for (const int rack : {5, 6, 7}) {
        cluster().nodes()[rack].power_off();
        run_for(2min);
      }
      for (const int rack : {5, 6, 7}) cluster().nodes()[rack].power_on();
    }
    run_for(1h);
    ASSERT_TRUE(all_are_whole());
    for (Node& node : cluster().nodes()) {
      if (node.zone() == "zone-0") node.power_off();
    }
    for (const auto& [session, texts] : written_) expect_intact(session);
  }
};

TEST_F(Zones, TheLossOfOneOfEightLosesNothingAnHourAfterRacksHaveReturned) { lose_a_zone(true); }

TEST_F(Zones, ControlTheLossOfOneOfEightLosesNothingWithoutAnEarlierFailure) { lose_a_zone(false); }

}  // namespace
}  // namespace shardkeep::sim
