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
  // Spent waiting for this very thread, which is the bottleneck on a fast enough link.
  Duration own_delay{};
};

class Window {
 public:
  struct Manners {
    Duration yields_at;  // The queueing delay, whoever causes it, at which it stops growing.
    Duration own_queue;  // The most that it causes by itself, on an otherwise idle path.
    size_t first_bytes;
    size_t floor_bytes;  // Less than a piece means pauses between pieces.
    // An estimate of the path's rate that was made while sharing it must not hold it below this.
    size_t lowest_ceiling_bytes = 384 * kKiB;
    // If larger, it takes the place of that while others have much of the path.
    size_t crowded_ceiling_bytes = 0;
    // A storm ends with its longest stream, so this share of a stream's backlog never yields to its
    // own class. Streams that meet then move in proportion to what they have left.
    double backlog_share = 0;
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
    double bytes_per_s = 0;        // Of all classes, while the piece was on its way.
    // A holder has just said that a more urgent stream is under way, so no queue is tolerable.
    bool gives_way = false;
  };
  void adjust(const Sample& sample, const Path& path);

 private:
  double floor(const Sample& sample, const Path& path) const;
  double ceiling(const Sample& sample, const Path& path) const;

  Manners manners_;
  double bytes_;
};

}  // namespace shardkeep
