// What is really in the nodes' memory at one moment, read directly from their arenas.
#pragma once

#include <vector>

#include "sim/cluster/cluster.h"

namespace shardkeep::sim {

class ArenaSnapshot {
 public:
  struct Fragment {
    ExtentId extent{};
    RecordId record;
    uint32_t slot = 0;
    const Node* node = nullptr;
    uint32_t size = 0;
    bool intact = false;
    SessionId session{};
  };

  // Leaves out the nodes that are down.
  explicit ArenaSnapshot(Cluster& cluster);

  // In how many distinct racks and slots the nodes that the extent names have an intact fragment.
  int racks_with(const wire::Extent& extent, RecordId record) const;
  const std::vector<Fragment>& fragments() const { return fragments_; }

 private:
  std::vector<Fragment> fragments_;
};

}  // namespace shardkeep::sim
