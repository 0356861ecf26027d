// The sum of what the stewards report.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "io/monitor/cluster_report.h"

namespace shardkeep {

struct RepairTotals {
  struct Drain {
    int nodes = 0;
    int silent_nodes = 0;  // What these hold is unknown.
    uint64_t slots_left = 0;

    bool is_empty() const { return nodes > 0 && silent_nodes == 0 && slots_left == 0; }
  };

  explicit RepairTotals(const ClusterReport& cluster);

  bool is_idle() const {
    return busy_sessions == 0 && degraded_blocks == 0 && short_sessions == 0 && sees_all_sessions;
  }
  std::optional<uint64_t> seconds_left() const;

  // A session that cannot be reached, or whose steward is silent, is in none of the sums.
  bool sees_all_sessions = true;
  uint64_t sessions = 0;
  uint64_t busy_sessions = 0;
  uint64_t waiting_sessions = 0;
  uint64_t cold_sessions = 0;
  uint64_t forks = 0;
  uint64_t retired_sessions = 0;
  uint64_t short_sessions = 0;  // Not whole. They may lack only votes.
  uint64_t troubled_sessions = 0;
  uint64_t evictable_sessions = 0;
  uint64_t idle_sessions = 0;
  uint64_t evicted_sessions = 0;  // Each node counts from its start.
  uint64_t degraded_blocks = 0;
  uint64_t lost_blocks = 0;
  uint64_t bytes_left = 0;
  uint64_t bytes_per_s = 0;  // 0 while repair is paused, or has only just begun.
  std::map<uint32_t, uint64_t> blocks_by_margin;
  std::map<std::string, wire::RepairReport::Trouble> troubles;  // By session.
  std::map<std::string, Drain> drains;                          // By the name of the node or rack.
};

// One sentence that says whether everything is readable, and how many more racks may fail.
std::string headline_of(const ClusterReport& cluster);

}  // namespace shardkeep
