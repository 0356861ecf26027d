#include "stripe/window.h"

#include <algorithm>

namespace shardkeep {
namespace {

constexpr double kGain = 0.7;
constexpr double kFastestGrowth = 0.75;  // Both for each round trip.
constexpr double kFastestShrinking = 0.55;
// An estimate of the path's rate that was made while sharing it must not hold a window below this.
constexpr double kLowestCeilingBytes = 384 * kKiB;
constexpr double kHighestCeilingBytes = 8 * kMiB;
// A storm ends with its longest stream, so that one pushes a little harder than the others.
constexpr double kLongBacklogSeconds = 0.7;
constexpr double kLongBacklogBonus = 0.4;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void Window::adjust(const Sample& sample, const Path& path) {
  double tolerated_s = seconds(manners_.yields_at) / path.speed;
  if (manners_.favours_backlog && path.peak_bytes_per_s > 0) {
    const double backlog_s = static_cast<double>(sample.backlog_bytes) / path.peak_bytes_per_s;
    tolerated_s *= 1 + kLongBacklogBonus * std::min(1.0, backlog_s / kLongBacklogSeconds);
  }
  const double wanted_s = seconds(path.least_latency) + tolerated_s;
  const double change = std::clamp(kGain * (wanted_s / seconds(sample.latency) - 1),
                                   -kFastestShrinking, kFastestGrowth);
  // A window that is mostly unused has not shown that it could be larger.
  if (change > 0 && bytes() >= 4 * sample.in_flight_bytes) return;

  const double ceiling =
      std::clamp(path.peak_bytes_per_s * seconds(path.least_latency + manners_.own_queue),
                 kLowestCeilingBytes, kHighestCeilingBytes);
  bytes_ += change * std::min(bytes_, static_cast<double>(sample.piece_bytes));
  bytes_ = std::max(bytes_, sample.least_bytes_per_s * seconds(sample.latency));
  bytes_ = std::clamp(bytes_, static_cast<double>(manners_.floor_bytes), ceiling);
}

}  // namespace shardkeep
