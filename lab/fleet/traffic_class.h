// Which connection a request takes, and which queue of a link with priorities.
#pragma once

#include "lab/fleet/network.h"
#include "wire/transport.h"

namespace shardkeep::fleet {

inline constexpr size_t kConnectionsPerPeer = kTrafficClasses;

inline size_t connection_for(const Host& callee, TrafficClass traffic) {
  return kConnectionsPerPeer * callee.index + static_cast<size_t>(traffic);
}

inline Queue queue_for(TrafficClass traffic) {
  const uint8_t mark = mark_of(traffic, kDefaultDscp);
  if (mark >= 32) return Queue::kCs4AndAbove;
  if (mark >= 16) return Queue::kCs2AndCs3;
  return mark == 0 ? Queue::kUnmarked : Queue::kCs1AndLe;
}

}  // namespace shardkeep::fleet
