#include "core/flow/window.h"

#include <algorithm>
#include <bit>

#include "core/flow/tuning.h"

namespace shardkeep {
namespace {

using namespace flow;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

Window::Window(double weight) : weight_(weight), bytes_(first_bytes()) {}

double Window::first_bytes() const { return weight_ * kQueuedBytes; }

size_t Window::bytes_moved_in(Duration time) const {
  return static_cast<size_t>(std::max(usual_bytes_per_s_ * seconds(time), first_bytes()));
}

// Small pieces keep a slow link's queue short. On a link that has once been fast they only cost
// processor time, which is what an overloaded host lacks.
double Window::least_piece_bytes() const {
  if (weight_ >= 1) {
    return std::min<double>(kQueuedBytes, best_bytes_per_s_ * seconds(kLeastPieceTime));
  }
  // Much jitter looks like a queue, and leaves repair with one piece in each round trip.
  const double against_jitter = jitter_ > kMostJitter ? kQueuedBytes : 0;
  return std::max(against_jitter, usual_bytes_per_s_ * seconds(kLeastPieceTime));
}

size_t Window::next_piece_bytes(size_t left_bytes) const {
  // A small fragment is not cut on a guess.
  if (best_bytes_per_s_ == 0 && weight_ >= 1 && left_bytes <= kQueuedBytes) return left_bytes;
  const size_t wanted =
      std::max(bytes() / kPiecesPerWindow, static_cast<size_t>(least_piece_bytes()));
  const size_t usual = std::bit_floor(std::clamp(wanted, kSmallestPieceBytes, kLargestPieceBytes));
  return left_bytes < usual * 3 / 2 ? left_bytes : usual;
}

double Window::wanted_queue_bytes(const Sample& sample, double bytes_per_s) const {
  const double weight = sample.yields ? kYieldingWeight : weight_;
  const auto moved_in = [&](Duration time) { return bytes_per_s * seconds(time); };
  if (sample.is_gentle) return std::min(weight * kQueuedBytes, moved_in(kLongestQueueing));
  // The link stays busy only if the queue outlasts the network's jitter, which grows with the path.
  const Duration path = sample.path_round_trip;
  double for_jitter = moved_in(std::clamp(path, kLeastQueueing, kMostJitter));
  if (sample.is_stream) {
    for_jitter = std::min(for_jitter, std::max<double>(kMostStreamQueueBytes, moved_in(path / 2)));
    // A noisy path needs more. A standing queue is not noise: it changes little from one piece to
    // the next, by about the time that a piece takes.
    const double noise_bytes = std::min(moved_in(jitter_) - static_cast<double>(sample.bytes),
                                        moved_in(std::min(path - kShortPath, kMostCountedJitter)));
    for_jitter = std::max(for_jitter, kQueueingPerJitter * noise_bytes);
  }
  // It must also outlast our thread's absences, of which the longest are twice the smoothed one.
  const double for_absence = std::min<double>(moved_in(2 * long_unread_), kMostAbsenceBytes);
  const double bytes =
      weight * kQueuedBytes + std::min(weight, 1.0) * std::max(for_jitter, for_absence);
  return std::min(bytes, moved_in(kLongestQueueing));
}

void Window::adjust(const Sample& sample) {
  // The long waits are the ones that matter, so this rises quickly and falls slowly.
  long_unread_ += (sample.unread - long_unread_) / (sample.unread > long_unread_ ? 8 : 64);
  jitter_ += (sample.delay_change - jitter_) / 16;
  const auto window = static_cast<double>(sample.window_bytes);
  // A window below one piece was in flight only on average, because of the pauses.
  const auto in_flight = static_cast<double>(
      sample.window_bytes < sample.bytes ? sample.window_bytes : sample.arrived_meanwhile_bytes);
  const double bytes_per_s = in_flight / seconds(sample.round_trip);
  usual_bytes_per_s_ += (bytes_per_s - usual_bytes_per_s_) / (best_bytes_per_s_ > 0 ? 16 : 1);
  best_bytes_per_s_ = std::max(best_bytes_per_s_, usual_bytes_per_s_);
  path_bytes_ = bytes_per_s * seconds(sample.path_round_trip);
  const double wanted = wanted_queue_bytes(sample, bytes_per_s);
  const double queued = bytes_per_s * seconds(sample.queueing);
  unqueued_bytes_ = 2 * queued > wanted ? 0 : unqueued_bytes_ + sample.bytes;
  double missing = wanted - queued;
  // After a whole round trip with little queue, the link has room. On a fast one the hosts' own
  // delays make up the round trip, and small steps would take dozens of them to fill it.
  if (unqueued_bytes_ >= sample.arrived_meanwhile_bytes && !sample.yields && !sample.is_gentle) {
    const double step = std::min(weight_, 1.0) * bytes_per_s * seconds(kMostJitter);
    missing = std::max(missing, std::min(step, (kMostGrowth - 1) * window));
  }
  missing = std::min(missing, kMostUnreadBytes - bytes_per_s * seconds(sample.unread));
  if (missing > 0 && !sample.was_window_used) return;

  // The correction applies to the window that caused this sample. Applied to the present one, which
  // earlier samples have corrected already, it would overshoot.
  const double share_of_round_trip = std::min(1.0, static_cast<double>(sample.bytes) / bytes_);
  bytes_ += share_of_round_trip * (window + missing - bytes_);
  if (sample.is_urgent) {
    bytes_ = std::max(bytes_, kLeastUrgentBytesPerS * seconds(sample.round_trip));
  }
  bytes_ = std::clamp<double>(bytes_, kSmallestWindowBytes, kLargestWindowBytes);
}

Duration Window::pause_after(const Sample& sample) const {
  const double round_trips = std::max(0.0, static_cast<double>(sample.bytes) / bytes_ - 1);
  return std::min(duration_cast<Duration>(sample.round_trip * round_trips), kLongestQueueing);
}

void Window::restart() {
  bytes_ = std::min(bytes_, first_bytes() + path_bytes_);
  long_unread_ = {};
}

}  // namespace shardkeep
