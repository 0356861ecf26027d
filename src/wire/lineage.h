// What a new slot is told of its extent and of the log before it. After a rollback of etcd, that
// may be all that is left of the manifest (R8).
#pragma once

#include "base/range_set.h"
#include "wire/slot.pb.h"

namespace shardkeep {

// A past has only the latest of each, because it is rewritten with every vote. The slots of earlier
// extents know the others.
inline constexpr int kMaxCuts = 16;
inline constexpr int kMaxMissingRanges = 1024;
// That leaves room for fields that a later version may add.
inline constexpr size_t kMaxPastBytes = 16 << 10;

// The positions before the open extent whose extents were empty, or have been dropped.
RangeSet missing_positions(const wire::Manifest& manifest);

// For the extent after the open one. `recovery` is the roll that would open it, or else null.
void describe_successor(wire::Agree& slot, const wire::Manifest& manifest,
                        const wire::Extent& successor, const wire::Roll* recovery);
// For a copy of a slot of one of the manifest's extents.
void describe_copy(wire::Agree& slot, const wire::Manifest& manifest, const wire::Extent& extent);

}  // namespace shardkeep
