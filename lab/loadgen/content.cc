#include "content.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <stdexcept>

// Wide registers make the noise as cheap as the memory that it is written to.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
#define WIDEST_REGISTERS __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define WIDEST_REGISTERS
#endif

namespace shardkeep::load {
namespace {

// An id is: writer (15 bits), count (24 bits), size less one (24 bits).
constexpr int kFieldBits = 24;
constexpr uint64_t kFieldMask = (uint64_t{1} << kFieldBits) - 1;

constexpr size_t kPrefetchBytes = 2048;

// With AVX2, the compiler would move a wider vector through memory, eight bytes at a time.
using Lanes = uint64_t __attribute__((vector_size(32)));
constexpr size_t kLanes = sizeof(Lanes) / sizeof(uint64_t);
constexpr size_t kLineBytes = 2 * sizeof(Lanes);

// Four xorshift128+ generators side by side, seeded by splitmix64.
class Generators {
 public:
  explicit Generators(uint64_t& seed) {
    for (size_t lane = 0; lane < kLanes; ++lane) {
      older_[lane] = split(seed);
      newer_[lane] = split(seed);
    }
  }

  [[gnu::always_inline]] void write(std::byte* at) {
    Lanes lanes;
    next(lanes);
    std::memcpy(at, &lanes, sizeof lanes);
  }

  [[gnu::always_inline]] void compare(const std::byte* at, Lanes& differences) {
    Lanes expected, found;
    next(expected);
    std::memcpy(&found, at, sizeof found);
    differences |= found ^ expected;
  }

  static uint64_t split(uint64_t& state) {
    uint64_t z = state += 0x9e3779b97f4a7c15;
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
    z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
    return z ^ (z >> 31);
  }

 private:
  [[gnu::always_inline]] void next(Lanes& out) {
    const Lanes mixed = older_ ^ (older_ << 23);
    older_ = newer_;
    newer_ = mixed ^ older_ ^ (mixed >> 17) ^ (older_ >> 26);
    out = newer_ + older_;
  }

  Lanes older_{};
  Lanes newer_{};
};

// Two sets of generators, which fill one cache line at a time.
class Noise {
 public:
  // Ids are close together; their sequences must not overlap.
  explicit Noise(uint64_t seed) : seed_(Generators::split(seed)) {}

  [[gnu::always_inline]] void write_line(std::byte* at) {
    first_.write(at);
    second_.write(at + sizeof(Lanes));
  }

  [[gnu::always_inline]] void compare_line(const std::byte* at, Lanes& differences) {
    first_.compare(at, differences);
    second_.compare(at + sizeof(Lanes), differences);
  }

 private:
  uint64_t seed_;
  Generators first_{seed_};
  Generators second_{seed_};
};

WIDEST_REGISTERS void write_noise(ContentId id, std::byte* at, size_t bytes) {
  Noise noise(id);
  for (; bytes >= kLineBytes; at += kLineBytes, bytes -= kLineBytes) noise.write_line(at);
  std::array<std::byte, kLineBytes> tail{};
  noise.write_line(tail.data());
  std::memcpy(at, tail.data(), bytes);
}

WIDEST_REGISTERS bool is_noise(ContentId id, const std::byte* at, size_t bytes) {
  Noise noise(id);
  Lanes differences{};
  for (; bytes >= kLineBytes; at += kLineBytes, bytes -= kLineBytes) {
    __builtin_prefetch(at + kPrefetchBytes);
    noise.compare_line(at, differences);
  }
  uint64_t difference = 0;
  for (size_t lane = 0; lane < kLanes; ++lane) difference |= differences[lane];
  std::array<std::byte, kLineBytes> tail{};
  noise.write_line(tail.data());
  return difference == 0 && std::memcmp(at, tail.data(), bytes) == 0;
}

// The id has a cache line to itself, padded with noise, so that the rest stays aligned.
constexpr size_t kHeadBytes = kLineBytes;

}  // namespace

ContentId ContentIds::next(size_t bytes) {
  if (++count_ > kFieldMask) throw std::runtime_error("this process has used up its content ids");
  return (writer_ << kFieldBits | count_) << kFieldBits | (std::max(bytes, kMinContentBytes) - 1);
}

size_t size_of(ContentId id) { return (id & kFieldMask) + 1; }

void fill(ContentId id, std::span<std::byte> block) {
  const size_t head = std::min(kHeadBytes, block.size());
  std::memcpy(block.data(), &id, sizeof id);
  write_noise(~id, block.data() + sizeof id, head - sizeof id);
  write_noise(id, block.data() + head, block.size() - head);
}

ContentId identify(std::span<const std::byte> block) {
  ContentId id = 0;
  if (block.size() < sizeof id) return 0;
  std::memcpy(&id, block.data(), sizeof id);
  const size_t head = std::min(kHeadBytes, block.size());
  const bool exact = size_of(id) == block.size() &&
                     is_noise(~id, block.data() + sizeof id, head - sizeof id) &&
                     is_noise(id, block.data() + head, block.size() - head);
  return exact ? id : 0;
}

}  // namespace shardkeep::load
