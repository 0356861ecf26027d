// A stream with `skip_lost` marks a block as lost only if that is true of the block itself.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// The reader asks for a version that is replaced and freed meanwhile. To find the new one it needs
// the end of the log, and by then the holders have lost their votes, though none of their memory.
TEST(SkippingLostBlocks, ALostEndOfTheLogEndsTheStream) {
  Scenario s;
  ScriptedSession owner = s.create("a");
  ASSERT_TRUE(owner.append("old").ok());
  ScriptedSession reader = *s.open("b");
  GatePtr gets = s.hold(requests(Request::kGet) & from(reader.host()));
  const Future<std::optional<Block>> next(s.world());
  reader.handle().next(reader.handle().open_stream(Blocks::kAll, {.skip_lost = true}),
                       kScriptTimeout, next.callback());
  ASSERT_TRUE(s.until_held(gets));
  s.wait(10ms);
  GatePtr peeks = s.hold(requests(Request::kPeek) & from(reader.host()));
  ASSERT_TRUE(owner.write(0, "new").ok());
  s.wait(1s);
  for (Node* node : s.holders()) restart_without_witness(*node);
  gets = nullptr;
  peeks = nullptr;

  ASSERT_EQ(next.outcome(), "lost");
  EXPECT_TRUE(next.wait().error().lost_blocks.empty());
  EXPECT_THAT((*ScriptedSession::open(s.client("b"), kName, {.salvage = true})).blocks(),
              ElementsAre("new"));
}

}  // namespace
}  // namespace shardkeep::sim
