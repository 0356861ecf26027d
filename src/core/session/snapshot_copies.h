// The two calls that write a snapshot's blocks anew, with their names, pins and versions: a rewind,
// and a fork that would have too many ancestors. Neither has a deadline of its own.
#pragma once

#include "core/session/forks.h"

namespace shardkeep {

// Reads the blocks in which the log differs from the snapshot, and gives the commit that restores
// them. Only the owner's own copies may enter the log meanwhile.
[[nodiscard]] Pending plan_rewind(Context& context, const Log& log, const Snapshot& to,
                                  Duration timeout, Callback<Change> done);

struct SnapshotCopy {
  Snapshot from;
  std::string name;
  CreateOptions options;
  Duration timeout{};  // For each step.
  std::function<void()> on_progress;
};
// The copy is a draft until it is whole. `doubt` is raised once that may get its name.
[[nodiscard]] Pending copy_snapshot(Context& context, SnapshotCopy how, Doubt& doubt,
                                    HandleCallback done);

}  // namespace shardkeep
