#pragma once

#include <list>

#include "core/flow/flow.h"
#include "core/stripe/sources.h"

namespace shardkeep {

// The same range of every fragment of a block. It is whole once k pieces of it have arrived.
class Row {
 public:
  enum class State : uint8_t { kAsked, kLate, kArrived };

  struct Piece {
    Sources::Holder* holder = nullptr;
    Bytes bytes;
    State state = State::kAsked;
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

  void on_arrived(Piece& piece);

  // Fills in the row's part of the block, and gives its share of the block's checksum. Needs k
  // pieces that have arrived, and no others.
  uint64_t decode(BufferPool& buffers);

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
};

}  // namespace shardkeep
