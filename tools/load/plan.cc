#include "plan.h"

#include <algorithm>
#include <boost/json/value.hpp>

namespace shardkeep::load {
namespace {

Pace parse_pace(const boost::json::value& json) {
  if (json.is_string()) return {.flat_out = true};
  return {.per_s = json.to_number<double>()};
}

}  // namespace

std::string SessionPlan::name_in_life(size_t life) const {
  return life == 0 ? name : name + "." + std::to_string(life);
}

size_t SessionPlan::life_at(double time_s) const {
  return std::ranges::upper_bound(rebirths_s, time_s) - rebirths_s.begin();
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
  for (const auto& time : json.at("rebirths_s").as_array()) {
    plan.rebirths_s.push_back(time.to_number<double>());
  }
  for (const auto& turn : json.at("turns").as_array()) {
    plan.turns.push_back({turn.at(0).to_number<double>(), turn.at(1).to_number<uint64_t>(),
                          turn.at(2).to_number<uint64_t>()});
  }
  return plan;
}

}  // namespace shardkeep::load
