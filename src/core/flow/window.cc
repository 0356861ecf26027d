#include "core/flow/window.h"

#include <algorithm>
#include <bit>

#include "core/flow/tuning.h"

namespace shardkeep {
namespace {

using namespace flow;

// Averages are over about one row of pieces, which has one from each of a block's holders.
constexpr double kSmoothing = 1.0 / 8;
constexpr double kFastestGrowth = 0.5;
constexpr double kBurstBytes = 64 * kKiB;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

size_t Window::next_piece_bytes(size_t left_bytes, size_t at_least_bytes) const {
  const auto bytes = static_cast<size_t>(peak_bytes_per_s_ * seconds(kPieceTime));
  const size_t usual = std::bit_floor(
      std::max(at_least_bytes, std::clamp(bytes, kSmallestPieceBytes, kLargestPieceBytes)));
  return left_bytes < usual * 3 / 2 ? left_bytes : usual;
}

double Window::allowed_queue_bytes(bool yields) const {
  if (yields) return kQueuedBytesWhenYielding;
  const double for_pieces = kQueuedPieces * bytes_per_s_ * seconds(kPieceTime);
  // The link stays busy while our thread is away only if that much has been asked for beforehand.
  // The longest waits are about twice the smoothed one.
  const double for_own_wait = std::min<double>(2 * bytes_per_s_ * own_wait_s_, kMaxBytesForOwnWait);
  const Duration jitter = std::min(2 * least_round_trip_, kMostJitter);
  const double for_jitter = std::min<double>(bytes_per_s_ * seconds(jitter), kMaxBytesForJitter);
  return std::max({target_bytes_, for_jitter, for_pieces, for_own_wait});
}

void Window::restart() {
  if (least_round_trip_ == Duration{}) return;
  const double path_bytes = bytes_per_s_ * seconds(std::exchange(least_round_trip_, {}));
  bytes_ = std::min(bytes_, target_bytes_ + path_bytes);
  peak_bytes_per_s_ = std::min(peak_bytes_per_s_, bytes_ / kQueuedPieces / seconds(kPieceTime));
}

void Window::adjust(const Sample& sample) {
  const double rate =
      static_cast<double>(sample.arrived_meanwhile_bytes) / seconds(sample.round_trip);
  if (least_round_trip_ == Duration{} || sample.round_trip < least_round_trip_) {
    least_round_trip_ = sample.round_trip;
  }
  bytes_per_s_ += kSmoothing * (rate - bytes_per_s_);
  // Shapers and network cards let a small burst through at once, which says nothing of their rate.
  const double beyond_burst = rate - kBurstBytes / seconds(sample.round_trip);
  peak_bytes_per_s_ = std::max(beyond_burst, peak_bytes_per_s_ * (1 - kSmoothing / 32));
  queued_bytes_ += kSmoothing * (rate * seconds(sample.queueing) - queued_bytes_);
  // The long waits are the ones that matter, so this rises quickly and falls slowly.
  const double own_wait_s = seconds(sample.own_wait);
  own_wait_s_ +=
      (own_wait_s > own_wait_s_ ? kSmoothing : kSmoothing / 8) * (own_wait_s - own_wait_s_);

  // In each round trip, half of the error is corrected. Far below the target that would be too slow
  // for a long or fast path, so there the window grows by up to a half instead.
  const double allowed =
      std::min(allowed_queue_bytes(sample.yields), rate * seconds(kLongestQueueing));
  const double change = std::max({(allowed - queued_bytes_) / 2, -bytes_ / 2,
                                  queued_bytes_ < allowed / 2
                                      ? kFastestGrowth * bytes_ * (1 - 2 * queued_bytes_ / allowed)
                                      : -bytes_});
  if (change > 0 && !sample.was_window_full) return;
  const double share_of_round_trip = std::min(1.0, static_cast<double>(sample.bytes) / bytes_);
  bytes_ = std::clamp<double>(bytes_ + share_of_round_trip * change, kQueuedBytesWhenYielding,
                              kMaxWindowBytes);
}

}  // namespace shardkeep
