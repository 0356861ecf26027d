// Tells whether many readers are at the same base at once.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "core/relay/tuning.h"

namespace shardkeep::relay {

class Crowds {
 public:
  Crowds(size_t readers, Duration window) : readers_(readers), window_(window) {}

  // Returns whether that many have come within the window, this one included.
  bool note(uint64_t base, uint64_t reader, Time now) {
    if (visits_.size() > kMostBasesWatched) visits_.clear();
    std::vector<Visit>& visits = visits_[base];
    std::erase_if(visits,
                  [&](const Visit& v) { return v.reader == reader || now - v.at > window_; });
    visits.push_back({reader, now});
    if (visits.size() > readers_) visits.erase(visits.begin());
    return visits.size() == readers_;
  }

 private:
  struct Visit {
    uint64_t reader = 0;
    Time at;
  };

  const size_t readers_;
  const Duration window_;
  std::map<uint64_t, std::vector<Visit>> visits_;
};

}  // namespace shardkeep::relay
