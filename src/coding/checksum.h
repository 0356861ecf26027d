// The CRC-64 checksums of blocks and fragments.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/ids.h"

namespace shardkeep {

// To continue a checksum over more bytes, pass the earlier result as `seed`.
uint64_t checksum(ByteView bytes, uint64_t seed = 0);

// Returns a part's contribution to the checksum of a whole in which `bytes_after` more bytes follow
// it. The checksum of the whole is the XOR of these contributions. Parts can therefore be
// checksummed in any order, each while it is still in the CPU's cache.
uint64_t share_of_whole(uint64_t part_checksum, size_t bytes_after);

// Covers the fragment's extent, slot and record as well as its bytes, so that one fragment cannot
// be mistaken for another (R1).
uint64_t fragment_checksum(ExtentId extent, int slot, RecordId record, ByteView fragment);
// The same, computed from a checksum of the fragment's bytes alone.
uint64_t fragment_checksum(ExtentId extent, int slot, RecordId record, uint64_t bytes_checksum,
                           size_t size);

}  // namespace shardkeep
