#include "core/repair/rebuild/zones.h"

#include <algorithm>

#include "core/placement/room.h"
#include "core/repair/context/questions.h"
#include "core/repair/plan/guests.h"
#include "core/repair/rebuild/manifest_changes.h"
#include "core/repair/scan/slot_zones.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

// How one extent lies in the zones. Each move that it allows takes a slot out of a zone that is
// beyond the limit, and into one that stays within it, so such moves cannot go on for ever.
class ZoneUse {
 public:
  ZoneUse(const Topology& topology, const wire::Extent& extent)
      : topology_(topology), extent_(extent), limit_(zone_limit_of(extent.code())) {
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      if (const auto zone = zone_of(slot)) ++slots_in_[*zone];
    }
  }

  // High slots go first, because they have the fewest fragments. The extra ones go last: if a zone
  // must stay crowded, then by a slot that rarely has any.
  std::optional<int> slot_to_move() const {
    const int width = extent_.slots_size();
    const int usual = width - static_cast<int>(extent_.code().extra_slots());
    for (int i = 1; i <= width; ++i) {
      const int slot = (usual - i + width) % width;
      const auto zone = zone_of(slot);
      if (zone && slots_in_.at(*zone) > limit_ && named_in(extent_.slots(slot)).size() == 1)
        return slot;
    }
    return std::nullopt;
  }

  bool could_use(const Rack& rack) const {
    const auto zone = slots_in_.find(rack.zone);
    return (zone == slots_in_.end() || zone->second < limit_) &&
           std::ranges::none_of(extent_.slots(), [&](const wire::Slot& slot) {
             return std::ranges::count(named_in(slot), rack.name, &wire::Holder::rack) > 0;
           });
  }

 private:
  std::optional<size_t> zone_of(int slot) const {
    if (is_guest(extent_.slots(slot))) return std::nullopt;
    return repair::zone_of(topology_, extent_.slots(slot));
  }

  const Topology& topology_;
  const wire::Extent& extent_;
  const uint32_t limit_;
  std::map<size_t, uint32_t> slots_in_;
};

struct Target {
  const Rack* rack = nullptr;
  NodeId node{};
};

// One node in each of some racks where it is of use. Zones get crowded while others are down, so a
// node that has lately failed will do, unless repair would move the slot away again.
std::vector<Target> draw_nodes(RepairContext& ctx, const Topology& topology, uint64_t salt,
                               const std::function<bool(const Target&)>& is_of_use) {
  const FitnessOf fitness_of = [&](const Rack&, NodeId node) {
    if (ctx.health.is_flapping(node) || ctx.health.is_handicapped(node)) return Fitness::kOut;
    return ctx.health.fitness_for_repair(node);
  };
  std::vector<Target> targets;
  const std::vector<Rack>& racks = topology.racks();
  for (size_t i = 0; i < racks.size() && std::ssize(targets) < kBalanceCandidates; ++i) {
    const Rack& rack = racks[(salt % racks.size() + i) % racks.size()];
    const std::vector<NodeId> nodes = candidates_in(rack, fitness_of, salt);
    if (!nodes.empty() && is_of_use({&rack, nodes.front()}))
      targets.push_back({&rack, nodes.front()});
  }
  return targets;
}

std::vector<Target> draw_targets(RepairContext& ctx, const Topology& topology,
                                 const wire::Manifest& manifest, uint64_t salt) {
  std::vector<ZoneUse> crowded;
  for (const wire::Extent& extent : manifest.extents()) {
    if (ZoneUse use(topology, extent); use.slot_to_move()) crowded.push_back(std::move(use));
  }
  if (crowded.empty()) return {};
  return draw_nodes(ctx, topology, salt, [&](const Target& target) {
    return std::ranges::any_of(crowded, [&](auto& use) { return use.could_use(*target.rack); });
  });
}

// For the guests of the first extent that lacks any. The others have mostly the same racks.
std::vector<Target> draw_hosts(RepairContext& ctx, const Topology& topology,
                               const wire::Manifest& manifest, uint64_t salt) {
  for (const wire::Extent& extent : manifest.extents()) {
    if (!lacks_guests(ctx, extent)) continue;
    std::vector<Target> hosts = draw_nodes(ctx, topology, salt, [&](const Target& target) {
      wire::Extent trial = extent;
      return invite_guest(ctx, trial, ctx.membership.find(target.node)->member());
    });
    if (!hosts.empty()) return hosts;
  }
  return {};
}

// New writes must not go on into a crowded extent. A narrower one may fit on the very same racks.
bool must_leave_open_extent(RepairContext& ctx, const wire::Manifest& manifest) {
  return SlotZones(*ctx.health.topology(), open_extent(manifest)).is_crowded() &&
         ctx.health.has_racks_for_an_extent(/*may_crowd_a_zone=*/false);
}

