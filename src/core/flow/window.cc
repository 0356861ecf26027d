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

size_t Window::next_piece_bytes(size_t left_bytes) const {
  const size_t usual = std::bit_floor(
      std::clamp(bytes() / kPiecesPerWindow, kSmallestPieceBytes, kLargestPieceBytes));
  return left_bytes < usual * 3 / 2 ? left_bytes : usual;
}

double Window::wanted_queue_bytes(const Sample& sample, double bytes_per_s) const {
  const double weight = sample.yields ? kYieldingWeight : weight_;
  // The link stays busy only if the queue outlasts a gap in our requests. Such gaps come from the
  // hosts' own bursts, and from jitter, which grows with the path.
  const Duration gap = std::clamp(sample.path_round_trip, kLeastQueueing, kMostJitter);
  const double bytes = weight * kQueuedBytes + std::min(weight, 1.0) * bytes_per_s * seconds(gap);
  return std::min(bytes, bytes_per_s * seconds(kLongestQueueing));
}

void Window::adjust(const Sample& sample) {
  const auto window = static_cast<double>(sample.window_bytes);
  // A window below one piece was in flight only on average, because of the pauses.
  const auto in_flight = static_cast<double>(
      sample.window_bytes < sample.bytes ? sample.window_bytes : sample.arrived_meanwhile_bytes);
  const double bytes_per_s = in_flight / seconds(sample.round_trip);
  path_bytes_ = bytes_per_s * seconds(sample.path_round_trip);
  const double missing =
      std::min(wanted_queue_bytes(sample, bytes_per_s) - bytes_per_s * seconds(sample.queueing),
               kMostUnreadBytes - bytes_per_s * seconds(sample.unread));
  if (missing > 0 && !sample.was_window_used) return;

  // The correction applies to the window that caused this sample. Applied to the present one, which
  // earlier samples have corrected already, it would overshoot.
  const double share_of_round_trip = std::min(1.0, static_cast<double>(sample.bytes) / bytes_);
  bytes_ += share_of_round_trip * (window + missing - bytes_);
  bytes_ = std::clamp<double>(bytes_, kSmallestWindowBytes, kLargestWindowBytes);
}

Duration Window::pause_after(const Sample& sample) const {
  const double round_trips = std::max(0.0, static_cast<double>(sample.bytes) / bytes_ - 1);
  return std::min(duration_cast<Duration>(sample.round_trip * round_trips), kLongestQueueing);
}

void Window::restart() { bytes_ = std::min(bytes_, first_bytes() + path_bytes_); }

}  // namespace shardkeep
