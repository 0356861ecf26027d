#include "core/placement/topology.h"

#include <algorithm>
#include <map>

#include "base/hash.h"

namespace shardkeep {

Topology::Topology(const std::vector<const wire::Member*>& members) {
  std::map<std::string_view, std::vector<const wire::Member*>> by_rack;
  for (const wire::Member* member : members) by_rack[member->rack()].push_back(member);

  std::map<std::string_view, size_t> zones;  // A zone is identified by its first rack's index.
  for (const auto& [name, nodes] : by_rack) {
    Rack rack{.name = std::string(name), .hash = hash_of(name), .zone = racks_.size()};
    std::string_view zone;
    for (const wire::Member* node : nodes) {
      const uint64_t capacity_bytes = std::max<uint64_t>(node->capacity_bytes(), 1);
      rack.nodes.push_back({NodeId{node->node()}, capacity_bytes});
      rack.capacity_bytes += static_cast<double>(capacity_bytes);
      zone = std::max<std::string_view>(zone, node->zone());  // The nodes' labels may disagree.
    }
    if (!zone.empty()) rack.zone = zones.try_emplace(zone, rack.zone).first->second;
    if (rack.zone == racks_.size()) ++zones_;
    racks_.push_back(std::move(rack));
  }
}

std::vector<int> Topology::count_by_zone(const std::function<bool(size_t)>& counts) const {
  std::vector<int> by_zone;
  std::vector<size_t> entry_of(racks_.size());
  for (size_t rack = 0; rack < racks_.size(); ++rack) {
    const size_t zone = racks_[rack].zone;
    if (zone == rack) {
      entry_of[zone] = by_zone.size();
      by_zone.push_back(0);
    }
    if (counts(rack)) ++by_zone[entry_of[zone]];
  }
  return by_zone;
}

std::optional<size_t> Topology::index_of(std::string_view rack) const {
  const auto found = std::ranges::lower_bound(racks_, rack, std::less<>(), &Rack::name);
  if (found == racks_.end() || found->name != rack) return std::nullopt;
  return found - racks_.begin();
}

wire::ClusterSettings settings_for_extents(const Topology& topology, const Membership& membership) {
  const wire::ClusterSettings& settings = membership.settings();
  int racks_left = 0;
  for (const Rack& rack : topology.racks()) {
    const auto is_drained = [&](const Rack::Node& node) { return membership.is_drained(node.id); };
    if (!std::ranges::all_of(rack.nodes, is_drained)) ++racks_left;
    if (racks_left == fewest_racks(settings)) return settings;
  }
  return settings_for_extents(settings, racks_left, membership.racks_ever());
}

std::shared_ptr<const Topology> TopologyCache::get() {
  if (!topology_ || version_ != member_list_.members_version()) {
    std::vector<const wire::Member*> members;
    for (const auto& [name, peer] : member_list_.by_name()) {
      if (!peer.replaced) members.push_back(&peer.member());
    }
    topology_ = std::make_shared<Topology>(members);
    version_ = member_list_.members_version();
  }
  return topology_;
}

}  // namespace shardkeep
