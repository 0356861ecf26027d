// The notice that a node leaves in etcd when it is stopped on purpose, so that repair waits longer
// for it. It is only a hint, and it is never withdrawn: the node's next registration outdates it.
#pragma once

#include "base/ids.h"
#include "core/catalog/catalog.h"

namespace shardkeep {

[[nodiscard]] Pending leave_stop_notice(Catalog& catalog, NodeId node, Callback<Ok> done);

// For each of at most Catalog::kMaxKeysPerGet nodes, the revision of its latest notice, or 0.
[[nodiscard]] Pending find_stop_notices(Catalog& catalog, const std::vector<NodeId>& nodes,
                                        Callback<std::vector<Revision>> done);

}  // namespace shardkeep
