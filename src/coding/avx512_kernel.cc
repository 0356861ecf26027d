// Codes with GFNI and checksums with VPCLMULQDQ, 64 bytes at a time and in one loop. ISA-L 2.30 has
// no GFNI, and runs the two in separate loops.
//
// The CRC is computed by folding (Gopal et al., "Fast CRC Computation for Generic Polynomials Using
// PCLMULQDQ Instruction", 2009). A remainder of 64 bytes always has the same CRC as all the bytes
// so far, so ISA-L can finish the job from there.
#include "coding/kernel.h"

#ifdef __x86_64__
#include <immintrin.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

#include "coding/checksum.h"
#include "coding/crc_polynomial.h"

#define SHARDKEEP_AVX512 gnu::target("avx512f,avx512bw,gfni,vpclmulqdq")

namespace shardkeep {
namespace {

constexpr size_t kVectorBytes = 64;
// The processor's own prefetcher stops at the end of each page.
constexpr size_t kPrefetchBytes = 512;
// This covers the parity of the usual codes.
constexpr size_t kOutputsPerPass = 4;
constexpr int kXorOfThree = 0x96;

struct alignas(kVectorBytes) Vector {
  __m512i bits;
};

// The factors that move each 16-byte lane of a remainder forward by one vector.
[[SHARDKEEP_AVX512]] __m512i fold_factors() {
  constexpr auto kFirst = static_cast<int64_t>(crc::shift(crc::kOne, 8 * kVectorBytes + 63));
  constexpr auto kSecond = static_cast<int64_t>(crc::shift(crc::kOne, 8 * kVectorBytes - 1));
  return _mm512_set4_epi64(kSecond, kFirst, kSecond, kFirst);
}

[[SHARDKEEP_AVX512]] __m512i fold(__m512i remainder, __m512i factors, __m512i next) {
  return _mm512_ternarylogic_epi64(_mm512_clmulepi64_epi128(remainder, factors, 0x00),
                                   _mm512_clmulepi64_epi128(remainder, factors, 0x11), next,
                                   kXorOfThree);
}

// Computes the outputs' vectors at offset `at`, and shows each vector. Only the bytes in `mask` are
// loaded and stored. If it returned the sums, the compiler would keep them in memory.
template <size_t kOutputs, typename Visit>
[[SHARDKEEP_AVX512, gnu::always_inline]] inline void code_vector(const Kernel::Pass& pass,
                                                                 size_t at, __mmask64 mask,
                                                                 Visit on_input, Visit on_output) {
  const size_t k = pass.inputs.size();
  std::array<Vector, kOutputs> sums{};
  for (size_t column = 0; column < k; ++column) {
    __builtin_prefetch(pass.inputs[column] + at + kPrefetchBytes);
    const __m512i input = _mm512_maskz_loadu_epi8(mask, pass.inputs[column] + at);
    on_input(column, input);
#pragma GCC unroll 4
    for (size_t row = 0; row != kOutputs; ++row) {
      const __m512i factor = _mm512_set1_epi64(static_cast<int64_t>(pass.tables[row * k + column]));
      sums[row].bits ^= _mm512_gf2p8affine_epi64_epi8(input, factor, 0);
    }
  }
#pragma GCC unroll 4
  for (size_t row = 0; row != kOutputs; ++row) {
    __builtin_prefetch(pass.outputs[row] + at + kPrefetchBytes, 1);
    _mm512_mask_storeu_epi8(pass.outputs[row] + at, mask, sums[row].bits);
    on_output(row, sums[row].bits);
  }
}

// Folds vectors into their remainders, if there are any.
struct Fold {
  [[SHARDKEEP_AVX512]] void operator()(size_t column, __m512i input) const {
    if (remainders != nullptr)
      remainders[column].bits = fold(remainders[column].bits, factors, input);
  }
  __m512i factors;
  Vector* remainders = nullptr;
};

// `pass` is a copy, so that the compiler knows that no store changes it.
template <size_t kOutputs>
[[SHARDKEEP_AVX512]] void run_pass(const Kernel::Pass pass) {
  // The CRC begins by inverting the first 64 bits, which the first factors leave in their place.
  const Vector start{_mm512_maskz_set1_epi64(1, -1)};
  std::vector<Vector> of_inputs(pass.input_checksums.size(), start);
  std::array<Vector, kOutputs> of_outputs;
  of_outputs.fill(start);
  Vector* const inputs = of_inputs.empty() ? nullptr : of_inputs.data();
  __m512i factors = _mm512_set4_epi64(0, 1, 0, 1);
  size_t at = 0;
  for (; at + kVectorBytes <= pass.bytes; at += kVectorBytes) {
    code_vector<kOutputs>(pass, at, UINT64_MAX, Fold{factors, inputs},
                          Fold{factors, of_outputs.data()});
    factors = fold_factors();
  }
  const size_t rest = pass.bytes - at;
  if (rest > 0) code_vector<kOutputs>(pass, at, (uint64_t{1} << rest) - 1, Fold{}, Fold{});

  const auto finish = [at, rest](const Vector& remainder, const std::byte* piece) {
    const ByteView folded = std::as_bytes(std::span(&remainder, 1));
    return checksum({piece + at, rest}, at == 0 ? 0 : checksum(folded, UINT64_MAX));
  };
  for (size_t i = 0; i != of_inputs.size(); ++i) {
    pass.input_checksums[i] = finish(of_inputs[i], pass.inputs[i]);
  }
  for (size_t i = 0; i != kOutputs; ++i) {
    pass.output_checksums[i] = finish(of_outputs[i], pass.outputs[i]);
  }
}

// GFNI's own multiplication is in another field than ISA-L's. But multiplying by a constant is a
// linear map of a byte's bits in any field, and GFNI can apply such a map.
uint64_t bit_matrix_of(uint8_t factor) {
  uint64_t matrix = 0;
  for (int from = 0; from < 8; ++from) {
    const uint64_t product = gf_mul(factor, 1 << from);
    for (int to = 0; to < 8; ++to) matrix |= (product >> to & 1) << (8 * (7 - to) + from);
  }
  return matrix;
}

class Avx512Kernel final : public Kernel {
 public:
  std::string_view name() const override { return "avx512"; }

  // ISA-L uses the same instructions for this, and is as fast.
  uint64_t checksum(ByteView bytes, uint64_t seed) const override {
    return portable_kernel().checksum(bytes, seed);
  }

  Tables tables_for(std::span<const uint8_t> matrix, size_t /*columns*/) const override {
    Tables tables(matrix.size());
    std::ranges::transform(matrix, tables.begin(), bit_matrix_of);
    return tables;
  }

  void run(const Pass& pass) const override {
    static constexpr std::array kByOutputs = {run_pass<0>, run_pass<1>, run_pass<2>, run_pass<3>,
                                              run_pass<kOutputsPerPass>};
    run_in_groups(pass, kByOutputs);
  }
};

}  // namespace

const Kernel* avx512_kernel() {
  static constexpr Avx512Kernel kKernel;
  const bool is_supported = __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("gfni") &&
                            __builtin_cpu_supports("vpclmulqdq");
  return is_supported ? &kKernel : nullptr;
}

}  // namespace shardkeep

#else
const shardkeep::Kernel* shardkeep::avx512_kernel() { return nullptr; }
#endif
