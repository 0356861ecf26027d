// Erasure coding with a systematic Cauchy Reed-Solomon code.
//
// Slots below k hold the block itself, cut into k equal parts and padded with zeros. A parity
// fragment depends only on k and on its slot, not on how many parity fragments there are. A bulk
// block's parity is therefore a prefix of a critical block's, and demotion only drops fragments.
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

// Computes any slots from any k others, which covers both encoding and decoding. All pieces are the
// same byte range of their fragments. There must be exactly k known pieces, of distinct slots.
// Returns the checksum of each wanted piece, which the same pass computes.
std::vector<uint64_t> reconstruct(std::span<const KnownPiece> known,
                                  std::span<const WantedPiece> wanted);

// Writes those whole fragments of a block that is not empty, and the checksum of each. Returns the
// block's own checksum.
uint64_t write_fragments(ByteView block, int k, std::span<const WantedPiece> wanted,
                         std::span<uint64_t> checksums);

// The fragments of one block. Data fragments point into the block, which must outlive this; parity
// and checksums are computed when they are first asked for.
class Fragments {
 public:
  Fragments(ByteView block, int k, BufferPool& buffers);

  // Computes these fragments and their checksums in a single pass over the block, because loading
  // the block from memory costs more than either computation.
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
  std::map<int, Bytes> parity_;  // This and `checksums_` are keyed by slot.
  std::map<int, uint64_t> checksums_;
};

}  // namespace shardkeep
