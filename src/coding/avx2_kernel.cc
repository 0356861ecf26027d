// For processors that have VPCLMULQDQ but no AVX-512, such as AMD's Zen 3. There ISA-L checksums 16
// bytes at a time, and this 32. It folds the CRC as avx512_kernel.cc explains, and multiplies as
// ISA-L does, by looking up each half of a byte in a table of 16 products.
#include "coding/kernel.h"

#ifdef __x86_64__
#include <immintrin.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

#include "coding/crc_polynomial.h"

#define SHARDKEEP_AVX2 gnu::target("avx2,pclmul,vpclmulqdq")

namespace shardkeep {
namespace {

constexpr size_t kLineBytes = 64;
constexpr size_t kPrefetchBytes = 1 * kKiB;
constexpr size_t kOutputsPerPass = 4;
constexpr size_t kWordsPerEntry = 4;  // Two tables of 16 bytes.

// A cache line, in two vectors.
struct alignas(kLineBytes / 2) Line {
  __m256i first;
  __m256i second;
};

[[SHARDKEEP_AVX2]] __m256i load(const std::byte* from) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from));
}

// The factors that move each 16-byte lane of a remainder forward by `kBytes`.
template <size_t kBytes>
[[SHARDKEEP_AVX2]] __m256i fold_factors() {
  constexpr auto kFirst = static_cast<int64_t>(crc::shift(crc::kOne, 8 * kBytes + 63));
  constexpr auto kSecond = static_cast<int64_t>(crc::shift(crc::kOne, 8 * kBytes - 1));
  return _mm256_set_epi64x(kSecond, kFirst, kSecond, kFirst);
}

// The CRC begins by adding its inverted seed to the first 64 bits. The first factors leave that in
// its place.
[[SHARDKEEP_AVX2]] __m256i first_remainder(uint64_t seed) {
  return _mm256_set_epi64x(0, 0, 0, static_cast<int64_t>(~seed));
}
[[SHARDKEEP_AVX2]] __m256i first_factors() { return _mm256_set_epi64x(0, 1, 0, 1); }

[[SHARDKEEP_AVX2]] __m256i fold(__m256i remainder, __m256i factors, __m256i next) {
  return _mm256_clmulepi64_epi128(remainder, factors, 0x00) ^
         (_mm256_clmulepi64_epi128(remainder, factors, 0x11) ^ next);
}

[[SHARDKEEP_AVX2]] void fold(Line& remainder, __m256i factors, const Line& next) {
  remainder.first = fold(remainder.first, factors, next.first);
  remainder.second = fold(remainder.second, factors, next.second);
}

uint64_t finish_checksum(std::span<const Line> remainder, ByteView rest) {
  const Kernel& portable = portable_kernel();
  return portable.checksum(rest, portable.checksum(std::as_bytes(remainder), UINT64_MAX));
}

// Four vectors take turns, because each multiplication has to wait for the one before.
[[SHARDKEEP_AVX2]] uint64_t checksum_of_many(ByteView bytes, uint64_t seed) {
  Line even{first_remainder(seed)};
  Line odd{};
  __m256i factors = first_factors();
  for (; bytes.size() >= 2 * kLineBytes; bytes = bytes.subspan(2 * kLineBytes)) {
    fold(even, factors, {load(&bytes[0]), load(&bytes[32])});
    fold(odd, factors, {load(&bytes[64]), load(&bytes[96])});
    factors = fold_factors<2 * kLineBytes>();
  }
  return finish_checksum(std::array{even, odd}, bytes);
}

[[SHARDKEEP_AVX2]] __m256i table_at(const uint64_t* words) {
  return _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(words)));
}

// Adds the product of `input` and each row's entry in `column` to that row's sum.
template <size_t kOutputs>
[[SHARDKEEP_AVX2, gnu::always_inline]] inline void add_products(const Kernel::Pass& pass,
                                                                size_t column, const Line& input,
                                                                std::array<Line, kOutputs>& sums) {
  const __m256i mask = _mm256_set1_epi8(0x0F);
  const Line low{input.first & mask, input.second & mask};
  const Line high{_mm256_srli_epi64(input.first, 4) & mask,
                  _mm256_srli_epi64(input.second, 4) & mask};
#pragma GCC unroll 4
  for (size_t row = 0; row != kOutputs; ++row) {
    const uint64_t* entry = &pass.tables[(row * pass.inputs.size() + column) * kWordsPerEntry];
    const __m256i of_low = table_at(entry);
    const __m256i of_high = table_at(entry + kWordsPerEntry / 2);
    sums[row].first ^=
        _mm256_shuffle_epi8(of_low, low.first) ^ _mm256_shuffle_epi8(of_high, high.first);
    sums[row].second ^=
        _mm256_shuffle_epi8(of_low, low.second) ^ _mm256_shuffle_epi8(of_high, high.second);
  }
}

