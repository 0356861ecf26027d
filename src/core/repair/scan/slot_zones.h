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

  bool is_crowded() const { return !crowded_.empty(); }
  // Those of `slots` that come after as many others of their zone as the limit allows.
  SlotMask beyond_the_limit(SlotMask slots) const;
  // Whether a bulk block fits on `slots` within the limit of every zone.
  bool can_spread(SlotMask slots) const;
  // Whether k of these fragments would remain without any one of the crowded zones.
  bool outlast_a_zone(SlotMask held) const;

 private:
  size_t k_;
  size_t limit_;
  std::vector<SlotMask> crowded_;  // The slots of each such zone.
  bool is_promised_;
};

// The zone in which the slot is, or is about to be.
std::optional<size_t> zone_of(const Topology& topology, const wire::Slot& slot);

}  // namespace shardkeep::repair
