#include "sim/campaign/redundancy.h"

#include <map>
#include <set>

#include "core/store/storage.h"
#include "sim/cluster/arena_snapshot.h"
#include "sim/cluster/stored.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

struct Spread {
  uint32_t index = 0;
  const wire::Extent* extent = nullptr;
  int racks = 0;

  bool is_lost() const { return racks < static_cast<int>(extent->code().k()); }
};

bool has_its_vote(Cluster& cluster, const wire::Slot& slot) {
  Node* node = cluster.find_node(NodeId{slot.holder().node()});
  return node != nullptr && node->is_up() &&
         node->server().report().member().incarnation() == slot.holder().incarnation();
}

bool has_lost_its_end(Cluster& cluster, const wire::Manifest& manifest) {
  const wire::Extent& open = open_extent(manifest);
  const auto votes = [&](const wire::Slot& slot) { return has_its_vote(cluster, slot); };
  return std::ranges::count_if(open.slots(), votes) < majority_of(open);
}

std::string find_missing_voter(Cluster& cluster, const wire::Extent& open) {
  for (const wire::Slot& slot : open.slots()) {
    if (!has_its_vote(cluster, slot)) {
      return fmt::format("the open extent {} still lacks the vote of {}", open.id(),
                         slot.holder().node());
    }
  }
  return "";
}

std::string find_unfinished_move(const wire::Manifest& manifest, const std::set<ExtentId>& spared) {
  for (const wire::Extent& extent : manifest.extents()) {
    if (spared.contains(ExtentId{extent.id()})) continue;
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

std::set<ExtentId> extents_that_have_lost(Cluster& cluster, const wire::Manifest& manifest,
                                          const AckTracker& acks,
                                          const std::set<uint64_t>& blocks) {
  std::set<ExtentId> extents;
  if (blocks.empty()) return extents;
  const ArenaSnapshot snapshot(cluster);
  for (const uint64_t checksum : blocks) {
    for (const auto& [id, record] : acks.records_with(checksum)) {
      const wire::Extent* extent = find_extent(manifest, id);
      if (extent && Spread{0, extent, snapshot.racks_with(*extent, record)}.is_lost())
        extents.insert(id);
    }
  }
  return extents;
}

std::string find_shortfall(Cluster& cluster, const wire::Manifest& manifest, const Log& log,
                           const std::set<ExtentId>& with_other_losses) {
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
    if (extent == nullptr && !manifest.bases().empty()) continue;  // Inherited, if all is well.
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
  return has_lost_blocks ? "" : find_unfinished_move(manifest, with_other_losses);
}

std::string find_shared_shortfall(Cluster& cluster, const Log& log, bool may_be_lost) {
  const std::vector<wire::Manifest> manifests = cluster.sessions();
  const ArenaSnapshot snapshot(cluster);
  std::set<const wire::Manifest*> writers;
  for (uint32_t index = 0; index < log.table().size(); ++index) {
    const Version* version = log.certain_version(index);
    if (version == nullptr) continue;
    const auto has_it = [&](const wire::Manifest& one) {
      return find_extent(one, version->extent);
    };
    const auto writer = std::ranges::find_if(manifests, has_it);
    if (writer == manifests.end())
      return fmt::format("block {} is in an extent that was dropped", index);
    const Spread spread{index, has_it(*writer),
                        snapshot.racks_with(*has_it(*writer), version->record())};
    if (!writer->has_forkable() || spread.is_lost()) continue;
    // Only a recovery gives a session its votes back, but its shared blocks do not wait for that
    // (F6).
    const bool may_lack_votes =
        (may_be_lost || cluster.shape().disk_bytes == 0) && has_lost_its_end(cluster, *writer);
    if (!may_lack_votes) writers.insert(&*writer);
    const int wanted = fragments_wanted(*spread.extent, true);
    if (spread.racks >= wanted) continue;
    return fmt::format("block {}, in extent {} of {}, is in {} racks and not in {}", index,
                       spread.extent->id(), writer->name(), spread.racks, wanted);
  }
  for (const wire::Manifest* writer : writers) {
    std::string lack = find_missing_voter(cluster, open_extent(*writer));
    if (lack.empty()) lack = find_needless_vacancy(cluster, *writer);
    if (!lack.empty()) return writer->name() + ": " + lack;
  }
  return "";
}

bool has_a_stale_slot(Cluster& cluster) {
  std::set<std::pair<ExtentId, NodeId>> named;
  for (const wire::Manifest& manifest : cluster.sessions()) {
    for (const wire::Extent& extent : manifest.extents()) {
      for (const wire::Slot& slot : extent.slots()) {
        for (const wire::Holder* holder : named_in(slot))
          named.emplace(ExtentId{extent.id()}, NodeId{holder->node()});
      }
    }
  }
  return std::ranges::any_of(ArenaSnapshot(cluster).fragments(), [&](const auto& fragment) {
    return !named.contains({fragment.extent, fragment.node->id()});
  });
}

std::string find_shared_garbage(Cluster& cluster, const AckTracker& acks,
                                const std::set<uint64_t>& needed) {
  std::set<SessionId> plain;
  for (const wire::Manifest& manifest : cluster.sessions()) {
    if (!manifest.has_forkable()) plain.insert(SessionId{manifest.id()});
  }
  const ArenaSnapshot snapshot(cluster);
  for (const ArenaSnapshot::Fragment& fragment : snapshot.fragments()) {
    if (fragment.size == 0 || plain.contains(fragment.session)) continue;
    if (needed.contains(acks.checksum_of(fragment.extent, fragment.record).value_or(0))) continue;
    return fmt::format("{} keeps record {} of extent {}, which no session or snapshot needs",
                       fragment.node->name(), fragment.record.number, raw(fragment.extent));
  }
  return "";
}

bool is_listed(Cluster& cluster, const Snapshot& snapshot) {
  const std::optional<wire::Manifest> manifest = cluster.session(snapshot.session);
  const auto is_it = [&](const wire::Snapshot& one) {
    return one.label() == snapshot.label && !one.dropped();
  };
  return manifest && std::ranges::any_of(manifest->forkable().snapshots(), is_it);
}

std::string find_unnoticed_damage(Cluster& cluster) {
  for (Node& node : cluster.nodes()) {
    if (!node.is_up()) continue;
    const Stored stored = stored_by(node);
    const size_t intact = stored.headers.size() +
                          std::ranges::count(stored.fragments, true, &Stored::Fragment::intact);
    const wire::MemoryUse believed = node.server().store().memory_use();
    if (believed.fragments() + believed.headers() <= intact) continue;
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
      for (const Stored::Record& header : stored_by(node).headers) {
        if (header.extent != id || !log.includes(id, header.id)) continue;
        lost = lost.without({header.id.number, header.id.number + 1});
      }
    }
    ledger.note_headers_lost(id, lost);
  }
}

std::string find_garbage(Cluster& cluster, const Log& log) {
  if (log.manifest().has_forkable()) return "";  // Its snapshots need more.
  if (log.last_gap()) return "";                 // Then nobody can know what is live.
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
