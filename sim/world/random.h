// Random draws for the simulator. They avoid the standard distributions, whose results differ
// between libraries, so that a seed gives the same run everywhere.
#pragma once

#include <bit>
#include <iterator>
#include <utility>
#include <vector>

#include "base/runtime.h"

namespace shardkeep::sim {

inline bool chance(Random& random, double probability) {
  return probability > 0 && static_cast<double>(random.next() >> 11) * 0x1p-53 < probability;
}

// Uniform, with both ends included.
inline int between(Random& random, int least, int most) {
  return least + static_cast<int>(random.below(most - least + 1));
}

// Roughly log-uniform: every order of magnitude is about as likely as any other.
inline Duration spread(Random& random, Duration least, Duration most) {
  const int doublings = std::bit_width(static_cast<uint64_t>(most / least));
  const Duration floor = least * (int64_t{1} << random.below(doublings));
  return std::min(most, floor + Duration(random.below(floor.count())));
}

template <typename Range>
decltype(auto) one_of(Random& random, Range&& range) {
  return *std::next(std::begin(range), static_cast<ptrdiff_t>(random.below(std::size(range))));
}

template <typename T>
T one_of(Random& random, std::initializer_list<T> values) {
  return values.begin()[random.below(values.size())];
}

template <typename T>
std::vector<T> some_of(Random& random, std::vector<T> values, size_t count) {
  count = std::min(count, values.size());
  for (size_t i = 0; i < count; ++i) {
    std::swap(values[i], values[i + random.below(values.size() - i)]);
  }
  values.resize(count);
  return values;
}

}  // namespace shardkeep::sim
