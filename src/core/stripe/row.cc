#include "core/stripe/row.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "coding/checksum.h"
#include "coding/reed_solomon.h"

namespace shardkeep {

Row::Row(Runtime& runtime, int k, size_t first_seat, size_t offset, std::vector<Part> parts,
         Bytes memory)
    : runtime_(runtime),
      k_(k),
      first_seat_(first_seat),
      offset_(offset),
      parts_(std::move(parts)),
      memory_(std::move(memory)) {
  std::ranges::reverse(parts_);
  for (const Part& part : parts_) size_ += part.size;
}

SlotMask Row::slots_in(State state) const {
  SlotMask mask;
  for (const Piece& piece : pieces_) {
    if (piece.state == state) mask.set(piece.holder->slot);
  }
  return mask;
}

// Shorter than the part where the fragment is padded, and empty for parity.
ByteSpan Row::place_in(const Part& part, int slot) const {
  const size_t start = std::min(part.block.size(), slot * part.fragment_bytes + offset_);
  return part.block.subspan(start, std::min(part.size, part.block.size() - start));
}

void Row::prepare(Landing& landing, int slot) const {
  landing.slot = slot;
  landing.places.reserve(parts_.size());
  if (slot < k_) landing.checksum_shares.resize(parts_.size());
  size_t spare_bytes = 0;
  for (const Part& part : parts_) {
    if (landing.places.emplace_back(place_in(part, slot)).size() < part.size)
      spare_bytes += part.size;
  }
  if (spare_bytes == 0) return;
  landing.spare = runtime_.buffers.take(spare_bytes);
  ByteSpan rest = landing.spare.span;
  for (size_t i = 0; i < parts_.size(); ++i) {
    if (landing.places[i].size() == parts_[i].size) continue;
    landing.places[i] = rest.first(parts_[i].size);
    rest = rest.subspan(parts_[i].size);
  }
}

Row::Piece& Row::add(Sources::Holder& holder) {
  Piece& piece = pieces_.emplace_back();
  piece.holder = &holder;
  prepare(piece.landing, holder.slot);
  return piece;
}

CallBuffers Row::buffers_for(Piece& piece) const {
  Landing& landing = piece.landing;
  CallBuffers buffers{.receive_buffer = landing.spare.span};
  if (landing.spare.size() < size_) {
    buffers.receive_buffer = landing.places.front();
    buffers.further_buffers = {landing.places.data() + 1, landing.places.size() - 1};
  }
  if (landing.slot < k_) {
    buffers.on_received = [this, &landing](ByteView landed) { sum_up(landing, landed.size()); };
  }
  return buffers;
}

void Row::on_arrived(Piece& piece) const {
  piece.state = State::kArrived;
  if (piece.landing.slot < k_) sum_up(piece.landing, size_);
}

void Row::sum_up(Landing& landing, size_t landed_bytes) const {
  while (landed_bytes > 0 && landing.settled_parts < parts_.size()) {
    const ByteView rest = landing.places[landing.settled_parts].subspan(landing.summed_bytes);
    const size_t bytes = std::min(landed_bytes, rest.size());
    uint64_t& sum = landing.checksum_shares[landing.settled_parts];
    sum = checksum(rest.first(bytes), sum);
    landed_bytes -= bytes;
    landing.summed_bytes += bytes;
    if (bytes == rest.size()) settle_next(landing, sum);
  }
}

// Puts the bytes into their block if they are not there yet, and finds their share of its checksum.
void Row::settle_next(Landing& landing, uint64_t bytes_checksum) const {
  const size_t at = landing.settled_parts++;
  landing.summed_bytes = 0;
  const ByteSpan block = parts_[at].block;
  const ByteSpan place = place_in(parts_[at], landing.slot);
  if (place.size() < parts_[at].size) {
    copy_bytes(landing.places[at].first(place.size()), place);
    bytes_checksum = checksum(place);
  }
  landing.checksum_shares[at] =
      share_of_whole(bytes_checksum, block.data() + block.size() - (place.data() + place.size()));
}

void Row::decode(std::function<void()> done) {
  done_ = std::move(done);
  const SlotMask arrived = slots_in(State::kArrived);
  check(std::ssize(pieces_) == k_ && arrived.count() == pieces_.size(), "k distinct pieces");
  for (int slot = 0; slot < k_; ++slot) {
    if (!arrived[slot]) prepare(rebuilt_.emplace_back(), slot);
  }
  if (!rebuilt_.empty()) {
    decoding_ = runtime_.executor.run(
        k_ * size_, [this] { rebuild_missing_slots(); }, [this] { finish(done_); });
  }
  if (!decoding_) finish(done_);
}

void Row::rebuild_missing_slots() {
  std::vector<const Landing*> arrived;
  for (const Piece& piece : pieces_) arrived.push_back(&piece.landing);
  std::ranges::sort(arrived, {}, &Landing::slot);
  std::vector<KnownPiece> known(arrived.size());
  std::vector<WantedPiece> wanted(rebuilt_.size());
  for (size_t at = 0; at < parts_.size(); ++at) {
    for (size_t i = 0; i < known.size(); ++i) known[i] = {arrived[i]->slot, arrived[i]->places[at]};
    for (size_t i = 0; i < wanted.size(); ++i)
      wanted[i] = {rebuilt_[i].slot, rebuilt_[i].places[at]};
    const std::vector<uint64_t> sums = reconstruct(known, wanted);
    for (size_t i = 0; i < wanted.size(); ++i) settle_next(rebuilt_[i], sums[i]);
  }
}

uint64_t Row::checksum_share(size_t seat) const {
  uint64_t share = 0;
  for (const Piece& piece : pieces_) {
    if (piece.landing.slot < k_) share ^= piece.landing.checksum_shares[part_of(seat)];
  }
  for (const Landing& landing : rebuilt_) share ^= landing.checksum_shares[part_of(seat)];
  return share;
}

void Row::copy_out(size_t seat, ByteSpan other_block) const {
  const Part& part = parts_[part_of(seat)];
  for (int slot = 0; slot < k_; ++slot) {
    const ByteView place = place_in(part, slot);
    copy_bytes(place, other_block.subspan(place.data() - part.block.data()));
  }
}

}  // namespace shardkeep
