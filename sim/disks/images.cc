#include "sim/disks/images.h"

#include "core/disk/index.h"
#include "core/paxos/mark.h"
#include "sim/cluster/stored.h"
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

}  // namespace

int slots_with_fragment(Cluster& cluster, const Version& version) {
  return count_slots(cluster, version.extent, [&](auto& image, HoldingKey key, auto& /*holding*/) {
    const auto fragment = fragment_on(image, key, version.record());
    return fragment && fragment->intact;
  });
}

int slots_with_mark(Cluster& cluster, ExtentId extent, const wire::Mark& mark) {
  return count_slots(cluster, extent, [&](auto& /*image*/, HoldingKey, const std::string& value) {
    wire::DiskHolding holding;
    return holding.ParseFromString(value) && !precedes(holding.state().vote().mark(), mark);
  });
}

}  // namespace shardkeep::sim::disks
