// etcd's half of the one-time token that a clean stop leaves for the next start (R4).
#pragma once

#include "base/ids.h"
#include "catalog/catalog.h"

namespace shardkeep {

enum class StopToken : uint64_t {};  // Fresh and random for every stop.

// Call it once for a token, after the node has stopped answering.
[[nodiscard]] Pending leave_stop_token(Catalog& catalog, NodeId node, StopToken token,
                                       Callback<Ok> done);

// True for at most one call, ever: only then may the node keep its incarnation. After an error the
// token may be spent or not, and asking again is safe.
[[nodiscard]] Pending spend_stop_token(Catalog& catalog, NodeId node, StopToken token,
                                       Callback<bool> done);

// For each of at most Catalog::kMaxKeysPerGet nodes, whether it has left a token and not spent it.
// Only a hint: such a node was stopped on purpose, and is expected back with its memory.
[[nodiscard]] Pending find_stop_tokens(Catalog& catalog, const std::vector<NodeId>& nodes,
                                       Callback<std::vector<bool>> done);

}  // namespace shardkeep
