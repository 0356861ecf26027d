#include "app/cli/bench_report.h"

#include <fmt/core.h>

#include <boost/json.hpp>

#include "app/cli/progress.h"

namespace shardkeep::cli {
namespace {

double seconds_of(const PhaseResult& phase) {
  return std::chrono::duration<double>(phase.elapsed).count();
}

double bytes_per_s(const PhaseResult& phase) {
  return static_cast<double>(phase.bytes) / seconds_of(phase);
}

double operations_per_s(const PhaseResult& phase) {
  return static_cast<double>(phase.latencies.size()) / seconds_of(phase);
}

// By the nearest rank, so it is always a latency that occurred.
double percentile_ms(const PhaseResult& phase, size_t percent) {
  const size_t rank = (phase.latencies.size() * percent + 99) / 100;
  return std::chrono::duration<double, std::milli>(phase.latencies[rank - 1]).count();
}

}  // namespace

std::string bench_table(const std::vector<PhaseResult>& phases) {
  if (phases.empty()) return "";
  std::string text = fmt::format("{:<6} {:>8} {:>9} {:>13} {:>9} {:>9} {:>9} {:>9}\n", "PHASE",
                                 "OPS", "OPS/S", "RATE", "P50 MS", "P90 MS", "P99 MS", "MAX MS");
  for (const PhaseResult& phase : phases) {
    text += fmt::format("{:<6} {:>8} {:>9.1f} {:>11}/s {:>9.2f} {:>9.2f} {:>9.2f} {:>9.2f}\n",
                        phase.name, phase.latencies.size(), operations_per_s(phase),
                        format_bytes(static_cast<uint64_t>(bytes_per_s(phase))),
                        percentile_ms(phase, 50), percentile_ms(phase, 90),
                        percentile_ms(phase, 99), percentile_ms(phase, 100));
  }
  return text;
}

std::string bench_json(const std::vector<PhaseResult>& phases) {
  boost::json::object all;
  for (const PhaseResult& phase : phases) {
    all[phase.name] = {
        {"operations", phase.latencies.size()}, {"bytes", phase.bytes},
        {"seconds", seconds_of(phase)},         {"operations_per_s", operations_per_s(phase)},
        {"bytes_per_s", bytes_per_s(phase)},    {"p50_ms", percentile_ms(phase, 50)},
        {"p90_ms", percentile_ms(phase, 90)},   {"p99_ms", percentile_ms(phase, 99)},
        {"max_ms", percentile_ms(phase, 100)}};
  }
  return boost::json::serialize(all) + "\n";
}

}  // namespace shardkeep::cli
