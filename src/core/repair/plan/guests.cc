#include "core/repair/plan/guests.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "core/repair/scan/slot_zones.h"

namespace shardkeep::repair {
namespace {

// A node that has just been found full may lack its fragments, so it is not counted on either.
size_t lasting_shortfall(RepairContext& ctx, const wire::Extent& extent) {
  const SlotZones zones(*ctx.health.topology(), extent);
  if (!zones.is_crowded()) return 0;
  SlotMask lasting;
  for (int i = 0; i < extent.slots_size(); ++i) {
    const NodeId node{destination_of(extent.slots(i)).node()};
    lasting[i] = ctx.membership.is_up(node) && !ctx.health.has_waited_for_a_successor(node) &&
                 !ctx.health.is_banned(node);
  }
  return zones.shortfall(lasting);
}

// No rack has such a name, because a label has no spaces.
std::string placeholder_for(int slot) { return fmt::format("guest {}", slot); }

void add_guest(wire::Extent& extent, const wire::Member& member) {
  const std::string placeholder = placeholder_for(extent.slots_size());
  wire::Holder& holder = *extent.add_slots()->mutable_holder();
  holder.set_node(member.node());
  holder.set_incarnation(member.incarnation());
  holder.set_rack(placeholder);
  holder.set_guest_in(member.rack());
  extent.mutable_code()->set_extra_slots(extent.code().extra_slots() + 1);
}

}  // namespace

bool lacks_guests(RepairContext& ctx, const wire::Extent& extent) {
  return extent.mark().closed() && lasting_shortfall(ctx, extent) > 0;
}

bool invite_guest(RepairContext& ctx, wire::Extent& extent, const wire::Member& member) {
  const size_t shortfall = extent.mark().closed() ? lasting_shortfall(ctx, extent) : 0;
  if (shortfall == 0) return false;
  const auto take_if_better = [&](wire::Extent& changed) {
    if (lasting_shortfall(ctx, changed) >= shortfall || !is_well_formed(changed)) return false;
    extent.Swap(&changed);
    return true;
  };
  for (int i = 0; i < extent.slots_size(); ++i) {
    if (!is_guest(extent.slots(i)) || named_in(extent.slots(i)).size() > 1) continue;
    wire::Extent moved = extent;
    wire::Slot& slot = *moved.mutable_slots(i);
    slot.mutable_incoming()->set_node(member.node());
    place_in_rack(*slot.mutable_incoming(), member.rack(), extent.slots(i));
    slot.set_move(ctx.runtime.random.next());
    slot.set_balances(true);
    if (take_if_better(moved)) return true;
  }
  if (extent.slots_size() == kMaxSlots) return false;
  wire::Extent wider = extent;
  add_guest(wider, member);
  return take_if_better(wider);
}

std::vector<NodeId> choose_next_guest(const Topology& topology, const FitnessOf& fitness_of,
                                      const wire::Extent& extent, int slot, uint64_t salt,
                                      bool may_crowd) {
  const FitnessOf but_its_own = [&](const Rack& rack, NodeId node) {
    return names(extent.slots(slot), node) ? Fitness::kOut : fitness_of(rack, node);
  };
  std::vector<int> in_zone(topology.racks().size());
  for (int other = 0; other < extent.slots_size(); ++other) {
    const auto zone = zone_of(topology, extent.slots(other));
    if (zone && other != slot) ++in_zone[*zone];
  }
  const Rack* best = nullptr;
  std::tuple<int, Fitness, uint64_t> best_cost;
  for (const Rack& rack : topology.racks()) {
    const std::tuple cost(in_zone[rack.zone], best_fitness(rack, but_its_own),
                          mix(salt, rack.hash));
    if (std::get<Fitness>(cost) == Fitness::kOut || (best && cost >= best_cost)) continue;
    best = &rack;
    best_cost = cost;
  }
  if (!best) return {};
  wire::Extent moved = extent;
  moved.mutable_slots(slot)->mutable_holder()->set_guest_in(best->name);
  const SlotMask all = SlotMask().set() >> (kMaxSlots - extent.slots_size());
  const bool exposes =
      SlotZones(topology, moved).shortfall(all) > SlotZones(topology, extent).shortfall(all);
  if (exposes && !may_crowd) return {};
  return candidates_in(*best, but_its_own, salt);
}

void place_in_rack(wire::Holder& next, const std::string& rack, const wire::Slot& slot) {
  for (const wire::Holder* named : named_in(slot)) {
    if (named->guest_in().empty()) continue;
    next.set_rack(std::string(named->rack()));
    return next.set_guest_in(rack);
  }
  next.set_rack(rack);
}

}  // namespace shardkeep::repair
