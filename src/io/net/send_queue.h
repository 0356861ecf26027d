// The queue of outgoing frames of one connection.
#pragma once

#include <sys/uio.h>

#include <array>
#include <boost/container/static_vector.hpp>
#include <map>
#include <vector>

#include "io/net/frame.h"
#include "io/net/limits.h"
#include "wire/message.pb.h"

namespace shardkeep::net {

// Frames leave in the order of their priority, except that every priority gets a small share of the
// bytes, so that none starves.
class SendQueue {
 public:
  struct Ticket {
    size_t lane = 0;
    uint64_t number = 0;
  };
  using Pieces = boost::container::static_vector<iovec, 2 * kBatchFrames>;

  Ticket push(wire::Priority priority, Frame frame);

  // Releases the frame's payload. A frame that is partly sent must be completed, so the rest of it
  // is copied. Any other frame is dropped.
  void withdraw(Ticket ticket, BufferPool& buffers);

  // Whether the latest `next_batch` may refer to the frame.
  bool is_batched(Ticket ticket) const;
  // Whether any of the frame has yet to be written.
  bool holds(Ticket ticket) const {
    return lanes_[ticket.lane].frames.contains(ticket.number) || is_batched(ticket);
  }

  // `next_batch` returns what to write next, and `advance` reports how much of it was written.
  Pieces next_batch();
  void advance(size_t bytes);

  // Flow control takes the time since a reply's stamp for a wait in the network. So `restamp_batch`
  // renews the stamps as the batch leaves, which takes out any wait for a thread. Frames that were
  // queued when `note_full_socket` was called did wait for the network, and keep theirs.
  void restamp_batch(Time now);
  void note_full_socket() { last_number_held_up_ = last_number_; }

  bool empty() const { return frames_ == 0; }
  size_t frames() const { return frames_; }
  size_t bytes() const { return bytes_; }
  size_t heap_bytes() const { return heap_bytes_; }  // Without the payloads, which are only lent.

 private:
  using Frames = std::map<uint64_t, Frame>;
  struct Lane {
    Frames frames;
    size_t overtaken_bytes = 0;
  };
  using Batch = std::vector<Frames::node_type>;

  Lane* next_lane();
  void move_to_batch(Lane& lane);
  void uncount(const Frame& frame);

  std::array<Lane, wire::Priority_ARRAYSIZE> lanes_;
  Batch batch_;            // Frames that can no longer be overtaken.
  size_t sent_bytes_ = 0;  // How much of the batch's first frame has been sent.
  uint64_t last_number_ = 0;
  uint64_t last_number_held_up_ = 0;
  size_t frames_ = 0;
  size_t bytes_ = 0;
  size_t heap_bytes_ = 0;
};

}  // namespace shardkeep::net
