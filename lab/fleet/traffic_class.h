// Which connection a request takes, and which queue of a link with priorities. Its reply takes the
// same. Keep both in step with the real transport's RPC client.
#pragma once

#include "lab/fleet/network.h"
#include "wire/transport.h"

namespace shardkeep::fleet {

inline constexpr size_t kConnectionsPerPeer = 3;

inline size_t connection_for(const wire::Request& request, const CallBuffers& buffers) {
  return is_background(request.priority()) ? 2 : buffers.payload.empty() ? 0 : 1;
}

// The real transport sets no DSCP marks.
inline Queue queue_for(const wire::Request& /*request*/) { return Queue::kUnmarked; }

}  // namespace shardkeep::fleet
