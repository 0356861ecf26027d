// Holds every kernel that this processor can run to the definitions, computed bit by bit.
#include "coding/kernel.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/runtime.h"
#include "coding/checksum.h"

namespace shardkeep {
namespace {

using Buffer = std::vector<std::byte>;

uint64_t crc_by_definition(ByteView bytes, uint64_t seed = 0) {
  uint64_t state = ~seed;
  for (const std::byte byte : bytes) {
    state ^= static_cast<uint64_t>(byte);
    for (int bit = 0; bit < 8; ++bit) state = (state >> 1) ^ (state & 1 ? 0xC96C5795D7870F42 : 0);
  }
  return ~state;
}

std::byte product_by_definition(unsigned a, std::byte byte) {
  unsigned product = 0;
  for (auto b = static_cast<unsigned>(byte); b != 0; b >>= 1) {
    if (b & 1) product ^= a;
    a = (a << 1) ^ (a & 0x80 ? 0x11D : 0);
  }
  return static_cast<std::byte>(product);
}

class EveryKernel : public testing::TestWithParam<const Kernel*> {
 protected:
  void SetUp() override {
    if (GetParam() == nullptr) GTEST_SKIP() << "this processor lacks the instructions";
  }

  Buffer random_bytes(size_t size) {
    Buffer bytes(size);
    std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random.next()); });
    return bytes;
  }

  // Each output lies between two margins, which must stay as they are.
  void expect_pass(size_t k, size_t rows, size_t size, bool sums_inputs) {
    SCOPED_TRACE(testing::Message() << k << " inputs, " << rows << " outputs of " << size);
    constexpr size_t kMargin = 67;
    std::vector<uint8_t> matrix(k * rows);
    std::ranges::generate(matrix, [&] { return static_cast<uint8_t>(random.next()); });
    std::vector<Buffer> inputs(k);
    std::vector<const std::byte*> input_starts;
    for (Buffer& input : inputs) input_starts.push_back((input = random_bytes(size)).data());
    std::vector<Buffer> outputs(rows, random_bytes(size + 2 * kMargin));
    std::vector<Buffer> expected = outputs;
    std::vector<std::byte*> output_starts;
    for (Buffer& output : outputs) output_starts.push_back(&output[kMargin]);
    std::vector<uint64_t> input_sums(sums_inputs ? k : 0, 1);
    std::vector<uint64_t> output_sums(rows, 1);

    GetParam()->run({GetParam()->tables_for(matrix, k), input_starts, output_starts, size,
                     input_sums, output_sums});

    for (size_t row = 0; row < rows; ++row) {
      const ByteSpan place = ByteSpan(expected[row]).subspan(kMargin, size);
      std::ranges::fill(place, std::byte{0});
      for (size_t column = 0; column < k; ++column) {
        for (size_t at = 0; at < size; ++at) {
          place[at] ^= product_by_definition(matrix[row * k + column], inputs[column][at]);
        }
      }
      EXPECT_EQ(output_sums[row], crc_by_definition(place));
    }
    EXPECT_TRUE(outputs == expected);
    for (size_t i = 0; i < input_sums.size(); ++i) {
      EXPECT_EQ(input_sums[i], crc_by_definition(inputs[i]));
    }
  }

  Random random{1};
};

TEST(Checksum, IsCrc64Xz) {
  const ByteView digits = std::as_bytes(std::span("123456789", 9));
  EXPECT_EQ(checksum(digits), 0x995DC9BBDF1939FA);  // The published check value.
  EXPECT_EQ(crc_by_definition(digits), checksum(digits));
}

// A reader sums a piece part by part as it arrives, with the sum so far as the seed.
TEST_P(EveryKernel, ChecksumsAnyLengthAtAnyAlignmentFromAnySeed) {
  const Buffer bytes = random_bytes(100'000);
  for (size_t size = 0; size < bytes.size() - 64; size += 1 + size / 1200 * 997) {
    const ByteView part = ByteView(bytes).subspan(random.below(64), size);
    const uint64_t seed = size % 3 == 0 ? 0 : random.next();
    ASSERT_EQ(GetParam()->checksum(part, seed), crc_by_definition(part, seed)) << size;
  }
}

TEST_P(EveryKernel, CodesAndChecksumsAnyLength) {
  for (size_t size = 0; size <= 200; ++size) expect_pass(8, 2, size, true);
  for (const size_t size : {16 * kKiB, 16 * kKiB + 1, 40'001UL}) expect_pass(8, 4, size, true);
}

TEST_P(EveryKernel, CodesAndChecksumsAnyShape) {
  for (const size_t k : {1, 2, 3, 8, 13, 24}) {
    for (size_t rows = 0; rows <= 9; ++rows) {
      for (const bool sums_inputs : {false, true}) expect_pass(k, rows, 333, sums_inputs);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Portable, EveryKernel, testing::Values(&portable_kernel()));
INSTANTIATE_TEST_SUITE_P(Avx2, EveryKernel, testing::Values(avx2_kernel()));
INSTANTIATE_TEST_SUITE_P(Avx512, EveryKernel, testing::Values(avx512_kernel()));

}  // namespace
}  // namespace shardkeep
