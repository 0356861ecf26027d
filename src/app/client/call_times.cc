#include "app/client/call_times.h"

#include <fmt/core.h>

namespace shardkeep {

void CallTimes::add(std::string_view kind, Duration time, bool ok) {
  Histogram& histogram = by_kind_[kind];
  ++histogram.count;
  histogram.errors += ok ? 0 : 1;
  histogram.sum += time;
  for (size_t i = 0; i < kBounds; ++i)
    histogram.within[i] += time <= kFirstBound * (1 << i) ? 1 : 0;
}

void CallTimes::add_to(std::map<std::string, uint64_t>& counters) const {
  for (const auto& [kind, histogram] : by_kind_) {
    const std::string prefix = fmt::format("call.{}.", kind);
    counters[prefix + "count"] = histogram.count;
    counters[prefix + "errors"] = histogram.errors;
    counters[prefix + "microseconds"] = histogram.sum / 1us;
    for (size_t i = 0; i < kBounds; ++i) {
      counters[fmt::format("{}within_us.{}", prefix, kFirstBound * (1 << i) / 1us)] =
          histogram.within[i];
    }
  }
}

}  // namespace shardkeep
