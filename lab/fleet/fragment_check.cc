#include "lab/fleet/fragment_check.h"

#include "core/paxos/roll.h"
#include "core/session/records/inheritance.h"
#include "core/stripe/scatter.h"
#include "wire/cluster.pb.h"
#include "wire/extent.h"
#include "wire/packed.h"

namespace shardkeep::fleet {
namespace {

bool is_bulk(const Log& log, uint32_t index) { return !log.table().is_critical(index); }

int fragments_wanted(const wire::Code& code, bool bulk) {
  return (bulk ? bulk_spread(code) : critical_spread(code)).target;
}

using SlotRecords = std::vector<std::pair<uint32_t, const Records*>>;

// Incoming and parked holders count, as readers ask them too.
SlotRecords records_of(const Cluster& cluster, const wire::Extent& extent) {
  SlotRecords found;
  for (uint32_t slot = 0; const wire::Slot& named : extent.slots()) {
    for (const wire::Holder* holder : named_in(named)) {
      const Node& node = cluster.node_of(*holder);
      const auto holding = node.memory().holdings.find({ExtentId{extent.id()}, slot});
      if (node.is_failed || holding == node.memory().holdings.end()) continue;
      found.emplace_back(slot, &holding->second.records);
    }
    ++slot;
  }
  return found;
}

int intact_fragments(const SlotRecords& holdings, RecordId id) {
  SlotMask slots;
  for (const auto& [slot, records] : holdings) {
    const auto record = records->find(id);
    if (record && record->state == FakeRecord::State::kHeld) slots.set(slot);
  }
  return static_cast<int>(slots.count());
}

}  // namespace

std::optional<wire::Manifest> stored_manifest(const Cluster& cluster, const std::string& name) {
  static const std::string folder = key_prefix(NodeIdentity().cluster, Cluster::kId) + "sessions/";
  const sim::KeySpace& keys = cluster.etcd->keys();
  const KvPage page = keys.range({.key = folder + name}, keys.revision());
  wire::Stored stored;
  wire::Manifest manifest;
  if (page.entries.empty() || !stored.ParseFromString(page.entries[0].value) ||
      !manifest.ParseFromString(stored.value())) {
    return std::nullopt;
  }
  unpack(manifest);
  return manifest;
}

Finding check_fragments(const Cluster& cluster, const PreloadedSession& session,
                        const wire::Manifest& manifest) {
  Finding finding;
  std::span first_holders(session.first_holders);
  for (uint64_t position = 0; const PreloadedExtent& written : session.extents) {
    const auto extent = std::ranges::find(manifest.extents(), position++, &wire::Extent::position);
    const SlotRecords holdings =
        extent == manifest.extents().end() ? SlotRecords() : records_of(cluster, *extent);
    for (uint32_t number = 0; number < written.blocks.size(); ++number) {
      const bool bulk = written.blocks[number].tier == wire::RecordHeader::BULK;
      const uint32_t wanted = bulk ? written.bulk_slots : written.critical_slots;
      const auto intact = static_cast<uint32_t>(intact_fragments(holdings, {number}));
      finding.degraded += written.k <= intact && intact < wanted;
      if (intact >= written.k) continue;
      ++(bulk ? finding.lost_bulk : finding.lost_critical);
      const wire::Code& code = open_extent(manifest).code();
      if (std::ranges::count_if(first_holders.first(wanted), &Node::has_failed) <=
          (bulk ? code.bulk_parity() : code.tolerance())) {
        finding.lost_within_tolerance.insert(written.first_index + number);
      }
    }
    first_holders = first_holders.subspan(written.critical_slots);
  }
  return finding;
}

Finding check_fragments(const Cluster& cluster, const Log& log, wire::Manifest manifest) {
  // An owner writes to a successor before etcd has the seal (R6). Others find it there too, but
  // only if etcd's manifest reserves it and still has the extent that was closed.
  if (log.view().has_unsealed()) seal_reserved(manifest, log.view().unsealed());
  std::map<ExtentId, SlotRecords> holdings;
  for (const wire::Extent& extent : manifest.extents()) {
    holdings[ExtentId{extent.id()}] = records_of(cluster, extent);
  }
  Finding finding;
  for (uint32_t index = 0; index < log.table().size(); ++index) {
    const Version* version = log.table().version(index);
    if (version && is_inherited(version->place.position)) continue;  // Its parent is checked.
    const wire::Extent* extent = version ? find_extent(manifest, version->extent) : nullptr;
    const int intact = extent ? intact_fragments(holdings[version->extent], version->record()) : 0;
    if (extent && intact >= static_cast<int>(extent->code().k())) {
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
  // Those that are expected to have a fragment, and those that did. They differ if a write was
  // hedged to a spare slot, which a later owner does not know.
  uint32_t expected = 0;
  uint32_t actual = 0;
  for (int slot = 0; slot < extent->slots_size(); ++slot) {
    const bool holds = slot < fragments_wanted(code, bulk) || log.known_holders(*version)[slot];
    const wire::Slot& named = extent->slots(slot);
    const wire::Holder& first = named.reversed() ? named.incoming() : named.holder();
    const Node& node = cluster.node_of(first);
    expected += holds && node.has_failed();
    actual +=
        node.has_failed_with({version->extent, static_cast<uint32_t>(slot)}, version->record());
  }
  return std::max(expected, actual) > (bulk ? code.bulk_parity() : code.tolerance());
}

}  // namespace shardkeep::fleet
