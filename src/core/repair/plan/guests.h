// Guests let blocks outlast a zone although fewer than k racks lie outside it, as when they are
// older than its label. A guest is one more slot of a sealed extent, with a parity row of its own,
// in a rack that may have another slot already. Readers use it like any other. Repair fills it only
// for the sake of a zone, and counts it towards no margin of racks.
#pragma once

#include "core/placement/placement.h"
#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

// Whether the extent is sealed, and fewer than k of the slots that it can keep lie outside a zone.
bool lacks_guests(RepairContext& ctx, const wire::Extent& extent);

// Begins to move one of the extent's guests to the member, or else adds a guest there. Returns
// false, and changes nothing, if neither would make up for that lack.
bool invite_guest(RepairContext& ctx, wire::Extent& extent, const wire::Member& member);

// As `choose_replacement`, for a guest. It goes to the zone that has the fewest slots. Without
// `may_crowd`, it does not go where it would leave the blocks more exposed than they are.
std::vector<NodeId> choose_next_guest(const Topology& topology, const FitnessOf& fitness_of,
                                      const wire::Extent& extent, int slot, uint64_t salt,
                                      bool may_crowd);

// Gives the rack to a node that is about to be named in this slot. A guest's successor is a guest.
void place_in_rack(wire::Holder& next, const std::string& rack, const wire::Slot& slot);

}  // namespace shardkeep::repair
