#include "core/repair/rebuild/recent_bytes.h"

#include "core/repair/tuning.h"

namespace shardkeep::repair {

void RecentBytes::add(Time now, uint64_t bytes) {
  if (buckets_.empty() || now - buckets_.back().began >= kRebuildRateBucket) {
    buckets_.push_back({now});
  }
  buckets_.back().bytes += bytes;
  while (now - buckets_.front().began > kRebuildRatePeriod) buckets_.pop_front();
}

void RecentBytes::report(Time now, wire::RepairReport& report) const {
  for (const auto& [began, bytes] : buckets_) {
    if (now - began > kRebuildRatePeriod) continue;
    const double age_s = std::chrono::duration<double>(now - began).count();
    report.set_recent_bytes(report.recent_bytes() + bytes);
    report.set_recent_byte_seconds(report.recent_byte_seconds() +
                                   age_s * static_cast<double>(bytes));
  }
}

}  // namespace shardkeep::repair
