// Which slots of an extent share a zone that has more of them than a bulk block can lose. Repair
// gives a slot to such a zone if no other can take it, since a lost rack must be replaced. It then
// keeps each block safe from the loss of that zone by its choice of slots for the fragments.
#pragma once

#include <vector>

#include "core/flow/slots.h"
#include "core/placement/topology.h"
#include "wire/extent.h"

namespace shardkeep::repair {

class SlotZones {
 public:
  // With fewer than eight zones, nothing is promised and none counts as crowded.
  SlotZones(const Topology& topology, const wire::Extent& extent);

  bool is_promised() const { return is_promised_; }
  bool is_crowded() const { return !crowded_.empty(); }
  // Those of `slots` that come after as many others of their zone as the limit allows.
  SlotMask beyond_the_limit(SlotMask slots) const;
  // Whether a block that is on all of `slots` would outlast the loss of any zone.
  bool can_spread(SlotMask slots) const;
  // How many fragments a block on these slots would lack without a crowded zone, summed over them.
  size_t shortfall(SlotMask held) const;
  // Those of `held` without any one of which a block would no longer outlast some crowded zone.
  SlotMask just_enough(SlotMask held) const;
  // The moving slots whose old holders could help a block to outlast a crowded zone, if it would
  // not do so on `arrived`, which are the slots that have its fragment at their destination.
  SlotMask held_back_by(SlotMask arrived) const;
  // Those of them whose old holders have its fragment, if it does outlast the zone with these.
  SlotMask saved_by(SlotMask arrived, SlotMask on_holders) const;

 private:
  // A zone that is crowded, if the slots that have yet to leave it are counted too.
  struct ZoneInFlux {
    SlotMask bound_for;     // The slots that are in it, or are about to be.
    SlotMask from_outside;  // The moving slots whose old holder is in another zone.
  };

  size_t k_;
  size_t limit_;
  std::vector<SlotMask> crowded_;  // The slots of each such zone.
  std::vector<ZoneInFlux> in_flux_;
  bool is_promised_;
};

// The node and the zone where the slot is, or is about to be.
const wire::Holder& destination_of(const wire::Slot& slot);
std::optional<size_t> zone_of(const Topology& topology, const wire::Slot& slot);

}  // namespace shardkeep::repair
