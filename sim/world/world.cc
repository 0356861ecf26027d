#include "sim/world/world.h"

#include <cstdlib>
#include <iostream>

namespace shardkeep::sim {

World::World(uint64_t seed) : random_(seed) {
  if (std::getenv("SHARDKEEP_TRACE") != nullptr) trace_.write_to(&std::cout);
}

World::~World() {
  trace_.write_to(nullptr);
  for (Process& process : processes_) process.kill();
  scheduler_.clear();
}

Process& World::spawn(const std::string& host, int64_t skew_ppm) {
  return processes_.emplace_back(*this, network_.host(host), skew_ppm);
}

uint64_t World::count(std::string_view counter) const {
  const auto found = counters_.values().find(counter);
  return found == counters_.values().end() ? 0 : found->second;
}

}  // namespace shardkeep::sim
