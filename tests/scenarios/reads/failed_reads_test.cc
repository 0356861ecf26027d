// Reads and streams that cannot be confirmed.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using testing::Each;

TEST(FailedReads, AReadThatTimesOutLeavesNoBytesInTheCallersMemory) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("unconfirmed").ok());
  GatePtr confirmation = s.hold(requests(Request::kAccept));
  Memory memory(100);
  const Future<Block> read(s.world());
  a.handle().read(0, memory, 1s, read.callback());
  EXPECT_EQ(read.outcome(), "unavailable");
  EXPECT_THAT(memory, Each(std::byte{0}));
}

TEST(FailedReads, ADeposedOwnersStreamEnds) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok());
  const StreamId stream = a.handle().open_stream(Blocks::kAll, {});
  const auto next = [&] {
    const Future<std::optional<Block>> block(s.world());
    a.handle().next(stream, 10s, block.callback());
    return block.outcome();
  };
  ASSERT_EQ(next(), "ok");
  ASSERT_TRUE(s.resume("b").ok());
  s.wait(2s);
  EXPECT_EQ(next(), "fenced");
}

}  // namespace
}  // namespace shardkeep::sim
