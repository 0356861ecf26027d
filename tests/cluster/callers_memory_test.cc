// What a restore or a stream leaves in its caller's memory when it does not run to its end.
#include <thread>

#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

using CallersMemory = ClusterTest;

bool is_blank(ByteView memory) {
  return std::ranges::all_of(memory, [](std::byte byte) { return byte == std::byte{0}; });
}

TEST_F(CallersMemory, ARestoreFailsIfABlockNoLongerFitsItsPlace) {
  constexpr uint32_t kLast = 2999;  // Beyond what a stream reads ahead.
  Session owner = start();
  Session reader = must(cluster->connect().open("s"));
  const Content data = content(1, size_t{2} * (kLast + 1));
  const std::vector<std::function<Status()>> changes{
      [&] { return owner.write(kLast, content(2, 3)); },
      [&] { return owner.write(kLast, content(2, 1)); }, [&] { return owner.truncate(kLast); }};
  for (const auto& change : changes) {
    must(owner.truncate(0));
    must(owner.extend(data, {}, 2));
    Content memory(data.size());
    const auto on_block = [&](const BlockInfo& block, size_t) {
      if (block.index != 0) return;
      must(change());
      std::this_thread::sleep_for(1100ms);  // Then the stream checks its view again.
    };
    EXPECT_THAT(reader.restore(memory, {.on_block = on_block}), FailsWith(ErrorCode::kUnavailable));
    EXPECT_TRUE(is_blank(ByteView(memory).last(2)));
    memory.resize(data.size() + 1);
    EXPECT_EQ(must(reader.restore(memory)), 2 * kLast + (owner.size() > kLast ? must(owner.info(kLast)).size : 0));
  }
}

}  // namespace
}  // namespace shardkeep::rig
