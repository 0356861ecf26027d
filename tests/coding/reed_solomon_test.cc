#include "coding/reed_solomon.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>

#include "base/runtime.h"
#include "coding/checksum.h"

namespace shardkeep {
namespace {

std::vector<std::byte> random_block(size_t size) {
  Random random(size);
  std::vector<std::byte> block(size);
  std::ranges::generate(block, [&] { return static_cast<std::byte>(random.next()); });
  return block;
}

// Rebuilds every slot outside `survivors` from those inside, and compares.
void expect_rebuilds(Fragments& fragments, int width, unsigned survivors) {
  BufferPool buffers;
  std::vector<KnownPiece> known;
  std::vector<WantedPiece> wanted;
  std::vector<Bytes> rebuilt;
  for (int slot = 0; slot < width; ++slot) {
    if (survivors >> slot & 1) {
      known.push_back({slot, fragments.of(slot)});
    } else {
      rebuilt.push_back(buffers.take(fragments.of(slot).size()));
      wanted.push_back({slot, rebuilt.back().span});
    }
  }
  std::ranges::reverse(known);  // Their order must not matter.
  const std::vector<uint64_t> checksums = reconstruct(known, wanted);
  for (size_t i = 0; i < wanted.size(); ++i) {
    const WantedPiece& piece = wanted[i];
    ASSERT_EQ(checksums.at(i), checksum(piece.bytes));
    ASSERT_TRUE(std::ranges::equal(piece.bytes, fragments.of(piece.slot)))
        << "slot " << piece.slot << " from " << survivors;
  }
}

TEST(ReedSolomon, AnyKSlotsRebuildAllOthersInEveryCode) {
  BufferPool buffers;
  const auto block = random_block(1001);
  for (int k = 1; k <= 8; ++k) {
    const int width = k + 6;
    Fragments fragments(block, k, buffers);
    for (unsigned survivors = 0; survivors < 1U << width; ++survivors) {
      if (std::popcount(survivors) == k) expect_rebuilds(fragments, width, survivors);
    }
  }
}

TEST(ReedSolomon, FragmentsThatAreWrittenOutAreTheUsualOnes) {
  BufferPool buffers;
  for (const size_t size : {1, 5, 100, 4096, 1001, 70'001}) {
    const auto block = random_block(size);
    Fragments fragments(block, 4, buffers);
    for (const std::vector<int>& slots : {std::vector{6, 0, 3, 4, 2, 1}, {2}, {7}}) {
      std::vector made(slots.size(), std::vector<std::byte>(fragment_size(size, 4)));
      std::vector<WantedPiece> wanted;
      for (size_t i = 0; i < slots.size(); ++i) wanted.push_back({slots[i], made[i]});
      std::vector<uint64_t> sums(slots.size());
      EXPECT_EQ(write_fragments(block, 4, wanted, sums), checksum(block)) << size;
      for (size_t i = 0; i < slots.size(); ++i) {
        EXPECT_TRUE(std::ranges::equal(made[i], fragments.of(slots[i]))) << size;
        EXPECT_EQ(sums[i], checksum(made[i])) << size;
      }
    }
  }
}

TEST(ReedSolomon, DataSlotsAreTheBlockPaddedWithZeros) {
  BufferPool buffers;
  for (const size_t size : {0UL, 1UL, 7UL, 9UL, 4096UL, 2 * kMiB - 1, 16 * kMiB}) {
    auto block = random_block(size);
    Fragments fragments(block, 8, buffers);
    std::vector<std::byte> joined;
    for (int slot = 0; slot < 8; ++slot) {
      joined.insert(joined.end(), fragments.of(slot).begin(), fragments.of(slot).end());
    }
    expect_rebuilds(fragments, 14, 0b11111111'000000);
    EXPECT_LT(joined.size(), size + 8);
    block.resize(joined.size());
    EXPECT_TRUE(joined == block) << size;
  }
}

TEST(Checksum, TheSharesOfItsPartsMakeTheWhole) {
  const auto bytes = random_block(100'003);
  for (const size_t part : {1UL, 777UL, 65'536UL}) {
    uint64_t sum = 0;
    for (ByteView rest = bytes; !rest.empty();) {
      const ByteView first = rest.first(std::min(part, rest.size()));
      rest = rest.subspan(first.size());
      sum ^= share_of_whole(checksum(first), rest.size());
    }
    EXPECT_EQ(sum, checksum(bytes)) << part;
  }
}

TEST(Checksum, ThoseThatComeOfEncodingAreThePlainOnes) {
  BufferPool buffers;
  const RecordId record{3, Ballot{4}};
  for (const size_t size : {0UL, 1UL, 9UL, 64UL, 300'007UL, 2 * kMiB}) {
    const auto block = random_block(size);
    Fragments fragments(block, 8, buffers);
    fragments.prepare(std::vector{0, 1, 2, 4, 7, 8, 11});
    EXPECT_EQ(fragments.block_checksum(), checksum(block)) << size;
    for (int slot = 0; slot < 14; ++slot) {
      const ByteView bytes = fragments.of(slot);
      EXPECT_EQ(
          fragment_checksum(ExtentId{1}, slot, record, fragments.checksum_of(slot), bytes.size()),
          fragment_checksum(ExtentId{1}, slot, record, bytes))
          << size << " bytes, slot " << slot;
    }
  }
}

TEST(Checksum, AFragmentDoesNotPassUnderAnotherName) {
  const auto bytes = random_block(100);
  const uint64_t sum = fragment_checksum(ExtentId{1}, 2, {3, Ballot{4}}, bytes);
  EXPECT_NE(sum, fragment_checksum(ExtentId{9}, 2, {3, Ballot{4}}, bytes));
  EXPECT_NE(sum, fragment_checksum(ExtentId{1}, 9, {3, Ballot{4}}, bytes));
  EXPECT_NE(sum, fragment_checksum(ExtentId{1}, 2, {9, Ballot{4}}, bytes));
  EXPECT_NE(sum, fragment_checksum(ExtentId{1}, 2, {3, Ballot{9}}, bytes));
}

}  // namespace
}  // namespace shardkeep
