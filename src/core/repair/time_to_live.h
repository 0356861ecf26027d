// How long a node must have seen a session unused before it may expire it.
#pragma once

#include <algorithm>
#include <optional>

#include "base/runtime.h"
#include "wire/log.pb.h"

namespace shardkeep::repair {

// Empty if the session never expires. The result has some slack, for clocks that run at different
// rates.
inline std::optional<Duration> time_to_live(const wire::Manifest& manifest) {
  constexpr uint64_t kLongestMs = uint64_t{1} << 41;  // 70 years. A Time holds no more than 290.
  const uint64_t ms = std::min(manifest.ttl_ms(), kLongestMs);
  if (ms == 0) return std::nullopt;
  return std::chrono::milliseconds(ms + ms / 64 + 100);
}

}  // namespace shardkeep::repair
