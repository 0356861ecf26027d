// The cluster's members, grouped by rack and zone, in the form that placement needs.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "core/membership/membership.h"
#include "core/placement/code.h"

namespace shardkeep {

struct Rack {
  struct Node {
    NodeId id{};
    uint64_t capacity_bytes = 0;
  };

  std::string name;
  uint64_t hash = 0;
  size_t zone = 0;  // A rack without a zone label counts as a zone of its own.
  // The total over all its nodes, up or down, so that every node ranks the racks the same way.
  double capacity_bytes = 0;
  std::vector<Node> nodes;
};

class Topology {
 public:
  explicit Topology(const std::vector<const wire::Member*>& members);

  const std::vector<Rack>& racks() const { return racks_; }  // Sorted by name.
  std::optional<size_t> index_of(std::string_view rack) const;
  size_t zones() const { return zones_; }
  // Whether the loss of one zone must lose no block.
  bool must_tolerate_a_zone() const { return zones_ >= kZonesThatTolerateOne; }
  // Counts the racks that `counts` accepts, by their index. Every zone has an entry.
  std::vector<int> count_by_zone(const std::function<bool(size_t)>& counts) const;

 private:
  std::vector<Rack> racks_;
  size_t zones_ = 0;
};

// As in code.h, for the cluster as this node knows it.
wire::ClusterSettings settings_for_extents(const Topology& topology, const Membership& membership);

// Caches the topology, and rebuilds it on demand when the members have changed.
class TopologyCache {
 public:
  explicit TopologyCache(const MemberList& member_list) : member_list_(member_list) {}
  std::shared_ptr<const Topology> get();

 private:
  const MemberList& member_list_;
  uint64_t version_ = 0;
  std::shared_ptr<const Topology> topology_;
};

}  // namespace shardkeep
