#include "app/cli/bench_content.h"

#include <gtest/gtest.h>

#include <vector>

namespace shardkeep::cli {
namespace {

TEST(BenchContent, AChangeOfAnyByteOrOfTheKeyIsNoticed) {
  for (size_t size = 1; size < 40; ++size) {
    std::vector<std::byte> block(size);
    fill_content(7, block);
    EXPECT_TRUE(has_content(7, block));
    EXPECT_FALSE(has_content(8, block));
    for (std::byte& byte : block) {
      byte ^= std::byte{1};
      EXPECT_FALSE(has_content(7, block));
      byte ^= std::byte{1};
    }
  }
}

TEST(BenchContent, SwappedFragmentsAreNoticed) {
  std::vector<std::byte> block(8192);
  fill_content(7, block);
  std::ranges::rotate(block, block.begin() + 4096);
  EXPECT_FALSE(has_content(7, block));
}

}  // namespace
}  // namespace shardkeep::cli
