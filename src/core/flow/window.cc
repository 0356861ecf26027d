#include "core/flow/window.h"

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

}  // namespace

void Window::adjust(const Sample& sample, const Path& path) {
  const Duration yields_at = sample.gives_way ? kToleratedWhenGivingWay : manners_.yields_at;
  // What waits in our own sockets is in nobody's way.
  const double tolerated_s = std::max(
      seconds(kLeastTolerated),
      std::min(seconds(yields_at), seconds(yields_at) / path.speed + seconds(path.own_delay)));
  const double wanted_s = seconds(path.least_latency) + tolerated_s;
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
  if (sample.gives_way) return kFloorWhenGivingWayBytes;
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
