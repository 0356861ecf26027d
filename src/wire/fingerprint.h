// Tells apart two records that copies of one owner have written under the same name (R29).
#pragma once

#include "base/hash.h"
#include "wire/log.pb.h"

namespace shardkeep {

// It is never 0. The header must have its block's checksum.
inline uint32_t fingerprint_of(const wire::RecordHeader& header) {
  const wire::RecordHeader::Block& block = header.block();
  uint64_t hash = mix(hash_of(block.name()), block.checksum());
  hash = mix(mix(hash, block.index()), uint64_t{block.size()} << 1 | (header.has_block() ? 1 : 0));
  hash = mix(mix(hash, block.tier()), block.version());
  hash = mix(hash, header.has_demotes() ? uint64_t{header.demotes()} + 1 : 0);
  return static_cast<uint32_t>(hash) | 1;
}

}  // namespace shardkeep
