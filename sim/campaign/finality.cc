#include "sim/campaign/finality.h"

#include <fmt/format.h>

#include "core/flow/slots.h"
#include "core/membership/member_list.h"
#include "sim/cluster/stored.h"
#include "wire/extent.h"

namespace shardkeep::sim {

bool is_given_up(Cluster& cluster, const Node& node) {
  const std::optional<wire::Member> member = cluster.member(node.name());
  return member && (member->node() != raw(node.id()) ||
                    (member->departed() && !keeps_its_fragments(*member, cluster.epoch())));
}

std::string find_way_back(Cluster& cluster, const Log& log, uint32_t index, Duration since) {
  const Version* version = log.certain_version(index);
  const wire::Extent* extent = version ? find_extent(log.manifest(), version->extent) : nullptr;
  if (!extent || was_rolled_back(cluster, since)) return "";
  SlotMask slots;
  std::string holders;
  for (Node& node : cluster.nodes()) {
    if (is_given_up(cluster, node)) continue;
    for (const Stored::Fragment& fragment : stored_by(node).fragments) {
      if (!fragment.intact || fragment.extent != version->extent ||
          fragment.id != version->record())
        continue;
      slots.set(fragment.slot);
      holders += fmt::format(" {}", node.name());
    }
  }
  if (slots.count() < extent->code().k()) return "";
  return fmt::format("block {} is called lost, and has enough fragments on{}", index, holders);
}

bool was_rolled_back(Cluster& cluster, Duration since) {
  return std::ranges::any_of(cluster.nodes(),
                             [&](const Node& node) { return node.rolled_back_at() >= since; });
}

}  // namespace shardkeep::sim
