// Collects a snapshot of a whole cluster's state. It works without etcd.
#pragma once

#include <string>
#include <vector>

#include "core/placement/room.h"
#include "wire/transport.h"

namespace shardkeep {

struct ClusterReport {
  struct Node {
    wire::Member member;
    std::string_view state;   // "up", "starting", "stalled" or "down".
    wire::NodeReport report;  // Empty if it is down.
  };

  uint64_t cluster_id = 0;
  wire::ClusterSettings settings;  // As they apply to new extents.
  bool catalog_answers = false;
  wire::Safety safety;  // Of stopping any node.
  std::vector<Node> nodes;
  int nodes_up = 0;
  int racks = 0;
  int racks_up = 0;        // With at least one node that is.
  wire::MemoryUse memory;  // Summed over the nodes that answered.
  std::vector<int> racks_up_by_zone;
  Room room;
  std::vector<std::string> flapping_racks;
  std::vector<std::string> alarms;
};

// Asks every member for its report. One that is silent for two seconds counts as down.
[[nodiscard]] Pending collect_report(Runtime runtime, Transport& transport,
                                     const wire::Members& members,
                                     std::function<void(ClusterReport)> done);

// Of the capacity, so without the indexes, which are outside the arena.
uint64_t used_bytes(const wire::MemoryUse& memory);

// Whether every session is accounted for, even one of which no node knows, so that the margin
// holds.
bool is_certain(const ClusterReport& cluster);

int nodes_with_disks(const ClusterReport& cluster);
// Whether every session is known to have all its fragments and votes on disks.
bool outlives_a_power_cut(const ClusterReport& cluster);

}  // namespace shardkeep
