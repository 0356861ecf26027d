// Observes which racks have acknowledged each fragment, to check placement at the moment when a
// write is acknowledged.
#pragma once

#include <map>
#include <set>

#include "sim/cluster/cluster.h"

namespace shardkeep::sim {

class AckTracker {
 public:
  explicit AckTracker(Cluster& cluster);

  // How many racks the best-placed record with these bytes could do without. Negative if it has
  // fewer than k fragments in distinct racks.
  int margin_of(ByteView block) const;
  // Of the block that some node was sent under that name.
  std::optional<uint64_t> checksum_of(ExtentId extent, RecordId record) const;
  // Those of which some node has acknowledged a fragment.
  std::vector<std::pair<ExtentId, RecordId>> records_with(uint64_t checksum) const;

 private:
  struct Spread {
    std::set<uint32_t> slots;
    std::set<const Rack*> racks;
  };
  using Records = std::map<std::pair<ExtentId, RecordId>, Spread>;

  void observe(const Packet& packet);

  std::map<ExtentId, int> k_;
  std::map<std::pair<ExtentId, RecordId>, uint64_t> checksums_;
  std::map<uint64_t, Records> by_checksum_;
};

}  // namespace shardkeep::sim
