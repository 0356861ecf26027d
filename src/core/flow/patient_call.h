// A question to a node that is waited for while it is only slow (R11).
#pragma once

#include "core/flow/peers.h"

namespace shardkeep {

// Ends with the node's reply, or with UNREACHABLE once the node has been given up. A question that
// is lost on the way is asked again. The view says what the other nodes believe of this one.
[[nodiscard]] Pending ask_patiently(Peers& peers, const wire::SessionView& view, NodeId node,
                                    wire::Request request, ReplyHandler done);

}  // namespace shardkeep
