// One look at a whole cluster. It needs no etcd.
#pragma once

#include <string>
#include <vector>

#include "net/event_loop.h"

namespace shardkeep::cli {

struct ClusterSurvey {
  struct Node {
    wire::Member member;
    std::string_view state;   // "up", "starting" or "down".
    wire::NodeReport report;  // Empty if it is down.
  };

  uint64_t cluster_id = 0;
  wire::ClusterSettings settings;
  bool catalog_answers = false;
  std::vector<Node> nodes;
  int nodes_up = 0;
  int racks = 0;
  int racks_up = 0;        // With at least one node that is.
  wire::MemoryUse memory;  // Summed over the nodes that answered.
  std::vector<std::string> alarms;
};

Result<ClusterSurvey> survey(EventLoop& loop, const std::vector<Address>& seeds, Duration timeout);

uint32_t tolerance_of(const wire::ClusterSettings& settings);
uint64_t used_bytes(const wire::MemoryUse& memory);

}  // namespace shardkeep::cli
