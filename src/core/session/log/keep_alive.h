// Touches a session again and again, for an owner that is at work and sends no marks. So the
// session does not expire, and is neither evicted nor taken for an abandoned draft (R12).
#pragma once

#include <optional>

#include "core/session/context/context.h"
#include "core/session/records/log.h"

namespace shardkeep {

struct Touches {
  Duration longest_period{};                 // It is at most a third of the time to live, too.
  std::optional<Duration> first_after = {};  // By default, one period.
  uint64_t coming_ttl_ms = 0;                // A time to live that may take effect at any moment.
};

[[nodiscard]] Pending keep_alive(Context& context, const Log& log, Touches touches);

}  // namespace shardkeep
