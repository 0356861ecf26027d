// A write that a reader has seen has taken effect for good.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

TEST(WriteBack, AWriteThatAReaderFoundOnOneSlotOutlivesThatSlot) {
  Scenario s({.racks = 20});
  ScriptedSession owner = s.create("old");
  ASSERT_TRUE(owner.append("a0").ok());
  s.wait(10s);
  const std::vector<Node*> holders = s.holders();
  const GatePtr marks = s.hold(requests(Request::kAccept) & from(owner.host()) &
                               to(hosts_of(std::vector(holders.begin() + 1, holders.end()))));
  const auto in_progress = owner.append("a1");
  s.wait(50ms);
  owner.client().crash();
  // So the reader's majority includes the one slot that has the mark.
  const GatePtr peeks = s.hold(requests(Request::kPeek) & from(s.client("reader").host()) &
                               to(hosts_of(std::vector(holders.end() - 6, holders.end()))));
  ScriptedSession reader = *s.open("reader");
  ASSERT_THAT(reader.blocks(), ElementsAre("a0", "a1"));
  holders[0]->power_off();
  ScriptedSession next = *s.resume("new");
  EXPECT_THAT(next.blocks(), ElementsAre("a0", "a1"));
}

}  // namespace
}  // namespace shardkeep::sim
