// Answers that an honest node never gives.
#include <malloc.h>

#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

TEST(FalseReplies, ARecordWithAHugeNumberCostsLittleMemory) {
  constexpr uint32_t kLast = UINT32_MAX - 1;
  Scenario s;
  s.create("a");
  LogEnd end;
  *end.view.mutable_manifest() = s.manifest(kName).value();
  end.mark.mutable_last_run()->set_end(kLast + 1);
  wire::RecordHeader header;
  header.set_number(kLast);

  const auto allocated = [] { return mallinfo2().hblkhd + mallinfo2().uordblks; };
  const size_t before = allocated();
  Log log;
  log.advance(end);
  log.learn(ExtentId{open_extent(log.manifest()).id()}, header, {});
  EXPECT_LT(allocated(), before + kMiB);
  EXPECT_EQ(log.last_gap().value().number, kLast - 1);
}

// The fuzzers skip these lengths, which are allowed but slow.
TEST(FalseReplies, ASessionSaidToBeVeryLongGivesNoBlockThatWasNeverWritten) {
  for (const uint32_t blocks : {uint32_t{1} << 16, kMaxBlocks}) {
    Scenario s;
    ASSERT_TRUE(s.create("a").append("a0").ok());
    int altered = 0;
    s.network().tap([&, client = &s.client("b").host()](const Packet& packet) {
      if (packet.reply == nullptr || packet.to != client) return;
      if (!packet.reply->vote().has_mark()) return;
      const_cast<wire::Reply&>(*packet.reply).mutable_vote()->mutable_mark()->set_blocks(blocks);
      ++altered;
    });
    ScriptedSession b = *s.open("b");
    EXPECT_GT(altered, 0);
    EXPECT_EQ(*b.read(0), "a0");
    EXPECT_FALSE(b.read(blocks - 1).ok());
    EXPECT_FALSE(b.read(blocks).ok());
  }
}

}  // namespace
}  // namespace shardkeep::sim
