#pragma once

#include "core/catalog/membership.h"
#include "wire/transport.h"

namespace shardkeep {

// Whether a majority of a prepared extent's nodes say, soon, that they still have their slots.
[[nodiscard]] Pending check_slots(Runtime runtime, Transport& transport,
                                  const Membership& membership, const wire::Extent& extent,
                                  std::function<void(bool)> done);

}  // namespace shardkeep
