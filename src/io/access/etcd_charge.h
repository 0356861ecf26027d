// What a tenant is charged for its manifests in etcd. An extent's bytes are divided among its
// slots, so that each node can count its own part, and the parts of all nodes add up to the whole.
#pragma once

#include "base/bytes.h"
#include "base/ids.h"
#include "wire/log.pb.h"

namespace shardkeep {

// For a slot that is in none of the extents of a known manifest. An extent has at least three,
// which together cover the most that an open extent is charged.
inline constexpr uint64_t kUnpublishedSlotBytes = kKiB;

// For one slot of `extent`. `manifest` is null if this node does not know it.
uint64_t etcd_charge(const wire::Manifest* manifest, ExtentId extent);

}  // namespace shardkeep
