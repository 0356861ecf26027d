// Proves that nothing is left of a session: neither its open extent nor a reserved successor can
// ever have a majority again, and no extent has the k slots that it takes to read a block.
#pragma once

#include <set>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

// The nodes that have a member record in etcd, without those that were forgotten or replaced.
struct RegisteredNodes {
  std::set<NodeId> nodes;
  Revision as_of = 0;
};
[[nodiscard]] Pending read_registered_nodes(Catalog& catalog, const Membership& membership,
                                            Callback<RegisteredNodes> done);

// A slot is lost only if its own node says so, or is no member any more. A node that is down or
// silent may still have it. `registered` outlives the operation.
[[nodiscard]] Pending prove_total_loss(RepairContext& ctx, ManifestRead read,
                                       const RegisteredNodes& registered,
                                       std::function<void(bool proven)> done);

}  // namespace shardkeep::repair
