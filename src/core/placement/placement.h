// Chooses the racks and nodes for the slots of an extent.
//
// The choice of racks is a function of the session's id and manifest. Rolls and repairs on
// different nodes therefore keep a session on one set of racks without any coordination.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "core/placement/topology.h"
#include "wire/log.pb.h"

namespace shardkeep {

enum class Fitness : uint8_t {
  kGood,
  kPoor,  // Used only if nothing good is left, because it is flapping or slow, for example.
  kOut,   // Never used, because it is down, draining or full.
};
using FitnessOf = std::function<Fitness(const Rack&, NodeId)>;

Fitness best_fitness(const Rack& rack, const FitnessOf& fitness_of);

// Returns a rack for each slot of the session's next extent, followed by up to `spares` racks that
// would be chosen next. `rack_fitness` has one entry for each rack, and enough of them must be
// better than kOut. For a new session, the manifest has only its id.
std::vector<size_t> choose_racks(const Topology& topology, std::span<const Fitness> rack_fitness,
                                 const wire::Manifest& manifest, const wire::Code& code,
                                 size_t spares = 0);

// Changes a result of `choose_racks` so that the slots that usually hold fragments are not in racks
// that have less than half the free share of a rack that would hold fewer, or none. `free_share`
// has one entry for each rack, which is empty if the rack is to be left as it is. Zones stay within
// their limit.
void favour_emptier_racks(const Topology& topology, const wire::Code& code,
                          std::span<const std::optional<double>> free_share,
                          std::vector<size_t>& racks);

// Changes a result of `choose_racks` so that poor racks have the spare slots, which seldom hold a
// fragment. The extra slots stay as they are, since zones may rely on them.
void put_poor_racks_last(const wire::Code& code, const std::function<bool(size_t)>& is_poor,
                         std::vector<size_t>& racks);

// Gives the last slots, which seldom hold a fragment, to the racks that are beyond their zone's
// limit.
// Returns their number.
uint32_t put_crowding_last(const Topology& topology, const wire::Code& code,
                           std::vector<size_t>& racks);

// Returns the nodes of a rack that are not kOut. Good nodes come first. Otherwise the order is a
// shuffle by `salt`, weighted by capacity. The caller should ask the first two for their free
// memory, and take the one with the higher `placement_score`.
std::vector<NodeId> candidates_in(const Rack& rack, const FitnessOf& fitness_of, uint64_t salt);

// Returns the free share of a node's memory plus some noise, so that simultaneous placements do not
// all choose the same node.
double placement_score(uint64_t free_bytes, uint64_t capacity_bytes, Random& random);

// Returns candidates, ordered as above, to take over one slot from its holder. They are in the same
// rack if that has a good node, and otherwise in a rack that the extent does not use. The result is
// empty if there is none. If all candidates fail, report them as kOut and call again. To fill
// several slots, name each choice as incoming before choosing for the next slot. With eight
// zones or more, a zone gets a slot beyond its limit only if no other can take it, and `may_crowd`.
std::vector<NodeId> choose_replacement(const Topology& topology, const FitnessOf& fitness_of,
                                       const wire::Manifest& manifest, const wire::Extent& extent,
                                       int slot, uint64_t salt, bool may_crowd = true);

}  // namespace shardkeep
