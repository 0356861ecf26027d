#include "coding/checksum.h"

#include <array>
#include <bit>

#include "coding/crc_polynomial.h"
#include "coding/kernel.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace shardkeep {
namespace {

#ifdef __x86_64__
// As crc::shift, which takes longer than checksumming a small fragment. Each product is reduced by
// Barrett's method.
[[gnu::target("pclmul,sse4.1")]] uint64_t shift_with_pclmul(uint64_t value, uint64_t bits) {
  constexpr uint64_t kReciprocal = 0x9c3e466c172963d5;  // x^128 divided by the modulus.
  const __m128i constants = _mm_set_epi64x(static_cast<int64_t>(crc::kModulus << 1 | 1),
                                           static_cast<int64_t>(kReciprocal));
  for (; bits != 0; bits &= bits - 1) {
    const __m128i factors = _mm_set_epi64x(
        static_cast<int64_t>(crc::kSquares[std::countr_zero(bits)]), static_cast<int64_t>(value));
    const __m128i product = _mm_clmulepi64_si128(factors, factors, 0x10);
    const uint64_t low = _mm_cvtsi128_si64(product);
    const uint64_t high = _mm_extract_epi64(product, 1);
    const __m128i quotient = _mm_clmulepi64_si128(_mm_slli_epi64(product, 1), constants, 0x00);
    const __m128i multiple = _mm_clmulepi64_si128(quotient, constants, 0x10);
    value = (high << 1 | low >> 63) ^ _mm_extract_epi64(multiple, 1) ^ _mm_cvtsi128_si64(quotient);
  }
  return value;
}
#endif

}  // namespace

uint64_t checksum(ByteView bytes, uint64_t seed) { return fastest_kernel().checksum(bytes, seed); }

uint64_t share_of_whole(uint64_t part_checksum, size_t bytes_after) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("pclmul")) return shift_with_pclmul(part_checksum, 8 * bytes_after);
#endif
  return crc::shift(part_checksum, 8 * bytes_after);
}

uint64_t fragment_checksum(ExtentId extent, int slot, RecordId record, ByteView fragment) {
  static_assert(std::endian::native == std::endian::little);
  const std::array<uint64_t, 4> name = {raw(extent), raw(record.ballot), record.number,
                                        static_cast<uint64_t>(slot)};
  return checksum(fragment, checksum(std::as_bytes(std::span(name))));
}

uint64_t fragment_checksum(ExtentId extent, int slot, RecordId record, uint64_t bytes_checksum,
                           size_t size) {
  return share_of_whole(fragment_checksum(extent, slot, record, {}), size) ^ bytes_checksum;
}

}  // namespace shardkeep
