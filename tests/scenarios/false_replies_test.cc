// Answers that a healthy, open cluster never gives.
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
  end.mark.add_runs()->set_end(kLast + 1);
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

}  // namespace
}  // namespace shardkeep::sim
