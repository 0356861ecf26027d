#include "core/stripe/row.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "coding/checksum.h"
#include "coding/reed_solomon.h"

namespace shardkeep {

Row::Row(ByteSpan block, int k, size_t offset, size_t size)
    : block_(block), k_(k), offset_(offset), size_(size) {}

SlotMask Row::slots_in(State state) const {
  SlotMask mask;
  for (const Piece& piece : pieces_) {
    if (piece.state == state) mask.set(piece.holder->slot);
  }
  return mask;
}

// Shorter than the row where the fragment is padded, and empty for parity.
ByteSpan Row::place_in_block(int slot) const {
  const size_t start = std::min(block_.size(), slot * fragment_size(block_.size(), k_) + offset_);
  return block_.subspan(start, std::min(size_, block_.size() - start));
}

Bytes Row::receive_buffer_for(int slot, BufferPool& buffers) const {
  const ByteSpan place = place_in_block(slot);
  return place.size() == size_ ? Bytes{place} : buffers.take(size_);
}

Row::Piece& Row::add(Sources::Holder& holder, BufferPool& buffers) {
  Piece& piece = pieces_.emplace_back();
  piece.holder = &holder;
  piece.bytes = receive_buffer_for(holder.slot, buffers);
  return piece;
}

void Row::on_arrived(Piece& piece) {
  piece.state = State::kArrived;
  if (piece.holder->slot < k_)
    settle(piece.holder->slot, piece.bytes.span, checksum(piece.bytes.span));
}

// Puts a data piece's part of the block in its place, and adds it to the row's checksum.
void Row::settle(int slot, ByteView bytes, uint64_t bytes_checksum) {
  const ByteSpan place = place_in_block(slot);
  if (place.empty()) return;
  if (place.size() < size_) {
    copy_bytes(bytes.first(place.size()), place);
    bytes_checksum = checksum(place);
  }
  checksum_share_ ^=
      share_of_whole(bytes_checksum, block_.data() + block_.size() - (place.data() + place.size()));
}

uint64_t Row::decode(BufferPool& buffers) {
  const SlotMask arrived = slots_in(State::kArrived);
  check(std::ssize(pieces_) == k_ && arrived.count() == pieces_.size(), "k distinct pieces");
  std::vector<KnownPiece> known;
  for (const Piece& piece : pieces_) known.push_back({piece.holder->slot, piece.bytes.span});

  std::vector<WantedPiece> wanted;
  std::vector<Bytes> receive_buffers;
  for (int slot = 0; slot < k_; ++slot) {
    if (arrived[slot] || place_in_block(slot).empty()) continue;
    receive_buffers.push_back(receive_buffer_for(slot, buffers));
    wanted.push_back({slot, receive_buffers.back().span});
  }
  const std::vector<uint64_t> checksums = reconstruct(known, wanted);
  for (size_t i = 0; i < wanted.size(); ++i) settle(wanted[i].slot, wanted[i].bytes, checksums[i]);
  return checksum_share_;
}

}  // namespace shardkeep
