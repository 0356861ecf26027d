// Finds where a session's log ends: R5, R8, and the read-only half of R10. It follows closed marks
// and the manifest to the extent that is really open, finishes a deletion that a mark has
// decided, and revives a session whose majority is left only on disks (R18).
#pragma once

#include "core/session/context/context.h"
#include "core/session/log/proposer.h"
#include "core/session/records/log.h"

namespace shardkeep {

// Keeps trying until it is cancelled, or ends with an error. kNotFound means that the session was
// deleted, and kFenced that it has another owner. kLost means that the open extent can never have a
// majority again, or that a rollback of etcd may have undone its successor. kLostForNow means
// that it has had none for a few seconds while the catalog answers. A deletion whose mark has been
// sent ends with kInDoubt in place of either.
[[nodiscard]] Pending find_log_end(Context& context, wire::SessionView view, log_end::Action action,
                                   Callback<LogEnd> done);

Error fenced_error();
// What an owner is told once its session is not found.
Error fenced_by(const Error& not_found);
Error recovered_error();

}  // namespace shardkeep
