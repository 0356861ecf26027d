// The calls of the public Client on snapshots (F1 to F5). Handle takes one, and rewinds to one.
// `Snapshot::session` is the session's name in the cluster, as in sessions.h.
#pragma once

#include "core/session/sessions.h"
#include "shardkeep/snapshot.h"

namespace shardkeep {

// As create_session, for a session that starts with the snapshot's blocks.
[[nodiscard]] PendingCall fork_session(Context& context, const Snapshot& from,
                                       const std::string& name, const CreateOptions& options,
                                       Duration timeout, HandleCallback done);
// The handle is read-only, and never changes.
[[nodiscard]] PendingCall open_snapshot(Context& context, const Snapshot& snapshot,
                                        Duration timeout, HandleCallback done);
// Oldest first.
[[nodiscard]] PendingCall list_snapshots(Context& context, const std::string& name,
                                         Duration timeout, Callback<std::vector<Snapshot>> done);
[[nodiscard]] PendingCall delete_snapshot(Context& context, const Snapshot& snapshot,
                                          Duration timeout, Callback<Ok> done);

}  // namespace shardkeep
