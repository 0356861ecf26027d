#include "core/repair/scan/slot_zones.h"

#include <algorithm>
#include <map>

namespace shardkeep::repair {

SlotZones::SlotZones(const Topology& topology, const wire::Extent& extent)
    : k_(extent.code().k()),
      limit_(zone_limit_of(extent.code())),
      is_promised_(topology.must_tolerate_a_zone() && topology.zones() < topology.racks().size()) {
  if (!is_promised_) return;
  std::map<size_t, SlotMask> by_zone;
  std::map<size_t, SlotMask> by_old_zone;
  SlotMask moving;
  for (int i = 0; i < extent.slots_size(); ++i) {
    const wire::Slot& slot = extent.slots(i);
    if (const auto zone = zone_of(topology, slot)) by_zone[*zone].set(i);
    if (!slot.has_incoming()) continue;
    moving.set(i);
    const wire::Holder& old = slot.reversed() ? slot.incoming() : slot.holder();
    if (const auto rack = topology.index_of(true_rack_of(old)))
      by_old_zone[topology.racks()[*rack].zone].set(i);
  }
  for (const auto& [zone, slots] : by_zone) {
    if (slots.count() > limit_) crowded_.push_back(slots);
    if (moving.any() && (slots | by_old_zone[zone]).count() > limit_)
      in_flux_.push_back({slots, moving & ~by_old_zone[zone]});
  }
}

SlotMask SlotZones::beyond_the_limit(SlotMask slots) const {
  SlotMask beyond;
  for (const SlotMask& zone : crowded_) {
    size_t seen = 0;
    for (int slot = 0; slot < kMaxSlots; ++slot) {
      if (zone[slot] && slots[slot] && ++seen > limit_) beyond.set(slot);
    }
  }
  return beyond;
}

bool SlotZones::can_spread(SlotMask slots) const {
  return is_promised_ && slots.count() >= k_ + limit_ && shortfall(slots) == 0;
}

size_t SlotZones::shortfall(SlotMask held) const {
  size_t sum = 0;
  for (const SlotMask& zone : crowded_) sum += k_ - std::min(k_, (held & ~zone).count());
  return sum;
}

SlotMask SlotZones::just_enough(SlotMask held) const {
  SlotMask needed;
  for (const SlotMask& zone : crowded_) {
    if ((held & ~zone).count() == k_) needed |= held & ~zone;
  }
  return needed;
}

SlotMask SlotZones::held_back_by(SlotMask arrived) const {
  SlotMask slots;
  for (const ZoneInFlux& zone : in_flux_) {
    const SlotMask outside = arrived & ~zone.bound_for;
    if (outside.count() < k_) slots |= zone.from_outside & ~outside;
  }
  return slots;
}

SlotMask SlotZones::saved_by(SlotMask arrived, SlotMask on_holders) const {
  SlotMask slots;
  for (const ZoneInFlux& zone : in_flux_) {
    const SlotMask outside = arrived & ~zone.bound_for;
    const SlotMask kept = zone.from_outside & on_holders & ~outside;
    if (outside.count() < k_ && (outside | kept).count() >= k_) slots |= kept;
  }
  return slots;
}

const wire::Holder& destination_of(const wire::Slot& slot) {
  return slot.has_incoming() && !slot.reversed() ? slot.incoming() : slot.holder();
}

std::optional<size_t> zone_of(const Topology& topology, const wire::Slot& slot) {
  const auto rack = topology.index_of(true_rack_of(destination_of(slot)));
  return rack ? std::optional(topology.racks()[*rack].zone) : std::nullopt;
}

}  // namespace shardkeep::repair
