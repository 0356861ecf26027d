// The figures of `shardkeep bench`, as a table or as JSON.
#pragma once

#include <string>
#include <vector>

#include "base/runtime.h"

namespace shardkeep::cli {

struct PhaseResult {
  std::string name;
  uint64_t bytes = 0;
  Duration elapsed{};
  std::vector<Duration> latencies;  // One for each operation, sorted. Never empty.
};

std::string bench_table(const std::vector<PhaseResult>& phases);
std::string bench_json(const std::vector<PhaseResult>& phases);

}  // namespace shardkeep::cli
