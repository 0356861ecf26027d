#include "coding/checksum.h"

#include <isa-l/crc64.h>

#include <array>
#include <bit>

namespace shardkeep {
namespace {

// Polynomials over GF(2), with x^0 in the highest bit, as the CRC has them.
constexpr uint64_t kModulus = 0xC96C5795D7870F42;
constexpr uint64_t kEighthPowerOfX = uint64_t{1} << (63 - 8);

constexpr uint64_t multiply(uint64_t a, uint64_t b) {
  uint64_t product = 0;
  for (; a != 0; a <<= 1) {
    product ^= b * (a >> 63);
    b = (b >> 1) ^ (kModulus * (b & 1));
  }
  return product;
}

// Multiplying by entry i advances a checksum over 2^i zero bytes.
constexpr auto kShifts = [] {
  std::array<uint64_t, 64> shifts{kEighthPowerOfX};
  for (size_t i = 1; i < shifts.size(); ++i) shifts[i] = multiply(shifts[i - 1], shifts[i - 1]);
  return shifts;
}();

}  // namespace

uint64_t checksum(ByteView bytes, uint64_t seed) {
  if (bytes.empty()) return seed;
  return crc64_ecma_refl(seed, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

uint64_t share_of_whole(uint64_t part_checksum, size_t bytes_after) {
  for (; bytes_after != 0; bytes_after &= bytes_after - 1) {
    part_checksum = multiply(part_checksum, kShifts[std::countr_zero(bytes_after)]);
  }
  return part_checksum;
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
