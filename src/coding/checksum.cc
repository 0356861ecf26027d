#include "coding/checksum.h"

#include <array>
#include <bit>

#include "coding/crc_polynomial.h"
#include "coding/kernel.h"

namespace shardkeep {

uint64_t checksum(ByteView bytes, uint64_t seed) { return fastest_kernel().checksum(bytes, seed); }

uint64_t share_of_whole(uint64_t part_checksum, size_t bytes_after) {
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
