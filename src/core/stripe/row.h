// A row is the same range of every fragment of a convoy: a part of one block, or several whole
// ones. It is whole once k pieces of it have arrived.
#pragma once

#include <boost/container/small_vector.hpp>
#include <list>

#include "core/flow/flow.h"
#include "core/stripe/sources.h"

namespace shardkeep {

class Row {
 public:
  enum class State : uint8_t { kAsked, kLate, kArrived };

  template <typename T>
  using ByBlock = boost::container::small_vector<T, 1>;

  // What the row has of one block: `size` bytes of each fragment, from the row's offset on.
  struct Part {
    ByteSpan block;
    size_t fragment_bytes = 0;
    size_t size = 0;
  };

  // Where one slot's bytes go. Data lands in the blocks themselves, unless it is padded.
  struct Landing {
    int slot = 0;
    ByBlock<ByteSpan> places;
    Bytes spare;  // For the places that are not in a block.
    // Until the bytes have all landed, another thread may be changing what follows.
    ByBlock<uint64_t> checksum_shares;
    size_t settled_parts = 0;
    size_t summed_bytes = 0;  // Of the next part.
  };

  struct Piece {
    Sources::Holder* holder = nullptr;
    Landing landing;
    State state = State::kAsked;
    std::optional<Flow::Flight> flight;  // None for a piece that crosses no link.
    Pending call;
  };

  // The parts are those of consecutive seats. The row keeps `memory` for as long as it uses them.
  Row(Runtime& runtime, int k, size_t first_seat, size_t offset, std::vector<Part> parts,
      Bytes memory);

  size_t first_seat() const { return first_seat_; }
  size_t seats() const { return parts_.size(); }
  size_t offset() const { return offset_; }
  size_t size() const { return size_; }
  std::list<Piece>& pieces() { return pieces_; }
  SlotMask slots_in(State state) const;

  Piece& add(Sources::Holder& holder);

  // Has a data piece checksummed as it lands, because it is in a cache only for a moment.
  CallBuffers buffers_for(Piece& piece) const;
  void on_arrived(Piece& piece) const;

  // Fills in the row's part of its blocks. It needs k pieces that have arrived, and no others.
  // `done` may run before this returns, and may destroy the row.
  void decode(std::function<void()> done);

  // These are for a row that is decoded.
  uint64_t checksum_share(size_t seat) const;
  void copy_out(size_t seat, ByteSpan other_block) const;

 private:
  size_t part_of(size_t seat) const { return first_seat_ + parts_.size() - 1 - seat; }
  ByteSpan place_in(const Part& part, int slot) const;
  void prepare(Landing& landing, int slot) const;
  void sum_up(Landing& landing, size_t landed_bytes) const;
  void settle_next(Landing& landing, uint64_t bytes_checksum) const;
  void rebuild_missing_slots();

  Runtime& runtime_;
  const int k_;
  const size_t first_seat_;
  const size_t offset_;
  std::vector<Part> parts_;  // In the order in which they arrive: the last seat's first.
  const Bytes memory_;
  size_t size_ = 0;
  std::list<Piece> pieces_;
  std::vector<Landing> rebuilt_;
  std::function<void()> done_;
  Pending decoding_;
};

}  // namespace shardkeep
