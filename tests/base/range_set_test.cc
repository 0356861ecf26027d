#include "base/range_set.h"

#include <gtest/gtest.h>

#include <bit>

#include "base/runtime.h"

namespace shardkeep {
namespace {

// The sets are drawn from the numbers below 64, so that one word can serve as the model.
uint64_t bits_of(const RangeSet& set) {
  uint64_t bits = 0;
  for (uint32_t number = 0; number < 64; ++number) bits |= uint64_t{set.contains(number)} << number;
  EXPECT_EQ(set.ranges().size(), std::popcount(bits & ~(bits << 1))) << "ranges touch";
  return bits;
}

RangeSet draw(Random& random) {
  RangeSet set;
  uint64_t bits = 0;
  for (uint64_t left = random.below(10); left > 0; --left) {
    const uint32_t start = random.below(54);
    const uint32_t length = random.below(10);
    set.add(start, start + length);
    bits |= ((uint64_t{1} << length) - 1) << start;
  }
  EXPECT_EQ(bits_of(set), bits);
  return set;
}

TEST(RangeSet, AgreesWithABitmap) {
  Random random(1);
  for (int i = 0; i < 10'000; ++i) {
    const RangeSet a = draw(random);
    const RangeSet b = draw(random);
    RangeSet both = a;
    both.add(b);
    EXPECT_EQ(bits_of(both), bits_of(a) | bits_of(b));
    EXPECT_EQ(bits_of(a.without(b)), bits_of(a) & ~bits_of(b));

    const uint32_t count = random.below(40);
    EXPECT_EQ(bits_of(a.below(count)), bits_of(a) & ((uint64_t{1} << count) - 1));
    uint64_t rest = bits_of(a);
    for (uint32_t taken = 0; taken < count; ++taken) rest &= rest - 1;
    EXPECT_EQ(bits_of(a.lowest(count)), bits_of(a) & ~rest);
  }
}

}  // namespace
}  // namespace shardkeep
