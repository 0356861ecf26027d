#include "core/stripe/row.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "coding/checksum.h"

namespace shardkeep {

Row::Row(Runtime& runtime, int k, size_t seat, ByteSpan block, size_t offset, size_t size)
    : runtime_(runtime), k_(k), first_seat_(seat), block_(block), offset_(offset), size_(size) {}

Row::Row(Runtime& runtime, int k, size_t first_seat, std::vector<JoinedBlock> blocks, size_t size)
    : runtime_(runtime), k_(k), first_seat_(first_seat), joined_(std::move(blocks)), size_(size) {}

// The job is begun again in a later event, since the other blocks often leave in this one too.
bool Row::go_on_without(size_t seat) {
  if (--wanted_blocks_ == 0) return false;
  if (decoding_) decoding_ = runtime_.clock.after({}, [this] { decode(std::move(done_)); });
  joined_[seat - first_seat_].into = {};
  return true;
}

SlotMask Row::slots_in(State state) const {
  SlotMask mask;
  for (const Piece& piece : pieces_) {
    if (piece.state == state) mask.set(piece.holder->slot);
  }
  return mask;
}

// Shorter than the row where the fragment is padded, and empty for parity or joined blocks.
ByteSpan Row::place_in_block(int slot) const {
  const size_t start = std::min(block_.size(), slot * fragment_size(block_.size(), k_) + offset_);
  return block_.subspan(start, std::min(size_, block_.size() - start));
}

Bytes Row::receive_buffer_for(int slot) const {
  const ByteSpan place = place_in_block(slot);
  return place.size() == size_ ? Bytes{place} : runtime_.buffers.take(size_);
}

Row::Piece& Row::add(Sources::Holder& holder) {
  Piece& piece = pieces_.emplace_back();
  piece.holder = &holder;
  piece.bytes = receive_buffer_for(holder.slot);
  return piece;
}

CallBuffers Row::buffers_for(Piece& piece) const {
  if (place_in_block(piece.holder->slot).empty()) return {.receive_buffer = piece.bytes.span};
  return {.receive_buffer = piece.bytes.span, .on_received = [&piece](ByteView part) {
            piece.checksum = checksum(part, piece.checksum);
            piece.summed_bytes += part.size();
          }};
}

void Row::on_arrived(Piece& piece) {
  piece.state = State::kArrived;
  if (place_in_block(piece.holder->slot).empty()) return;
  const ByteView bytes = piece.bytes.span;
  settle(piece.holder->slot, bytes, checksum(bytes.subspan(piece.summed_bytes), piece.checksum));
}

// Puts a data piece's part of the block in its place, and adds it to the row's checksum.
void Row::settle(int slot, ByteView bytes, uint64_t bytes_checksum) {
  const ByteSpan place = place_in_block(slot);
  if (place.size() < size_) {
    copy_bytes(bytes.first(place.size()), place);
    bytes_checksum = checksum(place);
  }
  checksum_share_ ^=
      share_of_whole(bytes_checksum, block_.data() + block_.size() - (place.data() + place.size()));
}

void Row::decode(std::function<void()> done) {
  done_ = std::move(done);
  std::function<void()> work = work_left();
  decoding_ = work ? runtime_.executor.run(k_ * size_, std::move(work), [this] { finish(done_); })
                   : nullptr;
  if (!decoding_) finish(done_);
}

std::function<void()> Row::work_left() {
  const SlotMask arrived = slots_in(State::kArrived);
  check(std::ssize(pieces_) == k_ && arrived.count() == pieces_.size(), "k distinct pieces");
  std::vector<WantedPiece> wanted;
  std::vector<Bytes> buffers;
  for (int slot = 0; slot < k_; ++slot) {
    if (arrived[slot] || place_in_block(slot).empty()) continue;
    buffers.push_back(receive_buffer_for(slot));
    wanted.push_back({slot, buffers.back().span});
  }
  if (wanted.empty() && joined_.empty()) return nullptr;
  std::vector<KnownPiece> known;
  for (const Piece& piece : pieces_) known.push_back({piece.holder->slot, piece.bytes.span});
  if (!joined_.empty()) return [this, known = std::move(known)] { decode_joined(known, joined_); };

  return
      [this, known = std::move(known), wanted = std::move(wanted), buffers = std::move(buffers)] {
        const std::vector<uint64_t> sums = reconstruct(known, wanted);
        for (size_t i = 0; i < wanted.size(); ++i) settle(wanted[i].slot, wanted[i].bytes, sums[i]);
      };
}

}  // namespace shardkeep
