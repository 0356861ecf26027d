// Reads an arena from outside, for tools and fault tests. Its node may be running.
#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "shardkeep/result.h"

namespace shardkeep {

struct FragmentLocation {
  ExtentId extent{};
  uint32_t slot = 0;
  RecordId record;
  uint64_t offset = 0;  // From the start of the arena.
  uint32_t size = 0;
  uint32_t block_size = 0;  // Of the whole block that it is a fragment of.
  uint64_t block_checksum = 0;
  uint32_t tier = 0;  // A wire::RecordHeader::Class.
};

// The stored fragments that are not empty. Those that come or go meanwhile may be listed or not.
Result<std::vector<FragmentLocation>> list_fragments(ByteView arena);

}  // namespace shardkeep
