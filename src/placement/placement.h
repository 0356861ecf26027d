// Where slots go. Racks are a function of the session's id and manifest, so that rolls and repairs
// on different nodes keep a session on one set of racks without talking to each other.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "placement/topology.h"
#include "wire/log.pb.h"

namespace shardkeep {

enum class Fitness : uint8_t {
  kGood,
  kPoor,  // Taken only when nothing good is left: flapping, say, or slow to answer.
  kOut,   // Never taken: down, draining or full.
};
using StandingOf = std::function<Fitness(const Rack&, NodeId)>;

Fitness best_standing(const Rack& rack, const StandingOf& standing_of);

// The racks of the slots of the session's next extent, then up to `spares` more that would be next
// in line. `standings` has one entry for each rack, and enough of them are not kOut. The manifest
// of a new session has only its id.
std::vector<size_t> choose_racks(const Topology& topology, std::span<const Fitness> standings,
                                 const wire::Manifest& manifest, const wire::Code& code,
                                 size_t spares = 0);

// The nodes of a rack that are not kOut: the good first, and otherwise shuffled by `salt` in favour
// of the large. Ask the first two for their free memory, and take the one with the higher `appeal`.
std::vector<NodeId> candidates_in(const Rack& rack, const StandingOf& standing_of, uint64_t salt);

// The free share of a node's memory, blurred so that simultaneous choices do not all agree.
double appeal(uint64_t free_bytes, uint64_t capacity_bytes, Random& random);

// Candidates, as above, to take over one slot from its holder: in the same rack if that has a good
// node, else in one that the extent does not use. Empty if there is none. If they all fail, put
// them out and ask again. To fill several slots, name each as incoming before choosing for the
// next.
std::vector<NodeId> choose_replacement(const Topology& topology, const StandingOf& standing_of,
                                       const wire::Manifest& manifest, const wire::Extent& extent,
                                       int slot, uint64_t salt);

}  // namespace shardkeep
