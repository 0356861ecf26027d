// A block's class is a function of its pin and its position (R2). No record states it, and owners,
// readers and stewards all ask here.
#pragma once

#include <algorithm>
#include <cstdint>

#include "wire/log.pb.h"

namespace shardkeep {

// So many blocks at each end of a session are critical.
struct WindowSize {
  uint32_t first = 0;
  uint32_t last = 0;
};

inline WindowSize window_of(const wire::Manifest& manifest) {
  return {manifest.critical_first(), manifest.critical_last()};
}

// A fork that is a copy protects the blocks of its snapshot as its parent does, whatever their
// class.
inline WindowSize protected_window_of(const wire::Manifest& manifest) {
  return {std::max(manifest.critical_first(), manifest.copied_blocks()), manifest.critical_last()};
}

// The blocks that are stored as critical. A forkable session stores all so, whatever their class,
// and so no fork ever needs more parity for a block that it has inherited.
inline WindowSize stored_window_of(const wire::Manifest& manifest) {
  return manifest.has_forkable() ? WindowSize{.first = UINT32_MAX} : protected_window_of(manifest);
}

// For the block at `index` of a session that has `blocks` of them.
constexpr bool is_critical_block(bool is_pinned, uint32_t index, uint32_t blocks,
                                 WindowSize window) {
  return is_pinned || index < window.first || uint64_t{index} + window.last >= blocks;
}

}  // namespace shardkeep
