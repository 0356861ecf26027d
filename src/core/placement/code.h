// Chooses the erasure code of a new extent. With fewer racks it lowers k, which costs more memory
// but keeps the tolerance.
#pragma once

#include <optional>
#include <span>

#include "shardkeep/result.h"
#include "wire/cluster.pb.h"

namespace shardkeep {

inline constexpr uint32_t kDefaultTolerance = 3;
inline constexpr uint32_t kDefaultMaxK = 8;
// From this many zones on, the loss of one must lose no block. They can hold the usual code.
inline constexpr size_t kZonesThatTolerateOne = 8;

// Checks settings that an operator gave. The error says what is allowed.
Status validate(const wire::ClusterSettings& settings);

uint32_t tolerance_of(const wire::ClusterSettings& settings);
int fewest_racks(const wire::ClusterSettings& settings);

// Returns nothing if there are fewer racks than `fewest_racks`, or if the settings are not valid.
std::optional<wire::Code> code_for(const wire::ClusterSettings& settings, int racks);
// The same, given the usable racks in each of the cluster's zones. With eight zones or more it is
// narrow enough that no zone needs more slots than a bulk block can lose, if any code is.
std::optional<wire::Code> code_for_zones(const wire::ClusterSettings& settings,
                                         std::span<const int> racks_by_zone);

}  // namespace shardkeep
