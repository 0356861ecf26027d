// One process's share of the fleet: nodes that are nothing but their catalog code.
#pragma once

#include <string>
#include <vector>

#include "tally.h"

namespace shardkeep::catalogbench {

struct Share {
  std::vector<std::string> endpoints;
  int first_node = 0;
  int nodes = 0;
  int fleet_nodes = 0;
  int sessions_per_node = 0;
  bool spread = true;  // Sessions wait for their turn, as they do in the store.
};

// Plays each phase that the tally announces, until its end.
void play(const Share& share, Tally& tally);

}  // namespace shardkeep::catalogbench
