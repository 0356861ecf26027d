#include "sim/fleet/audit.h"

#include "stripe/scatter.h"
#include "wire/cluster.pb.h"

namespace shardkeep::fleet {
namespace {

bool is_bulk(const Log& log, uint32_t index) {
  return log.table().class_of(index) == wire::RecordHeader::BULK;
}

int fragments_wanted(const wire::Code& code, bool bulk) {
  return (bulk ? bulk_spread(code) : critical_spread(code)).target;
}

std::vector<const Records*> records_of(const Cluster& cluster, const wire::Extent& extent) {
  std::vector<const Records*> found;
  for (uint32_t slot = 0; slot < static_cast<uint32_t>(extent.slots_size()); ++slot) {
    const Node& node = cluster.node_of(extent.slots(static_cast<int>(slot)).holder());
    const auto holding = node.memory().holdings.find({ExtentId{extent.id()}, slot});
    if (node.is_failed || holding == node.memory().holdings.end()) continue;
    found.push_back(&holding->second.records);
  }
  return found;
}

}  // namespace

std::map<std::string, std::string> stored_manifests(const Cluster& cluster) {
  constexpr std::string_view kFolder = "/sessions/";
  const sim::KeySpace& keys = cluster.etcd->keys();
  std::map<std::string, std::string> manifests;
  for (const KvEntry& entry : keys.range({"\x01", "\x7f"}, keys.revision()).entries) {
    wire::Stored stored;
    const size_t folder = entry.key.find(kFolder);
    if (folder == std::string::npos || !stored.ParseFromString(entry.value)) continue;
    manifests[entry.key.substr(folder + kFolder.size())] = stored.value();
  }
  return manifests;
}

Finding audit(const Cluster& cluster, const Log& log, const wire::Manifest& manifest) {
  std::map<ExtentId, std::vector<const Records*>> holdings;
  for (const wire::Extent& extent : manifest.extents()) {
    holdings[ExtentId{extent.id()}] = records_of(cluster, extent);
  }
  Finding finding;
  for (uint32_t index = 0; index < log.table().size(); ++index) {
    const Version* version = log.table().version(index);
    const wire::Extent* extent = version ? find_extent(manifest, version->extent) : nullptr;
    const auto is_intact = [&](const Records* records) {
      const auto record = records->find(version->record());
      return record && record->state == HeldRecord::State::kHeld;
    };
    const auto intact = extent ? std::ranges::count_if(holdings[version->extent], is_intact) : 0;
    if (extent && intact >= extent->code().k()) {
      finding.degraded += intact < fragments_wanted(extent->code(), is_bulk(log, index));
      continue;
    }
    ++(version && is_bulk(log, index) ? finding.lost_bulk : finding.lost_critical);
    if (!is_beyond_tolerance(cluster, log, index)) finding.lost_within_tolerance.insert(index);
  }
  return finding;
}

bool is_beyond_tolerance(const Cluster& cluster, const Log& log, uint32_t index) {
  const Version* version = log.table().version(index);
  const wire::Extent* extent = version ? find_extent(log.manifest(), version->extent) : nullptr;
  if (!extent) return false;
  const wire::Code& code = extent->code();
  const bool bulk = is_bulk(log, index);
  uint32_t failed = 0;
  for (int slot = 0; slot < extent->slots_size(); ++slot) {
    const bool held = slot < fragments_wanted(code, bulk) || version->held[slot];
    failed += held && cluster.node_of(extent->slots(slot).holder()).has_failed;
  }
  return failed > (bulk ? code.bulk_parity() : code.tolerance());
}

}  // namespace shardkeep::fleet
