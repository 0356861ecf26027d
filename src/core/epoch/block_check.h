// Counts the blocks of a retraced session that cannot be read, before etcd takes its manifest (R8).
// It builds the log from every slot's headers, as a reader does, but fetches no fragment: one
// command could not read a whole cluster.
#pragma once

#include <map>

#include "core/epoch/retrace.h"
#include "core/flow/peers.h"

namespace shardkeep::epoch {

// Fails as kUnavailable if a member does not answer.
[[nodiscard]] Pending count_missing_blocks(Peers& peers, const Retraced& retraced,
                                           const std::map<NodeId, Address>& members,
                                           Callback<uint32_t> done);

}  // namespace shardkeep::epoch
