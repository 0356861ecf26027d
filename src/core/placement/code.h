// Chooses the erasure code of a new extent. With fewer racks it lowers k, which costs more memory
// but keeps the tolerance.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "shardkeep/result.h"
#include "wire/cluster.pb.h"

namespace shardkeep {

inline constexpr uint32_t kDefaultTolerance = 3;
inline constexpr uint32_t kDefaultMaxK = 8;
// From this many zones on, the loss of one must lose no block. They can hold the usual code.
inline constexpr size_t kZonesThatTolerateOne = 8;
// Added to a message about too few racks, if that rule is the reason.
inline constexpr const char* kHowZonesCount =
    "with eight zones or more, a zone counts only as many racks as a bulk block can lose. Add "
    "racks or memory to the smaller zones, or `shardkeep forget` the nodes of zones that are gone";

// Checks settings that an operator gave. The error says what is allowed.
Status validate(const wire::ClusterSettings& settings);
// Fails if a number that is set in `expected` is not the cluster's. These are fixed at its
// founding.
Status check_expected(const wire::ClusterSettings& expected, const wire::ClusterSettings& actual);

uint32_t tolerance_of(const wire::ClusterSettings& settings);
int fewest_racks(const wire::ClusterSettings& settings);
// With these, an extent may do with one rack less, and takes more memory.
wire::ClusterSettings with_narrowest_code(wire::ClusterSettings settings);

// The fewest on which a session that exists can go on. Its other slots are then absent (R3).
int fewest_racks_to_go_on(const wire::ClusterSettings& settings);

// A cluster that has had its fewest racks can go on with one less, as a drain needs, if a narrower
// code fits there. These are its settings for new extents. `racks_left` counts the racks that are
// not drained, whether they are up or down.
wire::ClusterSettings settings_for_extents(const wire::ClusterSettings& settings, int racks_left,
                                           int racks_ever);
wire::ClusterSettings settings_for_extents(const wire::Members& members);

// Returns nothing if there are fewer racks than `fewest_racks`, or if the settings are not valid.
std::optional<wire::Code> code_for(const wire::ClusterSettings& settings, int racks);
// The same, given the usable racks in each of the cluster's zones. With eight zones or more it is
// narrow enough that no zone needs more slots than a bulk block can lose, or else there is none.
// If only that rule stands in the way, it may have one slot less than `fewest_racks`.
std::optional<wire::Code> code_for_zones(const wire::ClusterSettings& settings,
                                         std::span<const int> racks_by_zone);
// The most racks of one zone that count towards `fewest_racks`, in a cluster of so many zones.
int racks_counted_in_a_zone(const wire::ClusterSettings& settings, size_t zones);

// The most slots that one zone may have, which is what a bulk block can lose.
inline uint32_t zone_limit_of(const wire::Code& code) { return std::max(code.bulk_parity(), 1U); }
// Whether so many votes of an open extent still make a majority without those of one zone. If not,
// a roll that crowds a zone leaves the session no worse off, and may be all that saves it.
bool could_lose_a_zone(const wire::Extent& open, int votes);

}  // namespace shardkeep
