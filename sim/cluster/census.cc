#include "sim/cluster/census.h"

#include <set>

#include "coding/checksum.h"
#include "store/format.h"

namespace shardkeep::sim {

Census::Census(Cluster& cluster) {
  for (Node& node : cluster.nodes()) {
    if (!node.is_up()) continue;
    scan_entries(node.memory(), [&](auto, const wire::StoredEntry& entry) {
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
}

int Census::racks_with(const wire::Extent& extent, RecordId record) const {
  std::set<std::string> racks;
  for (const Fragment& fragment : fragments_) {
    if (fragment.intact && raw(fragment.extent) == extent.id() && fragment.record == record &&
        extent.slots(static_cast<int>(fragment.slot)).holder().node() == raw(fragment.node->id())) {
      racks.insert(fragment.node->rack());
    }
  }
  return static_cast<int>(racks.size());
}

}  // namespace shardkeep::sim
