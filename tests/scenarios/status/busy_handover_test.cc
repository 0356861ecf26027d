// A former steward objects to stops only until the next has taken the session on.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class BusyHandover : public Operated, public testing::WithParamInterface<int> {};

TEST_P(BusyHandover, EndsAlthoughEveryWriteFallsShort) {
  start(three_racks(), GetParam());
  const ScriptedSession session = fill("s", 1, 0);
  Node& first = steward("s");
  first.crash();
  run_for(10s);
  first.start();
  const std::vector<Node*> nodes = holders("s");
  Request request;
  *request.mutable_accept()->mutable_mark() = session.handle().log().mark();
  request.mutable_accept()->set_fell_short(true);
  for (int i = 0; i < 1000; ++i) {
    run_for(20ms);
    for (int slot = 0; slot < 3; ++slot) {
      *request.mutable_accept()->mutable_slot() = slot_ref(open_extent(manifest("s")), slot);
      if (nodes[slot] != &first) ask(*nodes[slot], request);
    }
  }
  request.mutable_node_status()->set_stopping("");
  for (Node* node : holders_but(first))
    EXPECT_EQ(ask(*node, request).safety().unchecked_sessions(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BusyHandover, testing::Range(1, 5));

}  // namespace
}  // namespace shardkeep::sim
