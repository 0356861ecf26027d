// Which connection a request takes, and which queue of a link with priorities. Its reply takes the
// same.
#pragma once

#include "lab/fleet/network.h"
#include "wire/transport.h"

namespace shardkeep::fleet {

inline constexpr size_t kConnectionsPerPeer = kTrafficClasses;

inline size_t connection_for(const wire::Request& request) {
  return static_cast<size_t>(class_of(request.priority()));
}

inline Queue queue_for(const wire::Request& request) {
  const uint8_t mark = kDefaultDscp[connection_for(request)];
  if (mark >= 32) return Queue::kCs4AndAbove;
  if (mark >= 16) return Queue::kCs2AndCs3;
  return mark == 0 ? Queue::kUnmarked : Queue::kCs1AndLe;
}

}  // namespace shardkeep::fleet
