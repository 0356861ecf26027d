#include "core/placement/placement.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "base/hash.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

constexpr double kBlur = 0.1;

double fraction_of(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

// Sorting by this draw and taking the lowest few gives a random sample, weighted by `weight`.
double draw(uint64_t a, uint64_t b, double weight) { return fraction_of(mix(a, b)) / weight; }

// Where a slot is, or is about to be.
const std::string& rack_of(const wire::Slot& slot) {
  return (slot.has_incoming() ? slot.incoming() : slot.holder()).rack();
}

// Fills the slots of one extent with distinct racks.
class RackPicker {
 public:
  RackPicker(const Topology& topology, std::span<const Fitness> rack_fitness,
             const wire::Manifest& manifest, const wire::Code& code)
      : racks_(topology.racks()),
        rack_fitness_(rack_fitness),
        zones_come_first_(topology.must_tolerate_a_zone()),
        zone_limit_(zone_limit_of(code)),
        first_extra_slot_(width_of(code) - code.extra_slots()),
        states_(racks_.size()),
        in_zone_(racks_.size()),
        extra_in_zone_(racks_.size()) {
    for (size_t i = 0; i < racks_.size(); ++i) {
      states_[i].draw = draw(manifest.id(), racks_[i].hash, racks_[i].capacity_bytes);
    }
    for (const auto& extent : manifest.extents()) {
      for (int slot = 0; slot < std::min(extent.slots_size(), kMaxSlots); ++slot) {
        const auto rack = topology.index_of(rack_of(extent.slots(slot)));
        if (rack) states_[*rack].slots_held |= uint64_t{1} << slot;
      }
    }
  }

  bool is_flawless(size_t rack) const {
    return !states_[rack].taken && rack_fitness_[rack] == Fitness::kGood &&
           crowding(rack) == Crowding{};
  }
  bool breaks_the_zone_limit(size_t rack) const {
    return zones_come_first_ && crowding(rack) != Crowding{};
  }

  void take(size_t rack, size_t slot) {
    states_[rack].taken = true;
    ++in_zone_[racks_[rack].zone];
    if (slot >= first_extra_slot_) ++extra_in_zone_[racks_[rack].zone];
  }

  void rule_out(size_t rack) { states_[rack].taken = true; }
  void set_aside(size_t rack, size_t slot) { states_[rack].wanted_for = slot; }

  std::optional<size_t> best_for(size_t slot) const {
    std::optional<size_t> best;
    for (size_t rack = 0; rack < racks_.size(); ++rack) {
      if (states_[rack].taken || rack_fitness_[rack] == Fitness::kOut) continue;
      if (!best || cost(rack, slot) < cost(*best, slot)) best = rack;
    }
    return best;
  }

 private:
  enum class Affinity : uint8_t { kThisSlot, kThisSession, kNone, kWantedElsewhere };
  struct State {
    double draw = 0;
    uint64_t slots_held = 0;  // A bit for each slot that it has in any of the session's extents.
    std::optional<size_t> wanted_for;
    bool taken = false;
  };

  // How far the rack's zone would exceed its limit, first without the extra slots and then with
  // them. If a zone must have too many slots, this prefers the extra ones, which rarely hold a
  // fragment.
  using Crowding = std::pair<uint32_t, uint32_t>;
  Crowding crowding(size_t rack) const {
    const auto beyond = [&](uint32_t slots) {
      return std::max(slots + 1, zone_limit_) - zone_limit_;
    };
    const size_t zone = racks_[rack].zone;
    return {beyond(in_zone_[zone] - extra_in_zone_[zone]), beyond(in_zone_[zone])};
  }

  Affinity affinity(size_t rack, size_t slot) const {
    const State& state = states_[rack];
    if (state.wanted_for && *state.wanted_for > slot) return Affinity::kWantedElsewhere;
    if (slot < kMaxSlots && (state.slots_held >> slot & 1) != 0) return Affinity::kThisSlot;
    return state.slots_held != 0 ? Affinity::kThisSession : Affinity::kNone;
  }

  // The rack with the lowest cost is chosen. The cost fills zones evenly, because losing a zone
  // with all of a block's parity would leave no margin, and no way to read around a slow holder.
  // Where the limit is a promise, it counts for more than that a rack is late or has just failed.
  using Cost = std::tuple<bool, Fitness, Crowding, Affinity, uint32_t, double>;
  Cost cost(size_t rack, size_t slot) const {
    return {breaks_the_zone_limit(rack), rack_fitness_[rack],         crowding(rack),
            affinity(rack, slot),        in_zone_[racks_[rack].zone], states_[rack].draw};
  }

  const std::vector<Rack>& racks_;
  std::span<const Fitness> rack_fitness_;
  bool zones_come_first_;
  uint32_t zone_limit_;
  size_t first_extra_slot_;
  std::vector<State> states_;
  std::vector<uint32_t> in_zone_;
  std::vector<uint32_t> extra_in_zone_;
};

}  // namespace

