// Rebuilds a manifest of a snapshot from what the members hold (R8). The session then awaits an
// ordinary recovery. This is a pure function.
#pragma once

#include <set>

#include "core/epoch/findings.h"

namespace shardkeep::epoch {

struct Retraced {
  wire::Manifest manifest;  // Of the new epoch.
  wire::Mark end;           // Of its open extent, as the recovery will find it.
  // It does without writes or blocks, which nodes that etcd has no record of may have.
  bool gives_something_up = false;
  bool lacks_a_slot = false;  // Even one may have the fragment that some block needs.
};

// `traces` are the sum of what all `members` hold of that session.
Retraced retrace(const wire::Manifest& snapshot, const Traces& traces,
                 const std::set<NodeId>& members, uint64_t epoch);

// Makes a session that has vanished *lost*. Only the operator can know that no node is missing.
void give_up_late_nodes(wire::Manifest& vanished);

}  // namespace shardkeep::epoch
