#include "core/repair/slot_assignment.h"

#include <algorithm>

namespace shardkeep::repair {
namespace {

using Kind = SlotChange::Kind;

constexpr const char* kNoRack =
    "no free rack has a node that is up and has room to take over a slot: add racks or memory, or "
    "bring nodes back";
constexpr const char* kNoRacksToRoll =
    "too few racks are up for a new extent, so the open one cannot be moved: add racks or bring "
    "nodes back";

class Casting {
 public:
  Casting(Workshop& shop, const Findings& findings, const ExtentState& state, Agenda& agenda)
      : shop_(shop),
        health_(shop.health),
        findings_(findings),
        state_(state),
        agenda_(agenda),
        cast_{state} {
    cast_.keepers.resize(state.width());
  }

  Cast cast() && {
    for (int slot = 0; slot < state_.width(); ++slot) {
      const auto& [holder, incoming] = state_.stock.slots[slot];
      if (incoming) {
        cast_moving(slot, holder, *incoming);
      } else {
        cast_settled(slot, holder);
      }
    }
    return std::move(cast_);
  }

 private:
  void cast_settled(int slot, const Stock& holder) {
    if (holder.is_silent() && is_worth_waiting_for(holder)) {
      cast_.awaited.set(slot);
      return;
    }
    const bool replaced = state_.is_open ? rolls_for(slot, holder) : moves(slot, holder);
    if (replaced) {
      cast_.awaited.set(slot);
    } else if (holder.is_listed() || (!holder.is_silent() && !state_.is_open)) {
      cast_.keepers[slot] = &holder;
    }
  }

  bool is_worth_waiting_for(const Stock& silent) {
    const std::optional<Time> ends = health_.grace_ends(silent.node, state_.margin);
    if (!ends) {
      agenda_.unsure = true;
      return true;
    }
    if (*ends <= shop_.now() || health_.is_drained(silent.node)) return false;
    agenda_.grace_ends = std::min(*ends, agenda_.grace_ends.value_or(*ends));
    return true;
  }

  bool has_replacement(int slot, Fitness worst) {
    return !replacements_for(shop_, findings_.manifest, state_.extent, slot, worst, 0).empty();
  }

  bool rolls_for(int slot, const Stock& holder) {
    const bool votes = holder.is_listed() &&
                       raw(holder.incarnation) == state_.extent.slots(slot).holder().incarnation();
    const bool must = !votes || health_.is_drained(holder.node);
    if (!must && !(health_.is_flapping(holder.node) && has_replacement(slot, Fitness::kGood))) {
      return false;
    }
    if (!health_.has_racks_for_an_extent()) {
      agenda_.obstacle = kNoRacksToRoll;
      return false;
    }
    agenda_.roll = findings_.may_swap;
    return agenda_.roll;
  }

  // A node that came back empty takes its slot again, unless it is likely to fail again.
  bool moves(int slot, const Stock& holder) {
    const bool must = holder.is_silent() || health_.is_drained(holder.node);
    const bool should =
        health_.is_flapping(holder.node) ||
        (!holder.is_listed() && health_.fitness_for_repair(holder.node) != Fitness::kGood);
    if (!must && !should) return false;
    const Fitness worst = must ? Fitness::kPoor : Fitness::kGood;
    if (!has_replacement(slot, worst)) {
      if (must) agenda_.obstacle = kNoRack;
      return false;
    }
    return change({.kind = Kind::kBegin, .slot = slot, .worst = worst});
  }

  void cast_moving(int slot, const Stock& holder, const Stock& incoming) {
    const bool goes_on = is_leaving(health_, holder.node) || state_.extent.slots(slot).balances();
    const bool holder_will_do = holder.is_listed() && !goes_on;
    if (incoming.is_silent() && !holder_will_do && is_worth_waiting_for(incoming)) {
      cast_.awaited.set(slot);
    } else if (!incoming.is_listed()) {
      if (holder.is_listed()) cast_.keepers[slot] = &holder;
      const bool may_go = !incoming.is_silent() || !state_.needs_the_silent() ||
                          (holder.is_silent() && is_short_of_slots());
      if (may_go && end_move(slot, Kind::kCancel)) cast_.awaited.set(slot);
    } else if (holder.is_listed() && (!goes_on || health_.is_shunned(incoming.node)) &&
               !state_.holders_lack.fragment[slot]) {
      cast_.keepers[slot] = &holder;
      if (!state_.holders_lack.header[slot]) end_move(slot, Kind::kCancel);
    } else {
      cast_.keepers[slot] = &incoming;
      if (!has_caught_up(slot, holder)) return;
      if (!holder.is_silent() || !state_.needs_the_silent()) {
        end_move(slot, Kind::kRetire);
      } else if (!state_.extent.slots(slot).reversed()) {
        end_move(slot, Kind::kReverse);
      }
    }
  }

  // Blocks that can be read come before the hope for lost ones, which the holder keeps alive.
  bool is_short_of_slots() const {
    const auto answering = std::ranges::count_if(state_.stock.slots, [](const SlotStock& slot) {
      return !slot.holder.is_silent() || (slot.incoming && !slot.incoming->is_silent());
    });
    return state_.most_wanted > answering;
  }

  bool has_caught_up(int slot, const Stock& holder) const {
    if (state_.incoming_lack.header[slot]) return false;
    return !(holder.is_silent() ? state_.incoming_could_add : state_.incoming_lack.fragment)[slot];
  }

  bool end_move(int slot, Kind kind) {
    const Incarnation incarnation = state_.stock.slots[slot].incoming->incarnation;
    return state_.is_whole_census() &&
           change({.kind = kind, .slot = slot, .incarnation = incarnation});
  }

  bool change(SlotChange change) {
    change.extent = state_.id;
    if (findings_.may_swap) agenda_.changes.push_back(change);
    return findings_.may_swap;
  }

  Workshop& shop_;
  Health& health_;
  const Findings& findings_;
  const ExtentState& state_;
  Agenda& agenda_;
  Cast cast_;
};

}  // namespace

Cast cast_slots(Workshop& shop, const Findings& findings, const ExtentState& state,
                Agenda& agenda) {
  return Casting(shop, findings, state, agenda).cast();
}

std::vector<NodeId> replacements_for(Workshop& shop, const wire::Manifest& manifest,
                                     const wire::Extent& extent, int slot, Fitness worst,
                                     uint64_t salt) {
  const StandingOf standing = [&](const Rack&, NodeId node) {
    const Fitness fitness = shop.health.fitness_for_repair(node);
    return fitness <= worst ? fitness : Fitness::kOut;
  };
  return choose_replacement(*shop.health.topology(), standing, manifest, extent, slot, salt);
}

}  // namespace shardkeep::repair
