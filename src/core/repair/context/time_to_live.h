// How long a node must have seen a session unused before it may expire or evict it.
#pragma once

#include <algorithm>
#include <optional>

#include "base/runtime.h"
#include "core/paxos/ttl.h"
#include "wire/cluster.pb.h"
#include "wire/fork.h"

namespace shardkeep::repair {

// A touch reaches some slots later than the steward. If they judged by its time exactly, they would
// call off most deletions.
inline constexpr Duration kTouchSpread = 100ms;

// A promised time, with some slack for that, and for clocks that run at different rates.
inline Duration with_clock_slack(uint64_t ms) {
  constexpr uint64_t kLongestMs = uint64_t{1} << 41;  // 70 years. A Time holds no more than 290.
  ms = std::min(ms, kLongestMs);
  return std::chrono::milliseconds(ms + ms / 64) + kTouchSpread;
}

// Empty if the session never expires. The mark may be left out only if it is lost (R12).
inline std::optional<Duration> time_to_live(const wire::Manifest& manifest,
                                            const wire::Mark& mark = {}) {
  const uint64_t ms = ttl_of(manifest, mark).ms();
  return ms == 0 || is_retired(manifest) ? std::nullopt : std::optional(with_clock_slack(ms));
}

// How long an evictable session is safe after a use.
inline uint64_t min_idle_ms(const wire::RepairSettings& settings) {
  constexpr uint64_t kDefaultMs = 60'000;
  return settings.min_idle_ms() == 0 ? kDefaultMs : settings.min_idle_ms();
}

}  // namespace shardkeep::repair
