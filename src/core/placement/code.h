// Chooses the erasure code of a new extent. With fewer racks it lowers k, which costs more memory
// but keeps the tolerance.
#pragma once

#include <optional>

#include "shardkeep/result.h"
#include "wire/cluster.pb.h"

namespace shardkeep {

inline constexpr uint32_t kDefaultTolerance = 3;
inline constexpr uint32_t kDefaultMaxK = 8;

// Checks settings that an operator gave. The error says what is allowed.
Status validate(const wire::ClusterSettings& settings);

uint32_t tolerance_of(const wire::ClusterSettings& settings);
int fewest_racks(const wire::ClusterSettings& settings);

// Returns nothing if there are fewer racks than `fewest_racks`, or if the settings are not valid.
std::optional<wire::Code> code_for(const wire::ClusterSettings& settings, int racks);

}  // namespace shardkeep
