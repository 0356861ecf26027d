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

CallBuffers Row::buffers_for(Piece& piece) const {
  if (piece.holder->slot >= k_) return {.receive_buffer = piece.bytes.span};
  return {.receive_buffer = piece.bytes.span, .on_received = [&piece](ByteView part) {
            piece.checksum = checksum(part, piece.checksum);
            piece.summed_bytes += part.size();
          }};
}

void Row::on_arrived(Piece& piece) {
  piece.state = State::kArrived;
  if (piece.holder->slot >= k_) return;
  const ByteView bytes = piece.bytes.span;
  settle(piece.holder->slot, bytes, checksum(bytes.subspan(piece.summed_bytes), piece.checksum));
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

bool Row::decode(Runtime& runtime, std::function<void()> done) {
  const SlotMask arrived = slots_in(State::kArrived);
  check(std::ssize(pieces_) == k_ && arrived.count() == pieces_.size(), "k distinct pieces");
  std::vector<WantedPiece> wanted;
  std::vector<Bytes> buffers;
  for (int slot = 0; slot < k_; ++slot) {
    if (arrived[slot] || place_in_block(slot).empty()) continue;
    buffers.push_back(receive_buffer_for(slot, runtime.buffers));
    wanted.push_back({slot, buffers.back().span});
  }
  if (wanted.empty()) return true;
  std::vector<KnownPiece> known;
  for (const Piece& piece : pieces_) known.push_back({piece.holder->slot, piece.bytes.span});

  auto work = [this, known = std::move(known), wanted = std::move(wanted),
               buffers = std::move(buffers)] {
    const std::vector<uint64_t> sums = reconstruct(known, wanted);
    for (size_t i = 0; i < wanted.size(); ++i) settle(wanted[i].slot, wanted[i].bytes, sums[i]);
  };
  decoding_ = runtime.executor.run(k_ * size_, std::move(work), std::move(done));
  return decoding_ == nullptr;
}

}  // namespace shardkeep
