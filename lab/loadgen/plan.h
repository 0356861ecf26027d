// What one session does, as drawn by lab/scenario/plan.py. Times count from the start of the run.
#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <string>
#include <vector>

namespace shardkeep::load {

// Paced calls arrive at random at `per_s`; with `flat_out`, one follows another.
struct Pace {
  double per_s = 0;
  bool flat_out = false;
};

// A recorded turn: keep so many bytes, then grow to so many.
struct Turn {
  double at_s = 0;
  uint64_t kept_bytes = 0;
  uint64_t total_bytes = 0;
};

struct SessionPlan {
  std::string name;
  uint64_t seed = 0;
  uint64_t preload_bytes = 0;
  bool preload_is_exact = false;  // Otherwise it is rounded to whole blocks.
  uint32_t min_block_bytes = 0;
  uint32_t max_block_bytes = 0;
  uint32_t critical_first = 0;
  uint32_t critical_last = 0;
  double critical_share = 0;
  Pace bursts;
  Pace reads;
  uint32_t burst = 1;
  double overwrite = 0;
  double truncate = 0;
  double skew = 0;
  std::vector<double> recreated_at_s;  // When it is deleted and a new one begins.
  std::vector<Turn> turns;

  // Its name in the cluster after it has been deleted and created again so many times.
  std::string name_of(size_t generation) const;
  size_t generation_at(double time_s) const;
  std::vector<uint32_t> draw_preload() const;  // The sizes of its blocks.
  size_t pinned_blocks(size_t preloaded) const;
};

SessionPlan parse_plan(const boost::json::object& json);

}  // namespace shardkeep::load
