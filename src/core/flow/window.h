// How many bytes one flow may have in flight.
//
// The window is what the path holds, plus what the flow aims to keep waiting in the network's
// queues, as in FAST TCP. Only the wait on the data's way counts as a queue. Everything else in a
// round trip, be it distance, a queue on the way back or a host that waits for a core, makes the
// window larger. Only the bytes that wait unread in this host have a bound of their own.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

class Window {
 public:
  // One piece that has arrived.
  struct Sample {
    size_t bytes = 0;
    Duration round_trip{};
    Duration queueing{};         // The part of it that the data spent in the network's queues.
    Duration delay_change{};     // From the one-way delay of the same peer's previous reply.
    Duration path_round_trip{};  // What it would have been without any waiting.
    Duration unread{};           // The part of it between its arrival here and its being read.
    size_t window_bytes = 0;     // When the piece was asked for.
    size_t arrived_meanwhile_bytes = 0;  // Of the whole flow, this piece included.
    bool was_window_used = false;        // At least half, while the piece was on its way.
    bool is_stream = false;
    bool yields = false;
    bool is_gentle = false;  // Of a small resume beside working sessions.
    bool is_urgent = false;  // Of a block with no margin left.
  };

  // Flows that meet on a link divide it in proportion to their weights.
  explicit Window(double weight);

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
  // the path held without a queue, and a new flow's window (compare RFC 7661). The thread may
  // no longer be late either, and an allowance for that would overflow a shallow buffer.
  void restart();

 private:
  double first_bytes() const;
  double least_piece_bytes() const;
  double wanted_queue_bytes(const Sample& sample, double bytes_per_s) const;

  const double weight_;
  double bytes_;
  double path_bytes_ = 0;
  double usual_bytes_per_s_ = 0;
  double best_bytes_per_s_ = 0;  // The highest that the usual rate has been.
  size_t unqueued_bytes_ = 0;    // Arrived since a piece last met half of the wanted queue.
  Duration long_unread_{};       // Smoothed.
  Duration jitter_{};            // The smoothed change of delay.
};

}  // namespace shardkeep
