// How much new data a cluster can take. Free memory alone does not say, because a block needs room
// in many racks at once.
#pragma once

#include <vector>

#include "wire/cluster.pb.h"

namespace shardkeep {

// Whether a node has enough free memory to be given a slot of a new extent.
bool has_room(uint64_t free_bytes, uint64_t capacity_bytes);

// In bytes of blocks, without their parity. They are alternatives, and do not add up.
struct Room {
  uint64_t bulk_bytes = 0;
  uint64_t critical_bytes = 0;
};

// `free_by_rack` has the free bytes of each rack's nodes that have room. The estimate assumes that
// new data goes to the emptiest racks, and that blocks are large enough for headers not to matter.
// `zone_by_rack` numbers the racks' zones, and all numbers are below `zones`. Without it, each rack
// is a zone.
Room estimate_room(const wire::ClusterSettings& settings, const std::vector<uint64_t>& free_by_rack,
                   const std::vector<size_t>& zone_by_rack = {}, size_t zones = 0);

}  // namespace shardkeep
