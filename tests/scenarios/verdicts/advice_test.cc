// What errors advise when most of a session's nodes are out. Wrong advice here destroys data.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

TEST(Advice, WhileMostNodesAreFrozenItIsToWaitAndWaitingWorks) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("kept").ok());
  std::vector<Node*> frozen = s.holders();
  frozen.resize(8);
  for (Node* node : frozen) node->process().pause();
  for (const Error& error : {s.resume("b").wait().error(),
                             ScriptedSession::remove(s.client("c"), kName).wait().error()}) {
    EXPECT_EQ(error.code, ErrorCode::kLostForNow);
    EXPECT_THAT(error.message, AllOf(HasSubstr("wait"), Not(HasSubstr("salvage"))));
  }
  for (Node* node : frozen) node->process().resume();
  s.wait(5s);
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("kept"));
}

TEST(Advice, OnceMostNodesHaveLostTheirMemoryItIsToSalvage) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("kept").ok());
  std::vector<Node*> wiped = s.holders();
  wiped.resize(8);
  power_cycle(wiped);
  s.wait(5s);
  const Error error = s.resume("b").wait().error();
  EXPECT_EQ(error.code, ErrorCode::kLost);
  EXPECT_THAT(error.message, AllOf(HasSubstr("salvage"), Not(HasSubstr("wait"))));
}

TEST(Advice, AWriteThatCannotLeaveFullNodesForLackOfRacksDoesNotBlameEtcd) {
  Shape shape{.racks = 5, .nodes_per_rack = 2, .arena_bytes = 64 * kKiB};
  shape.server.founding.set_tolerance(2);
  Scenario s(shape);
  ScriptedSession a = s.create("a");
  const std::string rack = s.holders().back()->rack();
  for (Node& node : s.nodes()) {
    if (node.rack() == rack) node.crash();
  }
  s.wait(5s);
  Result<uint32_t> index = 0U;
  while (index) index = a.append(std::string(4 * kKiB, 'x'), kCritical).wait();
  EXPECT_EQ(index.error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(index.error().message,
              AllOf(HasSubstr("full"), HasSubstr("needs 5 racks"), Not(HasSubstr("etcd"))));
}

}  // namespace
}  // namespace shardkeep::sim
