// Finds the session that has a snapshot. No call has a deadline of its own, and each ends with
// kNotFound if the snapshot has gone.
#pragma once

#include "core/session/context/context.h"
#include "shardkeep/snapshot.h"

namespace shardkeep {

// The view is current.
[[nodiscard]] Pending look_up_snapshot(Context& context, const Snapshot& snapshot,
                                       Callback<wire::SessionView> done);
// The view has its ancestors. It is current, unless etcd's majority is slow to answer.
[[nodiscard]] Pending look_up_for_reading(Context& context, const Snapshot& snapshot,
                                          Callback<wire::SessionView> done);

// For a fork, whose own write to etcd decides whether the snapshot is still there. It counts as a
// use of the parent (R12). A process's forks of one snapshot share their requests.
[[nodiscard]] Pending use_parent(Context& context, const Snapshot& snapshot, Callback<Parent> done);

}  // namespace shardkeep
