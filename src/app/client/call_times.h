// Histograms of how long a client's calls take, from their start on its thread to their callback.
#pragma once

#include <array>
#include <map>
#include <string>

#include "base/runtime.h"

namespace shardkeep {

class CallTimes {
 public:
  // `kind` must be a string literal, because it is kept.
  void add(std::string_view kind, Duration time, bool ok);
  // Adds the counters that Client::counters() describes.
  void add_to(std::map<std::string, uint64_t>& counters) const;

 private:
  static constexpr Duration kFirstBound = 250us;  // Each further one is twice the last.
  static constexpr size_t kBounds = 16;

  struct Histogram {
    uint64_t count = 0;
    uint64_t errors = 0;
    Duration sum{};
    std::array<uint64_t, kBounds> within{};
  };

  std::map<std::string_view, Histogram> by_kind_;
};

}  // namespace shardkeep
