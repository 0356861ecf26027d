#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/ids.h"

namespace shardkeep {

// CRC-64. Pass an earlier result as `seed` to continue it.
uint64_t checksum(ByteView bytes, uint64_t seed = 0);

// Covers the fragment's name as well as its bytes, so it cannot pass for another one (R1).
uint64_t fragment_checksum(ExtentId extent, int slot, RecordId record, ByteView fragment);

}  // namespace shardkeep
