#include "core/flow/window.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include "base/knob.h"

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
  const auto bytes = static_cast<size_t>(peak_bytes_per_s_ * KNOB(PT, 250) * 1e-6);
  const size_t usual = std::bit_floor(
      std::max(at_least_bytes, std::clamp(bytes, kSmallestPieceBytes, kLargestPieceBytes)));
  return left_bytes < usual * 3 / 2 ? left_bytes : usual;
}

double Window::allowed_queue_bytes(const Sample& sample) const {
  if (sample.yields) return KNOB(QY, 4) * kKiB;
  if (target_bytes_ <= kQueuedBytesWhenYielding) return target_bytes_;
  const double time =
      std::max({KNOB(QD, 1000) * 1e-6,
                std::min(KNOB(JIT, 1) * seconds(sample.path_round_trip), KNOB(JM, 4) * 1e-3),
                KNOB(OWN, 2) * own_wait_s_});
  return (sample.backlog > 0
              ? std::max(KNOB(LO, 16),
                         std::pow(std::min(sample.backlog, 1.0), KNOB(AL, 1)) * KNOB(HI, 0)) *
                    1024
              : target_bytes_) +
         bytes_per_s_ * time;
}

void Window::restart() {
  if (least_round_trip_ == Duration{}) return;
  const double path_bytes = bytes_per_s_ * seconds(std::exchange(least_round_trip_, {}));
  bytes_ = std::min(bytes_, target_bytes_ + path_bytes);
  peak_bytes_per_s_ = std::min(peak_bytes_per_s_, bytes_ / kQueuedPieces / seconds(kPieceTime));
}

void Window::adjust(const Sample& sample) {
  const double rate = static_cast<double>(sample.arrived_meanwhile_bytes) /
                      seconds(sample.round_trip + sample.rested);
  if (least_round_trip_ == Duration{} || sample.round_trip < least_round_trip_) {
    least_round_trip_ = sample.round_trip;
  }
  bytes_per_s_ += kSmoothing * (rate - bytes_per_s_);
  // Shapers and network cards let a small burst through at once, which says nothing of their rate.
  const double beyond_burst = rate - kBurstBytes / seconds(sample.round_trip);
  peak_bytes_per_s_ = std::max(beyond_burst, peak_bytes_per_s_ * (1 - kSmoothing / 32));
  const double queued =
      std::max(0.0, rate * (seconds(sample.queueing) -
                            KNOB(SER, 0) * sample.bytes / std::max(rate, peak_bytes_per_s_)));
  queued_bytes_ += kSmoothing * (queued - queued_bytes_);
  // The long waits are the ones that matter, so this rises quickly and falls slowly.
  const double own_wait_s = seconds(sample.own_wait);
  own_wait_s_ +=
      (own_wait_s > own_wait_s_ ? kSmoothing : kSmoothing / 8) * (own_wait_s - own_wait_s_);

  may_rest_ = sample.yields && KNOB(FR, 1);
  if (KNOB(G, .5) > 0) {
    const double own = sample.yields ? 0 : sample.bytes * KNOB(TAIL, 1);
    const double in_queue = std::max(0.0, rate * seconds(sample.queueing) - own);
    const double allowed = std::min(allowed_queue_bytes(sample), rate * seconds(kLongestQueueing));
    const double step = std::max(
        allowed - in_queue, in_queue < allowed / 2
                                ? KNOB(GR, 1) * sample.window_then * (1 - 2 * in_queue / allowed)
                                : -KNOB(DN, 10) * sample.window_then);
    if (step > 0 && !sample.was_window_full) return;
    const double gain = KNOB(G, .5) * std::min(1.0, sample.bytes / bytes_);
    bytes_ = std::clamp<double>(bytes_ + gain * (sample.window_then + step - bytes_), 1024,
                                kMaxWindowBytes);
    return;
  }
  // In each round trip, half of the error is corrected. Far below the target that would be too slow
  // for a long or fast path, so there the window grows by up to a half instead.
  const double allowed = std::min(allowed_queue_bytes(sample), rate * seconds(kLongestQueueing));
  const double change = std::max({(allowed - queued_bytes_) / 2, -bytes_ / 2,
                                  queued_bytes_ < allowed / 2
                                      ? kFastestGrowth * bytes_ * (1 - 2 * queued_bytes_ / allowed)
                                      : -bytes_});
  if (change > 0 && !sample.was_window_full) return;
  may_rest_ = sample.yields && KNOB(FR, 1);
  const double share_of_round_trip = std::min(1.0, static_cast<double>(sample.bytes) / bytes_);
  bytes_ = std::clamp<double>(bytes_ + share_of_round_trip * change, 1024, kMaxWindowBytes);
}

}  // namespace shardkeep
