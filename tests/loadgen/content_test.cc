#include "content.h"

#include <gtest/gtest.h>

#include <array>
#include <cstring>
#include <set>
#include <vector>

namespace shardkeep::load {
namespace {

std::vector<std::byte> block_of(ContentId id) {
  std::vector<std::byte> block(size_of(id));
  fill(id, block);
  return block;
}

TEST(Content, ABlockOfAnySizeIsKnownByItsId) {
  ContentIds ids(kMaxWriters - 1);
  for (size_t size : {8, 9, 63, 64, 65, 128, 1000, 2 << 20, 16 << 20}) {
    const ContentId id = ids.next(size);
    EXPECT_EQ(size_of(id), size);
    EXPECT_LT(id, uint64_t{1} << 63);
    EXPECT_EQ(identify(block_of(id)), id);
  }
}

TEST(Content, AChangeToAnyByteIsNoticed) {
  const ContentId id = ContentIds(1).next(333);
  std::vector<std::byte> block = block_of(id);
  for (std::byte& byte : block) {
    byte ^= std::byte{0x10};
    EXPECT_EQ(identify(block), 0u) << "at " << &byte - block.data();
    byte ^= std::byte{0x10};
  }
}

TEST(Content, ABlockThatIsShortOrMixedWithAnotherIsNoticed) {
  ContentIds ids(1);
  std::vector<std::byte> first = block_of(ids.next(4096));
  const std::vector<std::byte> second = block_of(ids.next(4096));
  EXPECT_EQ(identify(std::span(first).first(4032)), 0u);
  std::memcpy(&first[2048], &second[2048], 512);
  EXPECT_EQ(identify(first), 0u);
}

TEST(Content, NoWordRepeatsWithinOrBetweenBlocksAndAllByteValuesAreAsLikely) {
  constexpr size_t kBytes = 64 << 10, kBlocks = 8;
  std::set<uint64_t> words;
  std::array<size_t, 256> seen{};
  for (uint32_t writer = 0; writer < kBlocks / 2; ++writer) {
    ContentIds ids(writer);
    for (const auto& block : {block_of(ids.next(kBytes)), block_of(ids.next(kBytes))}) {
      for (std::byte byte : block) ++seen[std::to_integer<size_t>(byte)];
      for (size_t at = 0; at < kBytes; at += sizeof(uint64_t)) {
        uint64_t word = 0;
        std::memcpy(&word, &block[at], sizeof word);
        words.insert(word);
      }
    }
  }
  EXPECT_EQ(words.size(), kBlocks * kBytes / sizeof(uint64_t));
  for (size_t count : seen) EXPECT_NEAR(count, kBlocks * kBytes / 256, 250);
}

}  // namespace
}  // namespace shardkeep::load
