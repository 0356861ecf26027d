// Nodes of a second cluster, beside the scenario's own.
#pragma once

#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {

// Makes a new machine in another cluster, which is founded for the first.
inline Node& add_stranger(Scenario& s, const std::string& rack) {
  Node& node = s.add_node(rack);
  node.crash();
  node.replace_identity();
  node.flags().cluster = "other";
  node.settings().founding.set_tolerance(1);
  node.flags().cluster_id = s.found_another("other", node.settings().founding);
  node.start();
  return node;
}

}  // namespace shardkeep::sim
