// How many bytes of one class of traffic a process may have in flight.
//
// Switches queue first-in first-out, so the only place to give one flow precedence over another is
// where its bytes are asked for. A window grows until its pieces wait in queues for as long as its
// class tolerates. Where classes meet, on any link and from any processes, the more tolerant one
// keeps the queue above what the other accepts, and the other shrinks to its floor.
// journal/windows.md has the measurements behind the figures.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// What all windows in one direction know about the way there and back.
struct Path {
  Duration least_latency = Duration::max();
  double peak_bytes_per_s = 0;
  double speed = 1;  // See speedometer.h.
};

class Window {
 public:
  struct Manners {
    Duration yields_at;  // The queueing delay, whoever causes it, at which it stops growing.
    Duration own_queue;  // The most that it causes by itself, on an otherwise idle path.
    size_t first_bytes;
    size_t floor_bytes;  // Less than a piece means pauses between pieces.
    bool favours_backlog = false;
  };

  explicit Window(const Manners& manners)
      : manners_(manners), bytes_(static_cast<double>(manners.first_bytes)) {}

  size_t bytes() const { return static_cast<size_t>(bytes_); }

  struct Sample {
    size_t piece_bytes = 0;
    Duration latency{};
    size_t in_flight_bytes = 0;
    size_t backlog_bytes = 0;      // What its stream has still to read.
    double least_bytes_per_s = 0;  // It yields no further, whatever the delay.
  };
  void adjust(const Sample& sample, const Path& path);

 private:
  Manners manners_;
  double bytes_;
};

}  // namespace shardkeep
