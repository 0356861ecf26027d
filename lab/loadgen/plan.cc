#include "plan.h"

#include <algorithm>
#include <boost/json/value.hpp>

#include "rng.h"

namespace shardkeep::load {
namespace {

Pace parse_pace(const boost::json::value& json) {
  if (json.is_string()) return {.flat_out = true};
  return {.per_s = json.to_number<double>()};
}

}  // namespace

std::string SessionPlan::name_of(size_t generation) const {
  return generation == 0 ? name : name + "." + std::to_string(generation);
}

size_t SessionPlan::generation_at(double time_s) const {
  return std::ranges::upper_bound(recreated_at_s, time_s) - recreated_at_s.begin();
}

std::vector<uint32_t> SessionPlan::draw_preload() const {
  Rng rng(seed, 0);
  std::vector<uint32_t> sizes;
  for (uint64_t bytes = 0; bytes < preload_bytes; bytes += sizes.back()) {
    const uint64_t left = preload_bytes - bytes;
    const uint64_t size = rng.log_uniform(min_block_bytes, max_block_bytes);
    if (!preload_is_exact && left < size / 2 && !sizes.empty()) break;
    sizes.push_back(preload_is_exact || sizes.empty() ? std::min(size, left) : size);
  }
  return sizes;
}

size_t SessionPlan::pinned_blocks(size_t preloaded) const {
  return std::ceil(critical_share * preloaded - 1e-9);
}

SessionPlan parse_plan(const boost::json::object& json) {
  SessionPlan plan;
  const auto read = [&json]<typename T>(const char* key, T& into) {
    into = json.at(key).to_number<T>();
  };
  plan.name = json.at("name").as_string();
  plan.preload_is_exact = json.at("preload_is_exact").as_bool();
  read("seed", plan.seed);
  read("preload_bytes", plan.preload_bytes);
  read("min_block_bytes", plan.min_block_bytes);
  read("max_block_bytes", plan.max_block_bytes);
  read("critical_first", plan.critical_first);
  read("critical_last", plan.critical_last);
  read("critical_share", plan.critical_share);
  read("burst", plan.burst);
  read("overwrite", plan.overwrite);
  read("truncate", plan.truncate);
  read("skew", plan.skew);
  plan.bursts = parse_pace(json.at("bursts_per_s"));
  plan.reads = parse_pace(json.at("reads_per_s"));
  for (const auto& time : json.at("recreated_at_s").as_array()) {
    plan.recreated_at_s.push_back(time.to_number<double>());
  }
  for (const auto& turn : json.at("turns").as_array()) {
    plan.turns.push_back({turn.at(0).to_number<double>(), turn.at(1).to_number<uint64_t>(),
                          turn.at(2).to_number<uint64_t>()});
  }
  return plan;
}

}  // namespace shardkeep::load
