// Counters that a campaign of 2,000 seeds must raise. If one stays at zero, the code behind it has
// gone untested, and the mix needs a way to get there.
#pragma once

#include <array>

namespace shardkeep::sim {

inline constexpr std::array kRareBranches{"mark.refusals"};

}  // namespace shardkeep::sim
