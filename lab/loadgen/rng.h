// Draws the random numbers of a session's load, from the distributions that workloads use.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <memory>
#include <random>
#include <vector>

namespace shardkeep::load {

class Rng {
 public:
  // Each `purpose` has a sequence of its own, so that a seed gives the same arrivals every time.
  Rng(uint64_t seed, uint64_t purpose) : seed_(seed), purpose_(purpose) {}

  bool chance(double share) { return fraction() < share; }
  uint32_t below(uint32_t bound) { return static_cast<uint32_t>(fraction() * bound); }
  double poisson_gap_s(double per_s) { return -std::log1p(-fraction()) / per_s; }

  uint32_t log_uniform(uint32_t low, uint32_t high) {
    return static_cast<uint32_t>(low * std::pow(static_cast<double>(high) / low, fraction()));
  }

  // Below `bound`; i is drawn in proportion to 1 / (i + 1) ^ exponent. The exponent must not
  // change.
  uint32_t zipf(uint32_t bound, double exponent) {
    if (exponent == 0) return below(bound);
    while (zipf_sums_.size() < bound) {
      const double before = zipf_sums_.empty() ? 0 : zipf_sums_.back();
      zipf_sums_.push_back(before + std::pow(zipf_sums_.size() + 1.0, -exponent));
    }
    const auto last = zipf_sums_.begin() + bound - 1;
    return std::upper_bound(zipf_sums_.begin(), last, fraction() * *last) - zipf_sums_.begin();
  }

 private:
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }

  std::mt19937_64 new_engine() const {
    std::seed_seq sequence{seed_, seed_ >> 32, purpose_};
    return std::mt19937_64(sequence);
  }

  // An engine takes 2.5 kB, and most of a million sessions draw only a few numbers.
  uint64_t next() {
    constexpr size_t kFew = 8;
    if (drawn_ == 0) std::generate_n(std::back_inserter(first_few_), kFew, new_engine());
    if (drawn_ < kFew) return first_few_[drawn_++];
    if (!engine_) (engine_ = std::make_unique<std::mt19937_64>(new_engine()))->discard(kFew);
    return (*engine_)();
  }

  uint64_t seed_;
  uint64_t purpose_;
  size_t drawn_ = 0;  // Of `first_few_`.
  std::vector<uint64_t> first_few_;
  std::unique_ptr<std::mt19937_64> engine_;
  std::vector<double> zipf_sums_;
};

}  // namespace shardkeep::load
