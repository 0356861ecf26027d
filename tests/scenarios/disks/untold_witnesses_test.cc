// A revival has told nobody, so that is left to the steward or the first resume (R18).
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
  const GatePtr listed =
      cluster().network().hold(requests(Request::kDrop) & [](const Packet& packet) {
        return packet.request->drop().untold();
      });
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

TEST_F(UntoldWitnesses, AllowNoStopUntilTheStewardHasToldThem) {
  Shape shape = three_racks();
  shape.disk_bytes = 4 * kMiB;
  start(shape);
  leave("s", 1, 0);
  GatePtr untold = cluster().network().hold(requests(Request::kEnd) & [](const Packet& packet) {
    return packet.request->end().recoveries() > 0;
  });
  power_cycle(holders("s"));
  run_for(10s);
  EXPECT_FALSE(within(1min, [&] { return may_stop(*holders("s")[0]); }));
  untold->drop();
  untold = nullptr;
  ASSERT_TRUE(within(2min, [&] { return may_stop(*holders("s")[0]); }));
  EXPECT_THAT(manifest("s").untold(), testing::IsEmpty());
}

}  // namespace
}  // namespace shardkeep::sim
