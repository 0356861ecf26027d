// Random histories that go where the campaign does not: any number of racks out for up to hours,
// faults that go on after a loss and during drains, and nodes that never return.
#pragma once

#include <set>
#include <string>

#include "sim/campaign/run.h"

namespace shardkeep::sim::histories {

struct Options {
  bool tells_story = false;       // Prints the faults, the calls and the manifests.
  std::set<std::string> ignored;  // Kinds of violation, as docs/testing/simulator.md lists them.
};

RunResult run_history(uint64_t seed, const Options& options);

}  // namespace shardkeep::sim::histories