Fitness best_fitness(const Rack& rack, const FitnessOf& fitness_of) {
  Fitness best = Fitness::kOut;
  for (const Rack::Node& node : rack.nodes) {
    best = std::min(best, fitness_of(rack, node.id));
    if (best == Fitness::kGood) break;
  }
  return best;
}

std::vector<size_t> choose_racks(const Topology& topology, std::span<const Fitness> rack_fitness,
                                 const wire::Manifest& manifest, const wire::Code& code,
                                 size_t spares) {
  const size_t width = width_of(code);
  RackPicker picker(topology, rack_fitness, manifest, code);
  std::vector<std::optional<size_t>> kept(width + spares);
  if (!manifest.extents().empty()) {
    const auto& slots = open_extent(manifest).slots();
    for (size_t slot = 0; slot < std::min<size_t>(width, slots.size()); ++slot) {
      const auto rack = topology.index_of(rack_of(slots[static_cast<int>(slot)]));
      if (rack && picker.is_flawless(*rack)) {
        picker.take(*rack, slot);
        kept[slot] = rack;
      } else if (rack) {
        picker.set_aside(*rack, slot);
      }
    }
  }

  std::vector<size_t> racks;
  for (size_t slot = 0; slot < kept.size(); ++slot) {
    const auto rack = kept[slot] ? kept[slot] : picker.best_for(slot);
    if (!rack) break;
    if (!kept[slot]) picker.take(*rack, slot);
    racks.push_back(*rack);
  }
  check(racks.size() >= width, "there are enough racks for the code");
  return racks;
}

void favour_emptier_racks(const Topology& topology, const wire::Code& code,
                          std::span<const std::optional<double>> free_share,
                          std::vector<size_t>& racks) {
  const size_t width = width_of(code);
  const auto zone_at = [&](size_t slot) { return topology.racks()[racks[slot]].zone; };
  const auto may_swap = [&](size_t slot, size_t other) {
    if (other < width - code.extra_slots() || zone_at(slot) == zone_at(other)) return true;
    uint32_t in_zone = 0;
    for (size_t i = 0; i < width; ++i) in_zone += i != other && zone_at(i) == zone_at(other);
    return in_zone < zone_limit_of(code);
  };
  // First the slots of every block, and then those that only critical blocks use.
  size_t begin = 0;
  for (const size_t end : {code.k() + code.bulk_parity(), code.k() + code.critical_parity()}) {
    std::vector<std::pair<double, size_t>> fullest_first;
    for (size_t slot = begin; slot < end; ++slot) {
      if (const auto share = free_share[racks[slot]]) fullest_first.emplace_back(*share, slot);
    }
    std::ranges::sort(fullest_first);
    for (const auto& [share, slot] : fullest_first) {
      std::pair best(2 * share, slot);
      for (size_t other = end; other < racks.size(); ++other) {
        const double others = free_share[racks[other]].value_or(0);
        if (others > best.first && may_swap(slot, other)) best = {others, other};
      }
      std::swap(racks[slot], racks[best.second]);
    }
    begin = end;
  }
}

