#include "sim/campaign/redundancy.h"

#include <map>
#include <set>

#include "core/store/format.h"
#include "core/store/storage.h"
#include "sim/cluster/arena_snapshot.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

struct Spread {
  uint32_t index = 0;
  const wire::Extent* extent = nullptr;
  int racks = 0;

  bool is_lost() const { return racks < static_cast<int>(extent->code().k()); }
};

std::string find_missing_voter(Cluster& cluster, const wire::Extent& open) {
  for (const wire::Slot& slot : open.slots()) {
    Node* node = cluster.find_node(NodeId{slot.holder().node()});
    if (node == nullptr || !node->is_up() ||
        node->server().report().member().incarnation() != slot.holder().incarnation()) {
      return fmt::format("the open extent {} still lacks the vote of {}", open.id(),
                         slot.holder().node());
    }
  }
  return "";
}

std::string find_unfinished_move(const wire::Manifest& manifest) {
  for (const wire::Extent& extent : manifest.extents()) {
    const auto is_settled = [](const wire::Slot& slot) {
      return !slot.has_incoming() && slot.parked().empty();
    };
    if (std::ranges::all_of(extent.slots(), is_settled)) continue;
    return fmt::format("a slot of extent {} is still being moved", extent.id());
  }
  return "";
}

int racks_wanted_by(const wire::Extent& extent) {
  return extent.slots_size() - static_cast<int>(guests_of(extent).count());
}

// An extent may lack one slot, but only while the cluster has too few racks for it.
std::string find_needless_vacancy(Cluster& cluster, const wire::Manifest& manifest) {
  std::set<std::string> racks;
  for (const Node& node : cluster.nodes()) {
    if (node.is_up()) racks.insert(node.rack());
  }
  for (const wire::Extent& extent : manifest.extents()) {
    const int may_lack = std::ssize(racks) < racks_wanted_by(extent) ? 1 : 0;
    if (std::ranges::count_if(extent.slots(), is_vacant) <= may_lack) continue;
    return fmt::format("a slot of extent {} is vacant", extent.id());
  }
  return "";
}

int fragments_wanted(const wire::Extent& extent, bool critical) {
  const wire::Code& code = extent.code();
  return std::min<int>(code.k() + (critical ? code.critical_parity() : code.bulk_parity()),
                       racks_wanted_by(extent) - std::ranges::count_if(extent.slots(), is_vacant));
}

}  // namespace

std::string find_shortfall(Cluster& cluster, const wire::Manifest& manifest, const Log& log) {
  // The session may go on in one at any moment, and would then lack the votes that it has lost.
  for (const wire::Extent& successor : manifest.successors()) {
    if (!find_missing_voter(cluster, successor).empty()) return "a reserved extent lacks a vote";
  }
  if (std::string missing = find_missing_voter(cluster, open_extent(manifest)); !missing.empty()) {
    return missing;
  }
  if (std::string vacancy = find_needless_vacancy(cluster, manifest); !vacancy.empty())
    return vacancy;
  const ArenaSnapshot snapshot(cluster);
  std::vector<Spread> spreads;
  for (uint32_t index = 0; index < log.table().size(); ++index) {
    const Version* version = log.certain_version(index);
    if (version == nullptr) continue;
    const wire::Extent* extent = find_extent(manifest, version->extent);
    if (extent == nullptr) return fmt::format("block {} is in an extent that was dropped", index);
    spreads.push_back({index, extent, snapshot.racks_with(*extent, version->record())});
  }
  const bool has_lost_blocks = log.last_gap() || std::ranges::any_of(spreads, &Spread::is_lost);
  for (const Spread& spread : spreads) {
    const bool critical = log.table().info(spread.index).critical;
    const int wanted = fragments_wanted(*spread.extent, critical);
    if (spread.is_lost() || spread.racks >= wanted) continue;
    return fmt::format("block {} of {}, in extent {}, is in {} racks and not in {}", spread.index,
                       manifest.name(), spread.extent->id(), spread.racks, wanted);
  }
  // A silent holder stays in the manifest while it could bring a lost block back.
  return has_lost_blocks ? "" : find_unfinished_move(manifest);
}

std::string find_unnoticed_damage(Cluster& cluster) {
  std::map<const Node*, uint64_t> intact;
  const ArenaSnapshot snapshot(cluster);
  for (const ArenaSnapshot::Fragment& fragment : snapshot.fragments()) {
    intact[fragment.node] += fragment.intact ? 1 : 0;
  }
  for (Node& node : cluster.nodes()) {
    if (!node.is_up()) continue;
    // The scan passes over corrupt entries.
    scan_entries(node.memory(), [&](auto, const wire::StoredEntry& entry) {
      intact[&node] += entry.has_header() ? 1 : 0;
    });
    const wire::MemoryUse believed = node.server().store().memory_use();
    if (believed.fragments() + believed.headers() <= intact[&node]) continue;
    return node.name() + " has not noticed a corrupt fragment or header";
  }
  return "";
}

void note_lost_headers(Cluster& cluster, const Log& log, FaultLedger& ledger) {
  for (const wire::Extent& extent : log.manifest().extents()) {
    const ExtentId id{extent.id()};
    RangeSet lost = log.unseen(id);
    for (Node& node : cluster.nodes()) {
      if (lost.empty() || !node.is_up()) continue;
      scan_entries(node.memory(), [&](auto, const wire::StoredEntry& entry) {
        if (entry.extent() != extent.id() || !entry.has_header()) return;
        const RecordId record = id_of(entry.header());
        if (log.includes(id, record)) lost = lost.without({record.number, record.number + 1});
      });
    }
    ledger.note_headers_lost(id, lost);
  }
}

std::string find_garbage(Cluster& cluster, const Log& log) {
  if (log.last_gap()) return "";  // Then nobody can know what is live.
  std::set<std::pair<ExtentId, RecordId>> live;
  for (uint32_t index = 0; index < log.table().size(); ++index) {
    const Version& version = *log.table().version(index);
    live.emplace(version.extent, version.record());
  }
  const ArenaSnapshot snapshot(cluster);
  for (const ArenaSnapshot::Fragment& fragment : snapshot.fragments()) {
    if (fragment.size == 0 || fragment.session != SessionId{log.manifest().id()}) continue;
    if (live.contains({fragment.extent, fragment.record})) continue;
    return fmt::format("{} keeps the dead record {} at ballot {} of extent {}",
                       fragment.node->name(), fragment.record.number, raw(fragment.record.ballot),
                       raw(fragment.extent));
  }
  return "";
}

bool shares_a_rack(Cluster& cluster, const wire::Manifest& manifest) {
  for (const wire::Extent& extent : manifest.extents()) {
    std::map<std::string, const wire::Slot*> taken;
    for (const wire::Slot& slot : extent.slots()) {
      if (is_guest(slot)) continue;  // No count of racks relies on its having one of its own.
      for (const wire::Holder* holder : named_in(slot)) {
        const Node* node = cluster.find_node(NodeId{holder->node()});
        if (node != nullptr && taken.try_emplace(node->rack(), &slot).first->second != &slot)
          return true;
      }
    }
  }
  return false;
}

}  // namespace shardkeep::sim
