// A row is the same range of every fragment of a block. It is whole once k pieces of it have
// arrived.
#pragma once

#include <list>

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

  Row(ByteSpan block, int k, size_t offset, size_t size);

  size_t offset() const { return offset_; }
  size_t size() const { return size_; }
  std::list<Piece>& pieces() { return pieces_; }
  SlotMask slots_in(State state) const;

  // A data piece lands in the block itself; parity and padding go to a buffer.
  Piece& add(Sources::Holder& holder, BufferPool& buffers);

  // Has a data piece checksummed as it lands, because it is in a cache only for a moment.
  CallBuffers buffers_for(Piece& piece) const;
  void on_arrived(Piece& piece);

  // Fills in the row's part of the block. It needs k pieces that have arrived, and no others. It
  // returns true if it has finished, and otherwise calls `done` later, which may destroy the row.
  bool decode(Runtime& runtime, std::function<void()> done);
  // The row's share of the block's checksum, once it is decoded.
  uint64_t checksum_share() const { return checksum_share_; }

 private:
  ByteSpan place_in_block(int slot) const;
  Bytes receive_buffer_for(int slot, BufferPool& buffers) const;
  void settle(int slot, ByteView bytes, uint64_t bytes_checksum);

  ByteSpan block_;
  int k_;
  size_t offset_;
  size_t size_;
  std::list<Piece> pieces_;
  uint64_t checksum_share_ = 0;
  Pending decoding_;
};

}  // namespace shardkeep
