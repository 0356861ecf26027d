#include "core/flow/window.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <unordered_map>

#include "core/flow/knob.h"
#include "core/flow/tuning.h"

namespace shardkeep {
namespace {

using namespace flow;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

struct X { double unread = 0, mean = 0, dev = 0, bytes = 0, rtt = 0, depth = 1, n = 0; const void* lost = nullptr; uint64_t lost_at = 0; };
thread_local std::unordered_map<const void*, X> xs;
}  // namespace

Window::Window(Rank rank) : rank_(rank), bytes_(first_bytes()), is_opening_(rank != Rank::kRepair) {}

double Window::first_bytes() const {
  return 1024 * (rank_ == Rank::kCall ? KNOB(CF, 64) : rank_ == Rank::kStream ? KNOB(FIRST, 64) : 8);
}

size_t Window::bytes_moved_in(Duration time) const {
  return static_cast<size_t>(std::max(usual_bytes_per_s_ * seconds(time), first_bytes()));
}

size_t Window::next_piece_bytes(size_t left_bytes) const {
  // A small fragment is not cut on a guess.
  if (best_bytes_per_s_ == 0 && rank_ == Rank::kCall && left_bytes <= kQueuedBytes) return left_bytes;
  const double least = rank_ == Rank::kRepair ? usual_bytes_per_s_ * seconds(kLeastPieceTime)
      : std::min<double>({kQueuedBytes, best_bytes_per_s_ * seconds(kLeastPieceTime), bytes_ / KNOB(PW, 4)});
  const size_t wanted = std::max(bytes() / kPiecesPerWindow, static_cast<size_t>(least));
  const size_t usual = std::bit_floor(std::clamp(wanted, kSmallestPieceBytes, kLargestPieceBytes));
  return left_bytes < usual * 3 / 2 ? left_bytes : usual;
}

Duration Window::standing_queue(const Sample& sample) {
  arrived_bytes_ += sample.bytes;
  least_waits_.push_back({sample.queueing, arrived_bytes_, sample.peer});
  const double span = std::max<double>(sample.arrived_meanwhile_bytes * KNOB(SPAN, 1), sample.bytes * KNOB(M, 1));
  while (arrived_bytes_ - least_waits_.front().arrived_bytes >= span) least_waits_.pop_front();
  Duration least = sample.queueing;
  for (const Wait& wait : least_waits_) {
    if (KNOB(MIN, 1) == 2 || wait.peer == sample.peer) least = std::min(least, wait.queueing);
  }
  return least;
}

double Window::target_bytes(const Sample& sample, double bytes_per_s, Duration) const {
  if (sample.rank == Rank::kCall) {
    if (KNOB(CW, 3) > 0) return std::min(best_bytes_per_s_ * KNOB(CT, 16) * 1e-3, KNOB(CW, 3) * KNOB(K, 140) * 1024 * std::sqrt(best_bytes_per_s_ / 1e8)) + bytes_per_s * KNOB(P, 0.25) * std::min(seconds(sample.path_round_trip), 16e-3);
    return KNOB(CALL, 256) * 1024 +
           bytes_per_s * seconds(std::clamp(sample.path_round_trip, kLeastQueueing, kMostJitter));
  }
  const double weight = sample.rank == Rank::kStream ? 1 : sample.rank == Rank::kRepair ? KNOB(WR, 0.25) : KNOB(WY, 0.0625);
  const X& x = xs[this];
  const double rate = usual_bytes_per_s_;
  const double noise = std::min(KNOB(J, 0) * x.dev, 4e-3);
  const double extra = std::min<double>(kMostAbsenceBytes, rate * std::max(noise, std::min(KNOB(AM, 10) * 1e-3, KNOB(ABS, 2) * x.unread)));
  return weight * (std::min(rate * KNOB(TM, 8) * 1e-3, KNOB(K, 140) * 1024 * std::pow(rate / 1e8, KNOB(E, 0.5))) + std::max(extra * std::min(1.0, rate / (KNOB(AR, 50) * 1e6)), rate * KNOB(P, 0.25) * std::min(seconds(sample.path_round_trip), 16e-3)));
}

void Window::open_up(const Sample& sample) {
  if (sample.window_bytes != bytes()) return;
  train_bytes_ += sample.bytes;
  train_byte_seconds_ = std::max(train_byte_seconds_, seconds(sample.queueing));
  if (train_byte_seconds_ > KNOB(TS, 1) * 1e-3) is_opening_ = false;
  if (train_bytes_ < bytes_ * KNOB(TRAIN, 0.75)) return;
  const double factor = std::min(KNOB(G, 8), KNOB(TS, 1) * 1e-3 / (train_byte_seconds_ + 1e-9));
  train_bytes_ = train_byte_seconds_ = 0;
  is_opening_ = factor >= 2;
  if (sample.was_window_used) bytes_ = std::min<double>(bytes_ * std::max(factor, 1.0), kMostUnreadBytes);
  if (bytes_ >= kMostUnreadBytes || !sample.was_window_used) is_opening_ = false;
}

void Window::adjust(const Sample& sample) {
  const auto window = static_cast<double>(sample.window_bytes);
  // A window below one piece was in flight only on average, because of the pauses.
  const auto in_flight = static_cast<double>(
      sample.window_bytes < sample.bytes ? sample.window_bytes : sample.arrived_meanwhile_bytes);
  const double bytes_per_s = in_flight / seconds(sample.round_trip);
  X& x = xs[this];
  x.bytes += (in_flight - x.bytes) / 16;
  x.rtt += (seconds(sample.round_trip) - x.rtt) / 16;
  usual_bytes_per_s_ = x.bytes / x.rtt;
  x.depth = std::min(1.0, x.depth + sample.bytes / usual_bytes_per_s_ * KNOB(REC, 0.5));
  if (KNOB(LOSS, 0) > 0 && seconds(sample.queueing) > KNOB(LOSS, 0) * 1e-3 && seconds(sample.queueing) > 2 * x.mean && x.lost != sample.peer && arrived_bytes_ >= x.lost_at + sample.arrived_meanwhile_bytes) {
    if (x.lost) x.depth = std::max(0.125, x.depth / 2);
    x.lost = sample.peer;
    x.lost_at = arrived_bytes_;
  }
  best_bytes_per_s_ = std::max(++x.n > 8 ? best_bytes_per_s_ : 0, usual_bytes_per_s_);
  path_bytes_ = bytes_per_s * seconds(sample.path_round_trip);
  least_s_per_byte_ = std::min(least_s_per_byte_, seconds(sample.queueing) / sample.bytes);
  x.unread += (seconds(sample.unread) - x.unread) / (seconds(sample.unread) > x.unread ? 8 : 64);
  x.dev += (std::abs(seconds(sample.queueing) - x.mean) - x.dev) / 16;
  x.mean += (seconds(sample.queueing) - x.mean) / 8;
  const Duration standing = standing_queue(sample);
  const Duration queue = sample.rank == Rank::kStream && KNOB(MIN, 0) > 0 ? standing + duration_cast<Duration>((sample.queueing - standing) * KNOB(MIX, 0)) : sample.queueing;
  if (is_opening_ && sample.rank != Rank::kYielding) return open_up(sample);
  const double share_of_round_trip = std::min(1.0, static_cast<double>(sample.bytes) / bytes_);

  if (KNOB(GRANT, 0) > 0 && rank_ == Rank::kStream) {
    // The receiver grants bytes at a rate, which follows the wait's distance from a fixed time.
    const double limit = KNOB(GRANT, 0) * 1e-3 * (sample.rank == Rank::kYielding ? 0.25 : 1);
    if (granted_bytes_per_s == 0) granted_bytes_per_s = bytes_ / seconds(sample.round_trip);
    const double error = (limit - seconds(queue)) / std::max(limit, seconds(queue));
    const double share = std::min(1.0, sample.bytes / in_flight);
    if (error < 0 || granted_bytes_per_s < 2 * usual_bytes_per_s_)
      granted_bytes_per_s += share * (granted_bytes_per_s * KNOB(GAIN, 0.25) * error + 2e5);
    bytes_ = std::clamp<double>(1.5 * granted_bytes_per_s * (seconds(sample.round_trip - queue) + limit), 2 * kSmallestPieceBytes, kMostUnreadBytes) * share + bytes_ * (1 - share);
    return;
  }

  const double wanted = std::min(x.depth * target_bytes(sample, bytes_per_s, queue), bytes_per_s * seconds(kLongestQueueing));
  const double queued = bytes_per_s * seconds(queue);
  double missing = wanted - queued;
  if (queued > wanted * KNOB(ROOM, 0.5) || sample.rank == Rank::kYielding) {
    rounds_with_room_ = 0;
  } else if (sample.was_window_used) {
    rounds_with_room_ = std::min(16.0, rounds_with_room_ + std::min(0.125, sample.bytes / window));
    missing *= std::pow(KNOB(V, 2), std::max(0.0, rounds_with_room_ - KNOB(V0, 1)));
  }
  missing = std::clamp(missing, -KNOB(DOWN, 1) * window, std::max(wanted * KNOB(UPW, 1), KNOB(UP, 1) * window));
  missing = std::min(missing, kMostUnreadBytes - bytes_per_s * seconds(sample.unread));
  if (rank_ == Rank::kStream && KNOB(NODE, 0) > 0)
    missing = std::min(missing, KNOB(NODE, 0) * 1024 - bytes_per_s * seconds(sample.in_node));
  if (missing > 0 && !sample.was_window_used) return;

  // The correction applies to the window that caused this sample. Applied to the present one, which
  // earlier samples have corrected already, it would overshoot.
  bytes_ += share_of_round_trip * (window + missing - bytes_);
  if (sample.rank == Rank::kStream) bytes_ = std::max(bytes_, std::min(KNOB(FL, 1) * 1e6 * seconds(sample.round_trip), 1.0 * kSmallestPieceBytes));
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
  bytes_ = std::min(bytes_, std::max(first_bytes(), rank_ == Rank::kCall ? 256 * 1024.0 : 0) + path_bytes_);
  is_opening_ = rank_ != Rank::kRepair;
  train_bytes_ = train_byte_seconds_ = rounds_with_room_ = 0;
}

}  // namespace shardkeep
