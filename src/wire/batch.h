// The limits of a Batch, and of a Get of several records.
#pragma once

#include "base/bytes.h"

namespace shardkeep {

// A node serves either in one event, and holds its payload on the heap. The bytes are those of a
// usual block's fragment.
inline constexpr int kMaxBatchParts = 256;
inline constexpr size_t kMaxBatchBytes = 256 * kKiB;

}  // namespace shardkeep
