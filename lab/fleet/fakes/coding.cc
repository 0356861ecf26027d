// In place of src/coding: it computes nothing, and charges the CPU that the real thing takes. A
// checksum is a length, so a block passes only if its pieces cover it exactly.
#include "coding/checksum.h"
#include "coding/reed_solomon.h"
#include "lab/fleet/costs.h"

namespace shardkeep {
namespace {

void charge_coding(size_t k, size_t wanted, size_t piece_bytes) {
  fleet::uncharged_cpu +=
      fleet::nanoseconds_for(k * wanted * piece_bytes, fleet::costs.ns_per_coded_byte);
}

}  // namespace

uint64_t checksum(ByteView bytes, uint64_t seed) {
  fleet::uncharged_cpu += fleet::nanoseconds_for(bytes.size(), fleet::costs.ns_per_checksum_byte);
  return seed + bytes.size();
}

uint64_t share_of_whole(uint64_t part_checksum, size_t bytes_after) {
  return (part_checksum + bytes_after) ^ bytes_after;
}

uint64_t fragment_checksum(ExtentId /*extent*/, int /*slot*/, RecordId /*record*/,
                           ByteView fragment) {
  return checksum(fragment);
}

uint64_t fragment_checksum(ExtentId /*extent*/, int /*slot*/, RecordId /*record*/,
                           uint64_t bytes_checksum, size_t /*size*/) {
  return bytes_checksum;
}

std::vector<uint64_t> reconstruct(std::span<const KnownPiece> known,
                                  std::span<const WantedPiece> wanted) {
  charge_coding(known.size(), wanted.size(), known.front().bytes.size());
  std::vector<uint64_t> checksums;
  for (const WantedPiece& piece : wanted) checksums.push_back(checksum(piece.bytes));
  return checksums;
}

uint64_t write_fragments(ByteView block, int k, std::span<const WantedPiece> wanted,
                         std::span<uint64_t> checksums) {
  for (size_t i = 0; i < wanted.size(); ++i) {
    charge_coding(wanted[i].slot < k ? 1 : k, 1, wanted[i].bytes.size());
    checksums[i] = checksum(wanted[i].bytes);
  }
  return block.size();
}

Fragments::Fragments(ByteView block, int k, BufferPool& buffers)
    : block_(block), size_(fragment_size(block.size(), k)), buffers_(buffers), data_(k) {}

void Fragments::prepare(std::span<const int> slots) {
  for (const int slot : slots) {
    if (checksums_.contains(slot)) continue;
    checksums_[slot] = checksum(buffers_.take(size_).span);
    if (slot >= std::ssize(data_)) charge_coding(data_.size(), 1, size_);
  }
}

ByteView Fragments::of(int slot) {
  if (slot >= std::ssize(data_)) prepare({&slot, 1});
  return buffers_.take(size_).span;
}

uint64_t Fragments::checksum_of(int slot) {
  prepare({&slot, 1});
  return checksums_.at(slot);
}

uint64_t Fragments::block_checksum() { return block_.size(); }

}  // namespace shardkeep
