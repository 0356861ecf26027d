// Systematic Cauchy Reed-Solomon. Slots below k hold the block itself, cut into k equal parts and
// padded with zeros. A parity slot's fragment depends on k and on the slot alone, which is what
// makes bulk parity a prefix of critical parity.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace shardkeep {

inline size_t fragment_size(size_t block_size, int k) { return (block_size + k - 1) / k; }

struct KnownPiece {
  int slot = 0;
  ByteView bytes;
};

struct WantedPiece {
  int slot = 0;
  ByteSpan bytes;
};

// Computes any slots from any k others: encoding and decoding are the same thing. The pieces are
// the same range of each fragment; the known ones are of distinct slots, and their number is k.
void reconstruct(std::span<const KnownPiece> known, std::span<const WantedPiece> wanted);

// The fragments of one block. Data fragments point into the block, which must outlive this; parity
// and checksums are computed when they are first asked for.
class Fragments {
 public:
  Fragments(ByteView block, int k, BufferPool& buffers);

  // Computes these fragments and their checksums in one pass over the block. Fetching it from
  // memory costs more than either.
  void prepare(std::span<const int> slots);
  ByteView of(int slot);
  uint64_t checksum_of(int slot);
  uint64_t block_checksum();

 private:
  ByteView block_;
  size_t size_;
  BufferPool& buffers_;
  Bytes padded_tail_;
  std::vector<KnownPiece> data_;
  std::map<int, Bytes> parity_;  // Both by slot.
  std::map<int, uint64_t> checksums_;
};

}  // namespace shardkeep
