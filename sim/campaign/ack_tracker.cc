#include "sim/campaign/ack_tracker.h"

#include "coding/checksum.h"
#include "sim/world/match.h"
#include "wire/extent.h"

namespace shardkeep::sim {

AckTracker::AckTracker(Cluster& cluster) {
  cluster.network().tap([this](const Packet& packet) { observe(packet); });
  cluster.tap_sessions([this](const wire::Manifest& manifest) {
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

std::optional<uint64_t> AckTracker::checksum_of(ExtentId extent, RecordId record) const {
  const auto found = checksums_.find({extent, record});
  return found == checksums_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<std::pair<ExtentId, RecordId>> AckTracker::records_with(uint64_t checksum) const {
  std::vector<std::pair<ExtentId, RecordId>> records;
  if (const auto found = by_checksum_.find(checksum); found != by_checksum_.end()) {
    for (const auto& [record, spread] : found->second) records.push_back(record);
  }
  return records;
}

void AckTracker::observe(const Packet& packet) {
  for_each_answered_put(packet, [&](const wire::SlotRef& slot, const wire::RecordHeader& header,
                                    const wire::Reply& reply) {
    checksums_[{ExtentId{slot.extent()}, id_of(header)}] = header.block().checksum();
    if (reply.status() != wire::Reply::OK || reply.partial()) return;
    Spread& spread =
        by_checksum_[header.block().checksum()][{ExtentId{slot.extent()}, id_of(header)}];
    spread.slots.insert(slot.slot());
    spread.racks.insert(packet.from_rack);
  });
}

}  // namespace shardkeep::sim
