#include "sim/campaign/finality.h"

#include <fmt/format.h>

#include "coding/checksum.h"
#include "core/flow/slots.h"
#include "core/membership/member_list.h"
#include "core/store/format.h"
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
    if (is_given_up(cluster, node) || !check_label(node.memory())) continue;
    scan_entries(node.memory(), [&](auto, const wire::StoredEntry& entry) {
      const wire::StoredFragment& stored = entry.fragment();
      if (entry.extent() != extent->id() || !entry.has_fragment() ||
          id_of(stored.record()) != version->record()) {
        return;
      }
      const ByteView bytes = node.memory().subspan(stored.offset(), stored.size());
      if (stored.checksum() !=
          fragment_checksum(version->extent, entry.slot(), version->record(), bytes)) {
        return;
      }
      slots.set(entry.slot());
      holders += fmt::format(" {}", node.name());
    });
  }
  if (slots.count() < extent->code().k()) return "";
  return fmt::format("block {} is called lost, and has enough fragments on{}", index, holders);
}

bool was_rolled_back(Cluster& cluster, Duration since) {
  return std::ranges::any_of(cluster.nodes(),
                             [&](const Node& node) { return node.rolled_back_at() >= since; });
}

}  // namespace shardkeep::sim
