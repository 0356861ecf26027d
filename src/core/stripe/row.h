// A row is the same range of every fragment of a convoy: a part of one block, or several whole
// ones. It is whole once k pieces of it have arrived.
#pragma once

#include <list>

#include "coding/reed_solomon.h"
#include "core/flow/flow.h"
#include "core/stripe/sources.h"

namespace shardkeep {

class Row {
 public:
  enum class State : uint8_t { kAsked, kLate, kArrived };

  struct Piece {
    Sources::Holder* holder = nullptr;
    Bytes bytes;
    State state = State::kAsked;
    // Of the first `summed_bytes`. Until the call has ended, another thread may be adding to both.
    uint64_t checksum = 0;
    size_t summed_bytes = 0;
    std::optional<Flow::Flight> flight;  // None for a piece that crosses no link.
    Pending call;
  };

  // A range of one block's fragments. A data piece lands in the block itself.
  Row(Runtime& runtime, int k, size_t seat, ByteSpan block, size_t offset, size_t size);
  // The blocks of consecutive seats. Its pieces land in buffers, and one job makes the blocks.
  Row(Runtime& runtime, int k, size_t first_seat, std::vector<JoinedBlock> blocks, size_t size);

  size_t first_seat() const { return first_seat_; }
  size_t seats() const { return std::max<size_t>(joined_.size(), 1); }
  bool has(size_t seat) const { return first_seat_ <= seat && seat < first_seat_ + seats(); }
  // Stops touching that block. If it returns false, no block is left, and it must be destroyed.
  bool go_on_without(size_t seat);

  size_t offset() const { return offset_; }
  size_t size() const { return size_; }
  std::list<Piece>& pieces() { return pieces_; }
  SlotMask slots_in(State state) const;

  Piece& add(Sources::Holder& holder);

  // Has a data piece checksummed as it lands, because it is in a cache only for a moment.
  CallBuffers buffers_for(Piece& piece) const;
  void on_arrived(Piece& piece);

  // Fills in the row's part of its blocks. It needs k pieces that have arrived, and no others.
  // `done` may run before this returns, and may destroy the row.
  void decode(std::function<void()> done);
  // The row's share of that block's checksum, once it is decoded.
  uint64_t checksum_share(size_t seat) const {
    return joined_.empty() ? checksum_share_ : joined_[seat - first_seat_].checksum;
  }

 private:
  ByteSpan place_in_block(int slot) const;
  Bytes receive_buffer_for(int slot) const;
  void settle(int slot, ByteView bytes, uint64_t bytes_checksum);
  std::function<void()> work_left();

  Runtime& runtime_;
  int k_;
  size_t first_seat_;
  ByteSpan block_;  // Either this or `joined_` is empty.
  std::vector<JoinedBlock> joined_;
  size_t wanted_blocks_ = seats();
  size_t offset_ = 0;
  size_t size_;
  std::list<Piece> pieces_;
  uint64_t checksum_share_ = 0;
  std::function<void()> done_;
  Pending decoding_;
};

}  // namespace shardkeep
