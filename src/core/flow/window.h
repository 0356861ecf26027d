// How many bytes one flow may have in flight.
//
// The window is steered so that a fixed number of the flow's own bytes wait in the network's
// queues, as in TCP Vegas and FAST. Only the wait on the data's way counts. Everything else in a
// round trip, be it distance, a queue on the way back or a host that waits for a core, makes the
// window larger.
#pragma once

#include "base/knob.h"
#include "base/runtime.h"

namespace shardkeep {

class Window {
 public:
  // One piece that has arrived.
  struct Sample {
    size_t bytes = 0;
    Duration round_trip{};
    Duration queueing{};  // The part of it that the data spent in the network's queues.
    Duration own_wait{};  // The part of it that the reply spent waiting for our thread.
    Duration path_round_trip{};
    Duration rested{};
    double backlog = 0;
    double window_then = 0;
    size_t arrived_meanwhile_bytes = 0;  // Of the whole flow, this piece included.
    bool was_window_full = false;        // At some time while the piece was on its way.
    bool yields = false;
  };

  // It begins with as many bytes as it aims to keep queued.
  explicit Window(size_t queued_bytes)
      : target_bytes_(static_cast<double>(queued_bytes)),
        bytes_(queued_bytes <= 8192 ? target_bytes_
                                    : std::max(target_bytes_, KNOB(IW, 128) * 1024)) {}
  bool may_rest_ = false;

  size_t bytes() const { return static_cast<size_t>(bytes_); }
  // How much of what is left of a fragment should go as one piece. That is little on slow links, so
  // that queues stay short, and much on fast ones, to save CPU.
  size_t next_piece_bytes(size_t left_bytes, size_t at_least_bytes = 0) const;
  double bytes_per_s() const { return bytes_per_s_; }

  void adjust(const Sample& sample);
  // After a pause the path may have become slower, so the first burst is no larger than what the
  // path held without a queue, and the target (compare RFC 7661).
  void restart();

 private:
  double allowed_queue_bytes(const Sample& sample) const;

  const double target_bytes_;
  double bytes_;
  // This fades, and tells how fast the link is even while it is shared.
  double peak_bytes_per_s_ = 0;
  Duration least_round_trip_{};  // Since the last restart, and zero before the first piece.
  // These three are smoothed.
  double bytes_per_s_ = 0;
  double queued_bytes_ = 0;
  double own_wait_s_ = 0;
};

}  // namespace shardkeep
