#include "stripe/window.h"

#include <algorithm>

namespace shardkeep {
namespace {

constexpr double kGain = 1.1;
constexpr double kFastestGrowth = 0.75;  // Both for each round trip.
constexpr double kFastestShrinking = 0.55;
constexpr double kHighestCeilingBytes = 8 * kMiB;
constexpr Duration kToleratedWhenGivingWay = 750us;
// However fast the link, a large piece takes this much longer than a small one.
constexpr Duration kLeastTolerated = 300us;
constexpr double kFloorWhenGivingWayBytes = 8 * kKiB;
constexpr double kCrowdedBelow = 0.6;  // Of the path's peak rate.

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Of a piece that meets such a queue. What waits in our own sockets is in nobody's way.
Duration latency_with(Duration queue, const Path& path) {
  const Duration scaled = duration_cast<Duration>(queue / path.speed) + path.own_delay;
  return path.least_latency + std::max(kLeastTolerated, std::min(queue, scaled));
}

}  // namespace

void Window::adjust(const Sample& sample, const Path& path) {
  const Duration yields_at = sample.gives_way ? kToleratedWhenGivingWay : manners_.yields_at;
  const double wanted_s = seconds(latency_with(yields_at, path));
  const double change = std::clamp(kGain * (wanted_s / seconds(sample.latency) - 1),
                                   -kFastestShrinking, kFastestGrowth);
  // A window that is mostly unused has not shown that it could be larger.
  if (change > 0 && bytes() >= 4 * sample.in_flight_bytes) return;

  const double step = std::min(bytes_, static_cast<double>(sample.piece_bytes));
  const double highest = ceiling(sample, path);
  // A ceiling that has come down is approached no faster than the window ever shrinks.
  bytes_ = std::clamp(bytes_ + change * step, std::min(floor(sample, path), highest),
                      std::max(highest, bytes_ - kFastestShrinking * step));
}

double Window::floor(const Sample& sample, const Path& path) const {
  if (sample.gives_way || sample.usual_latency > latency_with(manners_.gives_way_at, path)) {
    return kFloorWhenGivingWayBytes;
  }
  return std::max(
      {static_cast<double>(manners_.floor_bytes),
       sample.least_bytes_per_s * seconds(sample.latency),
       manners_.backlog_share * static_cast<double>(sample.backlog_bytes) / path.speed});
}

double Window::ceiling(const Sample& sample, const Path& path) const {
  const bool crowded = sample.bytes_per_s < kCrowdedBelow * path.peak_bytes_per_s;
  const size_t lowest =
      std::max(manners_.lowest_ceiling_bytes, crowded ? manners_.crowded_ceiling_bytes : 0);
  return std::clamp(path.peak_bytes_per_s * seconds(path.least_latency + manners_.own_queue),
                    static_cast<double>(lowest), kHighestCeilingBytes);
}

}  // namespace shardkeep
