// How many bytes one flow may have in flight.
//
// The window is what the path holds, plus what the flow aims to keep waiting in the network's
// queues, as in FAST TCP. Flows that meet on a link share it in proportion to those targets.
#pragma once

#include <deque>

#include "base/runtime.h"

namespace shardkeep {

class Window {
 public:
  // Who gets a link that several want, from first to last.
  enum class Rank : uint8_t { kCall, kStream, kRepair, kYielding };

  // One piece that has arrived.
  struct Sample {
    size_t bytes = 0;
    Duration round_trip{};
    Duration queueing{};         // The part of it that the data spent in the network's queues.
    Duration path_round_trip{};  // What it would have been without any waiting.
    Duration in_node{};          // The part of it between the request's arrival and the reply.
    Duration unread{};           // The part of it between its arrival here and its being read.
    size_t window_bytes = 0;     // When the piece was asked for.
    size_t arrived_meanwhile_bytes = 0;  // Of the whole flow, this piece included.
    bool was_window_used = false;        // At least half, while the piece was on its way.
    const void* peer = nullptr;
    Rank rank = Rank::kCall;
    bool is_urgent = false;  // Of a block with no margin left.
  };

  explicit Window(Rank rank);

  size_t bytes() const { return static_cast<size_t>(bytes_); }
  // At the flow's usual rate, and at least a new flow's window.
  size_t bytes_moved_in(Duration time) const;
  // How much of what is left of a fragment should go as one piece. That is little on slow links, so
  // that queues stay short, and much on fast or long ones, to save CPU.
  size_t next_piece_bytes(size_t left_bytes) const;

  void adjust(const Sample& sample);
  // A window below one piece means a pause after each piece. This is its length.
  Duration pause_after(const Sample& sample) const;
  // After an idle time the path may have become slower, so the first burst is no larger than what
  // the path held without a queue, and a new flow's window (compare RFC 7661).
  void restart();

  double granted_bytes_per_s = 0;

 private:
  struct Wait {
    Duration queueing;
    uint64_t arrived_bytes;
    const void* peer;
  };

  double first_bytes() const;
  Duration standing_queue(const Sample& sample);
  double target_bytes(const Sample& sample, double bytes_per_s, Duration queue) const;
  void open_up(const Sample& sample);

  const Rank rank_;
  double bytes_;
  double path_bytes_ = 0;
  double usual_bytes_per_s_ = 0;
  double best_bytes_per_s_ = 0;  // The highest that the usual rate has been.
  uint64_t arrived_bytes_ = 0;
  std::deque<Wait> least_waits_;  // Of the last round trip. Each is shorter than all later ones.
  double rounds_with_room_ = 0;
  double least_s_per_byte_ = 1;

  bool is_opening_ = true;
  double train_bytes_ = 0;
  double train_byte_seconds_ = 0;
};

}  // namespace shardkeep