// Handles the whole lines. `pass` is a copy, so that the compiler knows that no store changes it.
template <size_t kOutputs>
[[SHARDKEEP_AVX2]] void run_pass(const Kernel::Pass pass) {
  const Line start{first_remainder(0)};
  std::vector<Line> of_inputs(pass.input_checksums.size(), start);
  std::array<Line, kOutputs> of_outputs;
  of_outputs.fill(start);
  __m256i factors = first_factors();
  size_t at = 0;
  for (; at + kLineBytes <= pass.bytes; at += kLineBytes) {
    std::array<Line, kOutputs> sums{};
    for (size_t column = 0; column < pass.inputs.size(); ++column) {
      const std::byte* from = pass.inputs[column] + at;
      __builtin_prefetch(from + kPrefetchBytes);
      const Line input{load(from), load(from + kLineBytes / 2)};
      if (!pass.input_checksums.empty()) fold(of_inputs[column], factors, input);
      add_products(pass, column, input, sums);
    }
#pragma GCC unroll 4
    for (size_t row = 0; row != kOutputs; ++row) {
      auto* to = reinterpret_cast<__m256i*>(pass.outputs[row] + at);
      _mm256_storeu_si256(to, sums[row].first);
      _mm256_storeu_si256(to + 1, sums[row].second);
      fold(of_outputs[row], factors, sums[row]);
    }
    factors = fold_factors<kLineBytes>();
  }
  const auto finish = [at](const Line& remainder) {
    return at == 0 ? 0 : finish_checksum({&remainder, 1}, {});
  };
  std::ranges::transform(of_inputs, pass.input_checksums.begin(), finish);
  std::ranges::transform(of_outputs, pass.output_checksums.begin(), finish);
}

// Codes the bytes after the last whole line one by one, and continues the checksums over them.
void run_rest(const Kernel::Pass& pass) {
  const size_t bytes = pass.bytes % kLineBytes;
  const size_t start = pass.bytes - bytes;
  if (bytes == 0) return;
  const auto* entry = reinterpret_cast<const std::byte*>(pass.tables.data());
  for (std::byte* output : pass.outputs) {
    std::fill_n(output + start, bytes, std::byte{0});
    for (const std::byte* input : pass.inputs) {
      for (size_t at = start; at < pass.bytes; ++at) {
        const auto value = static_cast<unsigned>(input[at]);
        output[at] ^= entry[value % 16] ^ entry[16 + value / 16];
      }
      entry += kWordsPerEntry * sizeof(uint64_t);
    }
  }
  const auto extend = [&](std::span<uint64_t> sums, auto pieces) {
    for (size_t i = 0; i < sums.size(); ++i) {
      sums[i] = portable_kernel().checksum({pieces[i] + start, bytes}, sums[i]);
    }
  };
  extend(pass.input_checksums, pass.inputs);
  extend(pass.output_checksums, pass.outputs);
}

class Avx2Kernel final : public Kernel {
 public:
  std::string_view name() const override { return "avx2"; }

  uint64_t checksum(ByteView bytes, uint64_t seed) const override {
    return bytes.size() < 8 * kLineBytes ? portable_kernel().checksum(bytes, seed)
                                         : checksum_of_many(bytes, seed);
  }

  Tables tables_for(std::span<const uint8_t> matrix, size_t /*columns*/) const override {
    Tables tables(matrix.size() * kWordsPerEntry);
    for (size_t i = 0; i < matrix.size(); ++i) {
      gf_vect_mul_init(matrix[i], reinterpret_cast<unsigned char*>(&tables[i * kWordsPerEntry]));
    }
    return tables;
  }

  void run(const Pass& pass) const override {
    static constexpr std::array kByOutputs = {run_pass<0>, run_pass<1>, run_pass<2>, run_pass<3>,
                                              run_pass<kOutputsPerPass>};
    run_in_groups(pass, kByOutputs);
    run_rest(pass);
  }
};

}  // namespace

const Kernel* avx2_kernel() {
  static constexpr Avx2Kernel kKernel;
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("vpclmulqdq") ? &kKernel
                                                                                : nullptr;
}

}  // namespace shardkeep

#else
const shardkeep::Kernel* shardkeep::avx2_kernel() { return nullptr; }
#endif
