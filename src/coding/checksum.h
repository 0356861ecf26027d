#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/ids.h"

namespace shardkeep {

// CRC-64. Pass an earlier result as `seed` to continue it.
uint64_t checksum(ByteView bytes, uint64_t seed = 0);

// What a part adds to the checksum of a whole in which `bytes_after` follow it. The whole's
// checksum is the XOR of these, so parts can be summed in any order, each while it is still in the
// cache.
uint64_t share_of_whole(uint64_t part_checksum, size_t bytes_after);

// Covers the fragment's name as well as its bytes, so it cannot pass for another one (R1).
uint64_t fragment_checksum(ExtentId extent, int slot, RecordId record, ByteView fragment);
// The same, from the checksum of the fragment's bytes alone.
uint64_t fragment_checksum(ExtentId extent, int slot, RecordId record, uint64_t bytes_checksum,
                           size_t size);

}  // namespace shardkeep
