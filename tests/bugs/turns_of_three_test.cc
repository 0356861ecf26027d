// Three machines with disks lose power. Later one dies, and another returns only after that.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class MachinesThatTakeTurns : public Operated {
 protected:
  void take_turns(bool is_the_third_there_for_the_revival) {
    Shape shape = three_racks();
    shape.disk_bytes = 4 * kMiB;
    start(shape);
    leave("s", 1, 0);
    const std::vector<Node*> nodes = holders("s");
    power_cycle(nodes);
    if (is_the_third_there_for_the_revival) run_for(30s);
    nodes[2]->power_off();
    run_for(30s);
    nodes[1]->power_off();
    nodes[2]->power_on();
    run_for(30s);
  }
};

TEST_F(MachinesThatTakeTurns, HoldUpNoResume) {
  KNOWN_BUG("H807", "resume_and_read.*<lost.for.now");
  take_turns(false);
  EXPECT_EQ(resume_and_read("s"), written_["s"]);
}

TEST_F(MachinesThatTakeTurns, ControlHoldUpNoResumeIfAllHadVotes) {
  take_turns(true);
  expect_intact("s");
}

}  // namespace
}  // namespace shardkeep::sim
