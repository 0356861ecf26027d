// The outcome of one simulated run.
#pragma once

#include <string>

#include "sim/world/trace.h"

namespace shardkeep::sim {

// Keeps the first violation of a run, which ends it.
class Verdict {
 public:
  explicit Verdict(Trace& trace) : trace_(trace) {}

  void violation(std::string what) {
    if (!violation_.empty()) return;
    trace_.say("VIOLATION {}", what);
    trace_.write_to(nullptr);
    violation_ = std::move(what);
  }

  bool failed() const { return !violation_.empty(); }
  const std::string& violation() const { return violation_; }

 private:
  Trace& trace_;
  std::string violation_;
};

}  // namespace shardkeep::sim