class SpreadOverZones : public Operation {
 public:
  SpreadOverZones(RepairContext& ctx, wire::SessionView view, const Loads& loads,
                  std::function<void()> done)
      : ctx_(ctx),
        topology_(ctx.health.topology()),
        view_(std::move(view)),
        loads_(loads),
        done_(std::move(done)) {
    const uint64_t salt = ctx.runtime.random.next();
    targets_ = draw_targets(ctx, *topology_, view_.manifest(), salt);
    hosts_ = draw_hosts(ctx, *topology_, view_.manifest(), salt);
    uint64_t most_bytes = 0;
    for (const auto& [node, load] : loads) most_bytes = std::max(most_bytes, load.crowded_bytes);
    std::set<NodeId> nodes;
    for (const Target& target : targets_) nodes.insert(target.node);
    for (const Target& host : hosts_) nodes.insert(host.node);
    step_ = ask_free_memory(ctx, nodes, [this, most_bytes](const FreeMemoryByNode& free_memory) {
      on_free_memory(free_memory, most_bytes);
    });
  }

 private:
  // A target must have room for new data afterwards, so that its reserve is left for repair.
  bool has_room_for(uint64_t bytes, NodeId node) const {
    const KnownMember* known = ctx_.membership.find(node);
    const auto free = free_memory_.find(node);
    return known && free != free_memory_.end() && free->second.bytes >= bytes &&
           has_room(free->second.bytes - bytes, known->member().capacity_bytes());
  }

  void on_free_memory(const FreeMemoryByNode& free_memory, uint64_t most_bytes) {
    free_memory_ = free_memory;
    std::erase_if(hosts_, [&](const Target& host) { return !has_room_for(most_bytes, host.node); });
    const ZoneUse open(*topology_, open_extent(view_.manifest()));
    const bool could_move =
        open.slot_to_move() && std::ranges::any_of(targets_, [&](auto& target) {
          return open.could_use(*target.rack) && has_room_for(most_bytes, target.node);
        });
    if (!could_move && !must_leave_open_extent(ctx_, view_.manifest())) return begin_moves();
    step_ = roll(ctx_, view_, {}, {}, [this](const Status& status) {
      const ManifestRead* read = ctx_.cache.find(view_.manifest().name());
      if (status && read && read->manifest && read->manifest->id() == view_.manifest().id())
        view_ = view_of(ctx_, *read);
      begin_moves();
    });
  }

  // The first that will do, so that all extents move to the same few racks.
  // It needs room for all that the source has in crowded extents, which is set aside once. Even a
  // spare slot is of no use on a node that has no room for one fragment.
  const KnownMember* take_target(const ZoneUse& use, NodeId source) {
    uint64_t bytes = 0;
    for (const auto& [node, load] : loads_) {
      bytes = std::max(bytes, load.crowded_bytes / (node == source ? 1 : load.records));
    }
    for (const Target& target : targets_) {
      if (!use.could_use(*target.rack)) continue;
      if (!set_aside_.contains({source, target.node})) {
        if (!has_room_for(bytes, target.node)) continue;
        set_aside_.emplace(source, target.node);
        free_memory_.at(target.node).bytes -= bytes;
      }
      return ctx_.membership.find(target.node);
    }
    return nullptr;
  }

  void begin_moves() {
    wire::Manifest after = view_.manifest();
    bool has_moves = false;
    for (wire::Extent& extent : *after.mutable_extents()) {
      while (extent.mark().closed() && begin_a_move(extent)) has_moves = true;
      while (invite_guests(extent)) has_moves = true;
    }
    if (!has_moves) return finish(done_);
    ctx_.runtime.counters.add("repair.spreadings");
    step_ = swap_slots(ctx_, view_.manifest(), after, {}, [this](const Status&) { finish(done_); });
  }

  bool begin_a_move(wire::Extent& extent) {
    const ZoneUse use(*topology_, extent);
    const std::optional<int> slot = use.slot_to_move();
    const KnownMember* target =
        slot ? take_target(use, NodeId{extent.slots(*slot).holder().node()}) : nullptr;
    if (!target) return false;
    name_incoming(*extent.mutable_slots(*slot), target->member(), ctx_.runtime.random);
    extent.mutable_slots(*slot)->set_balances(true);
    return true;
  }

  // At most one for each host, so that they share the load.
  bool invite_guests(wire::Extent& extent) {
    bool has_invited = false;
    for (const Target& host : hosts_) {
      const KnownMember* known = ctx_.membership.find(host.node);
      has_invited |= known && invite_guest(ctx_, extent, known->member());
    }
    return has_invited;
  }

  RepairContext& ctx_;
  const std::shared_ptr<const Topology> topology_;
  wire::SessionView view_;
  const Loads loads_;
  FreeMemoryByNode free_memory_;
  std::set<std::pair<NodeId, NodeId>> set_aside_;  // For a source, on a target.
  std::vector<Target> targets_;
  std::vector<Target> hosts_;
  std::function<void()> done_;
  Pending step_;
};

}  // namespace

bool could_spread(RepairContext& ctx, const wire::Manifest& manifest) {
  return !draw_targets(ctx, *ctx.health.topology(), manifest, 0).empty() ||
         must_leave_open_extent(ctx, manifest) || could_invite_guests(ctx, manifest);
}

bool could_invite_guests(RepairContext& ctx, const wire::Manifest& manifest) {
  return !draw_hosts(ctx, *ctx.health.topology(), manifest, 0).empty();
}

Pending spread_over_zones(RepairContext& ctx, wire::SessionView view, const Loads& loads,
                          std::function<void()> done) {
  return std::make_unique<SpreadOverZones>(ctx, std::move(view), loads, std::move(done));
}

}  // namespace shardkeep::repair