// It swaps pairs, so that all other racks keep their slots.
void put_poor_racks_last(const wire::Code& code, const std::function<bool(size_t)>& is_poor,
                         std::vector<size_t>& racks) {
  size_t end = std::min<size_t>(racks.size(), width_of(code) - code.extra_slots());
  for (size_t slot = 0; slot < end; ++slot) {
    if (!is_poor(racks[slot])) continue;
    while (end > slot + 1 && is_poor(racks[end - 1])) --end;
    std::swap(racks[slot], racks[--end]);
  }
}

uint32_t put_crowding_last(const Topology& topology, const wire::Code& code,
                           std::vector<size_t>& racks) {
  std::vector<uint32_t> in_zone(topology.racks().size());
  auto next = racks.begin();
  const auto end = racks.begin() + std::min<ptrdiff_t>(width_of(code), std::ssize(racks));
  for (auto rack = racks.begin(); rack != end; ++rack) {
    if (++in_zone[topology.racks()[*rack].zone] <= zone_limit_of(code))
      std::iter_swap(next++, rack);
  }
  return end - next;
}

std::vector<NodeId> candidates_in(const Rack& rack, const FitnessOf& fitness_of, uint64_t salt) {
  std::vector<std::tuple<Fitness, double, NodeId>> ranked;
  for (const Rack::Node& node : rack.nodes) {
    const Fitness fitness = fitness_of(rack, node.id);
    if (fitness == Fitness::kOut) continue;
    const auto weight = static_cast<double>(node.capacity_bytes);
    ranked.emplace_back(fitness, draw(salt, raw(node.id), weight), node.id);
  }
  std::ranges::sort(ranked);
  std::vector<NodeId> nodes;
  nodes.reserve(ranked.size());
  for (const auto& entry : ranked) nodes.push_back(std::get<NodeId>(entry));
  return nodes;
}

double placement_score(uint64_t free_bytes, uint64_t capacity_bytes, Random& random) {
  const auto capacity = static_cast<double>(std::max<uint64_t>(capacity_bytes, 1));
  return static_cast<double>(free_bytes) / capacity + kBlur * fraction_of(random.next());
}

std::vector<NodeId> choose_replacement(const Topology& topology, const FitnessOf& fitness_of,
                                       const wire::Manifest& manifest, const wire::Extent& extent,
                                       int slot, uint64_t salt, bool may_crowd) {
  const wire::Holder& holder = extent.slots(slot).holder();
  const FitnessOf but_the_holder = [&](const Rack& rack, NodeId node) {
    return names(extent.slots(slot), node) ? Fitness::kOut : fitness_of(rack, node);
  };
  std::vector<Fitness> rack_fitness;
  for (const Rack& rack : topology.racks())
    rack_fitness.push_back(best_fitness(rack, but_the_holder));

  RackPicker picker(topology, rack_fitness, manifest, extent.code());
  for (int other = 0; other < extent.slots_size(); ++other) {
    if (other == slot) continue;
    const wire::Slot& taken = extent.slots(other);
    if (const auto rack = topology.index_of(rack_of(taken))) picker.take(*rack, other);
    for (const wire::Holder* named : named_in(taken)) {
      if (const auto rack = topology.index_of(named->rack())) picker.rule_out(*rack);
    }
  }
  auto rack = topology.index_of(holder.rack());
  if (!rack || !picker.is_flawless(*rack)) rack = picker.best_for(slot);
  if (!rack) return {};
  const size_t zone = topology.racks()[*rack].zone;
  const auto left = topology.index_of(holder.rack());
  const bool stays_in_its_zone = left && topology.racks()[*left].zone == zone;
  if (!may_crowd && !stays_in_its_zone && picker.breaks_the_zone_limit(*rack)) return {};
  return candidates_in(topology.racks()[*rack], but_the_holder, salt);
}

}  // namespace shardkeep
