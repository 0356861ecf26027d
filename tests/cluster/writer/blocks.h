// The blocks that the writer program appends, which the test can compute by itself.
#pragma once

#include "tests/rig/content.h"

namespace shardkeep::rig {

// `life` numbers the writers, to tell their blocks apart at the same index.
inline uint64_t writer_seed(uint64_t life, uint32_t index) { return life << 24 | index; }
inline size_t writer_size(uint32_t index) { return 1 + index * 7919 % (96 * kKiB); }

}  // namespace shardkeep::rig
