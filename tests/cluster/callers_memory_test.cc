// What a restore or a stream leaves in its caller's memory when it does not run to its end.
#include <thread>

#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

using CallersMemory = ClusterTest;

bool is_blank(ByteView memory) {
  return std::ranges::all_of(memory, [](std::byte byte) { return byte == std::byte{0}; });
}

TEST_F(CallersMemory, ARestoreGivesItsOwnVersionOfABlockThatNoLongerFitsItsPlace) {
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
    EXPECT_EQ(must(reader.restore(memory, {.on_block = on_block})), data.size());
    EXPECT_EQ(memory, data);
    memory.resize(data.size() + 1);
    EXPECT_EQ(must(reader.restore(memory)),
              2 * kLast + (owner.size() > kLast ? must(owner.info(kLast)).size : 0));
  }
}

class PlacedBlocks : public ClusterTest {
 protected:
  ByteSpan place_of(uint32_t index) { return ByteSpan(memory).subspan(index * kMiB, kMiB); }

  Content memory = Content(8 * kMiB);
  StreamOptions options{.place = [this](const BlockInfo& block) { return place_of(block.index); }};
};

TEST_F(PlacedBlocks, ThatWereYieldedStayAndNoOthersWhenTheStreamFails) {
  auto [client, session] = start_with_client();
  for (int i = 0; i < 8; ++i) append(session, kMiB, /*critical=*/i != 3);
  keep_off_spares(client, session, 3);
  cluster->inflict(Fault::kPowerOff, cluster->first_racks("s", 3));
  BlockStream blocks = session.blocks(options);
  std::vector<Block> yielded;
  Result<std::optional<Block>> next = blocks.next();
  for (; next && *next; next = blocks.next()) yielded.push_back(**next);
  ASSERT_THAT(next, FailsWith(ErrorCode::kLostForNow));
  ASSERT_EQ(yielded.size(), 3);
  for (const Block& block : yielded) expect_exact(block);
  EXPECT_TRUE(is_blank(ByteView(memory).subspan(3 * kMiB)));
}

TEST_F(PlacedBlocks, AreExactOrBlankWhenTheStreamIsDroppedAndANewOneReadsThemAll) {
  Session session = start();
  for (int i = 0; i < 8; ++i) append(session, kMiB, /*critical=*/i == 0);
  const Names racks = cluster->first_racks("s", 3);
  cluster->inflict(Fault::kFreeze, racks);
  expect_exact(must(session.blocks(options).next()).value());
  for (uint32_t index = 1; index < 8; ++index) {
    if (!is_blank(place_of(index))) expect_exact({.info = {index}, .data = place_of(index)});
  }
  cluster->revive(racks);
  BlockStream blocks = session.blocks(options);
  for (int i = 0; i < 8; ++i) expect_exact(must(blocks.next()).value());
}

}  // namespace
}  // namespace shardkeep::rig
