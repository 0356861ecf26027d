// Checks that a prepared extent still exists before a session is created on it.
#pragma once

#include "core/catalog/membership.h"

namespace shardkeep {

// Ends with whether a majority of the extent's nodes confirm their slots in time.
[[nodiscard]] Pending check_slots(Peers& peers, const Membership& membership,
                                  const wire::Extent& extent, std::function<void(bool)> done);

}  // namespace shardkeep
