#include "sim/cluster/arena_snapshot.h"

#include <map>
#include <set>
#include <utility>

#include "coding/checksum.h"
#include "core/store/format.h"

namespace shardkeep::sim {

ArenaSnapshot::ArenaSnapshot(Cluster& cluster) {
  std::map<ExtentId, SessionId> sessions;
  for (Node& node : cluster.nodes()) {
    if (!node.is_up()) continue;
    scan_entries(node.memory(), [&](auto, const wire::StoredEntry& entry) {
      if (entry.has_holding())
        sessions[ExtentId{entry.extent()}] = SessionId{entry.holding().session_id()};
      if (!entry.has_fragment()) return;
      const wire::StoredFragment& stored = entry.fragment();
      const ExtentId extent{entry.extent()};
      const RecordId record{stored.record().number(), Ballot{stored.record().ballot()}};
      const ByteView bytes = node.memory().subspan(stored.offset(), stored.size());
      const bool intact = stored.checksum() ==
                          fragment_checksum(extent, static_cast<int>(entry.slot()), record, bytes);
      fragments_.push_back({extent, record, entry.slot(), &node, stored.size(), intact});
    });
  }
  for (Fragment& fragment : fragments_) fragment.session = sessions[fragment.extent];
}

int ArenaSnapshot::racks_with(const wire::Extent& extent, RecordId record) const {
  std::set<std::string> racks;
  std::set<uint32_t> slots;
  for (const Fragment& fragment : fragments_) {
    if (!fragment.intact || raw(fragment.extent) != extent.id() || fragment.record != record)
      continue;
    if (std::cmp_greater_equal(fragment.slot, extent.slots_size())) continue;  // A later guest's.
    const wire::Slot& slot = extent.slots(static_cast<int>(fragment.slot));
    if (!names(slot, fragment.node->id())) continue;
    racks.insert(fragment.node->rack());
    slots.insert(fragment.slot);
  }
  return static_cast<int>(std::min(racks.size(), slots.size()));
}

}  // namespace shardkeep::sim
