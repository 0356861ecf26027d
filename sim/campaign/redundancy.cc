#include "sim/campaign/redundancy.h"

#include <map>

#include "sim/cluster/census.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

std::string find_missing_voter(Cluster& cluster, const wire::Extent& open) {
  for (const wire::Slot& slot : open.slots()) {
    Node* node = cluster.find_node(NodeId{slot.holder().node()});
    if (node == nullptr || !node->is_up() ||
        node->server().report().member().incarnation() != slot.holder().incarnation()) {
      return fmt::format("the open extent {} still lacks the vote of {}", open.id(),
                         slot.holder().node());
    }
  }
  return "";
}

int fragments_wanted(const wire::Code& code, bool critical) {
  return static_cast<int>(code.k() + (critical ? code.critical_parity() : code.bulk_parity()));
}

}  // namespace

std::string find_shortfall(Cluster& cluster, const wire::Manifest& manifest, const Log& log) {
  if (std::string missing = find_missing_voter(cluster, open_extent(manifest)); !missing.empty()) {
    return missing;
  }
  const Census census(cluster);
  for (uint32_t index = 0; index < log.table().size(); ++index) {
    const Version* version = log.certain_version(index);
    if (version == nullptr) continue;
    const wire::Extent* extent = find_extent(manifest, version->extent);
    if (extent == nullptr) return fmt::format("block {} is in an extent that was dropped", index);
    const int racks = census.racks_with(*extent, id_of(version->header));
    const bool is_lost = racks < static_cast<int>(extent->code().k());
    const int wanted = fragments_wanted(extent->code(), log.table().info(index).critical);
    if (is_lost || racks >= wanted) continue;
    return fmt::format("block {} of {} (record {} of extent {}) is in {} racks, not {}", index,
                       manifest.name(), version->header.number(), extent->id(), racks, wanted);
  }
  return "";
}

bool shares_a_rack(Cluster& cluster, const wire::Manifest& manifest) {
  for (const wire::Extent& extent : manifest.extents()) {
    std::map<std::string, const wire::Slot*> taken;
    for (const wire::Slot& slot : extent.slots()) {
      for (const wire::Holder* holder : {&slot.holder(), &slot.incoming()}) {
        const Node* node = cluster.find_node(NodeId{holder->node()});
        if (node != nullptr && taken.try_emplace(node->rack(), &slot).first->second != &slot)
          return true;
      }
    }
  }
  return false;
}

}  // namespace shardkeep::sim
