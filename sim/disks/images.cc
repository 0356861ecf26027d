#include "sim/disks/images.h"

#include "coding/checksum.h"
#include "core/disk/index.h"
#include "core/paxos/mark.h"
#include "wire/disk.pb.h"

namespace shardkeep::sim::disks {
namespace {

using Test = std::function<bool(const DiskImage&, HoldingKey, const std::string& holding)>;

int count_slots(Cluster& cluster, ExtentId extent, const Test& passes) {
  SlotMask slots;
  for (Node& node : cluster.nodes()) {
    const DiskImage& image = node.drive().image();
    const auto end = image.index.lower_bound(disk::holding_key({extent, kMaxSlots}));
    for (auto at = image.index.lower_bound(disk::holding_key({extent, 0})); at != end; ++at) {
      const HoldingKey key = disk::holding_in(at->first);
      if (passes(image, key, at->second)) slots.set(key.slot);
    }
  }
  return static_cast<int>(slots.count());
}

bool is_intact(const DiskImage& image, const disk::FragmentName& name) {
  const auto entry = image.index.find(disk::record_key(name));
  if (entry == image.index.end()) return false;
  const disk::Record record = disk::Record::parse(entry->second);
  std::string text = record.is_in_index ? image.index.at(disk::bytes_key(name)) : "";
  for (const auto [start, end] : record.ranges) {
    text.resize(text.size() + end - start);
    image.read(start, std::as_writable_bytes(std::span(text)).last(end - start));
  }
  text.resize(record.size);
  return record.has_fragment &&
         record.checksum == fragment_checksum(name.holding.extent,
                                              static_cast<int>(name.holding.slot), name.record,
                                              std::as_bytes(std::span(text)));
}

}  // namespace

int slots_with_fragment(Cluster& cluster, const Version& version) {
  return count_slots(cluster, version.extent, [&](auto& image, HoldingKey key, auto& /*holding*/) {
    return is_intact(image, {key, version.record()});
  });
}

int slots_with_mark(Cluster& cluster, ExtentId extent, const wire::Mark& mark) {
  return count_slots(cluster, extent, [&](auto& /*image*/, HoldingKey, const std::string& value) {
    wire::DiskHolding holding;
    return holding.ParseFromString(value) && !precedes(holding.state().vote().mark(), mark);
  });
}

}  // namespace shardkeep::sim::disks
