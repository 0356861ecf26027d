// A revival has told nobody, so that is left to the first resume (R18).
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

using UntoldWitnesses = Operated;

TEST_F(UntoldWitnesses, ThatWereReplacedHoldUpNoResume) {
  Shape shape = three_racks();
  shape.disk_bytes = 4 * kMiB;
  start(shape);
  leave("s", 1, 0);
  const std::vector<Node*> old = holders("s");
  GatePtr untold = cluster().network().hold(requests(Request::kEnd) & [](const Packet& packet) {
    return packet.request->end().recoveries() > 0;
  });
  power_cycle(old);
  run_for(1min);
  untold->drop();
  untold = nullptr;
  for (Node* node : {old[0], old[1]}) {
    node->power_off();
    node->drive().set_image({});
    node->replace_identity();
    node->power_on();
    run_for(2min);
  }
  ASSERT_FALSE(manifest("s").untold().empty());
  // These processes have yet to read who has departed.
  for (Node* node : old) {
    node->crash();
    node->start();
    run_for(20s);
  }
  EXPECT_EQ(resume_and_read("s"), written_["s"]);
}

}  // namespace
}  // namespace shardkeep::sim
