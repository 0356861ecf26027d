#include <gtest/gtest.h>

#include <string>

#include "base/runtime.h"

namespace shardkeep {
namespace {

TEST(Counters, EachNameHasOneValueWhereverItsLettersAre) {
  const std::string letters(1000, 'a');
  Counters counters;
  for (size_t start = 0; start < 500; ++start) {
    counters.add(std::string_view(letters).substr(start, 1));
    counters.add(std::string_view(letters).substr(start, 2), 3);
  }
  const std::map<std::string_view, uint64_t> expected{{"a", 500}, {"aa", 1500}};
  EXPECT_EQ(counters.values(), expected);
}

}  // namespace
}  // namespace shardkeep
