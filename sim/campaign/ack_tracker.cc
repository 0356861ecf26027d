#include "sim/campaign/ack_tracker.h"

#include "coding/checksum.h"
#include "sim/world/match.h"
#include "wire/extent.h"

namespace shardkeep::sim {

AckTracker::AckTracker(Cluster& cluster) {
  cluster.network().tap([this](const Packet& packet) { observe(packet); });
  cluster.tap_manifests([this](const wire::Manifest& manifest) {
    const auto note = [this](const wire::Extent& extent) {
      k_[ExtentId{extent.id()}] = static_cast<int>(extent.code().k());
    };
    note(open_extent(manifest));
    std::ranges::for_each(manifest.successors(), note);
  });
}

int AckTracker::margin_of(ByteView block) const {
  int margin = -1;
  const auto found = by_checksum_.find(checksum(block));
  if (found == by_checksum_.end()) return margin;
  for (const auto& [record, spread] : found->second) {
    const auto k = k_.find(record.first);
    if (k == k_.end()) continue;
    const auto fragments = static_cast<int>(std::min(spread.slots.size(), spread.racks.size()));
    margin = std::max(margin, fragments - k->second);
  }
  return margin;
}

void AckTracker::observe(const Packet& packet) {
  for_each_answered_put(packet, [&](const wire::SlotRef& slot, const wire::RecordHeader& header,
                                    const wire::Reply& reply) {
    if (reply.status() != wire::Reply::OK || reply.partial()) return;
    Spread& spread =
        by_checksum_[header.block().checksum()][{ExtentId{slot.extent()}, id_of(header)}];
    spread.slots.insert(slot.slot());
    spread.racks.insert(packet.from_rack);
  });
}

}  // namespace shardkeep::sim
