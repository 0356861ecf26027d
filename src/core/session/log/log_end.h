// Finds where a session's log ends: R5, R8, and the read-only half of R10. It follows closed marks
// and the manifest to the extent that is really open, and finishes a deletion that a mark has
// decided.
#pragma once

#include "core/session/context/context.h"
#include "core/session/context/doubt.h"
#include "core/session/log/proposer.h"
#include "core/session/records/log.h"

namespace shardkeep {

// Keeps trying until it is cancelled, or ends with an error. kNotFound means that the session was
// deleted, and kFenced that it has another owner. kLost means that the open extent can never have a
// majority again, or that a rollback of etcd may have undone its successor. kLostForNow means
// that it has had none for a few seconds while the catalog answers. `doubt` is raised when a mark
// leaves that would delete the session.
[[nodiscard]] Pending find_log_end(Context& context, wire::SessionView view, log_end::Action action,
                                   Callback<LogEnd> done, Doubt* doubt = nullptr,
                                   SlotCaller for_promises = {});

// The same for a Delete or a DeleteIfUnused. The result is empty once the session is gone.
[[nodiscard]] Pending delete_by_mark(Context& context, wire::SessionView view,
                                     log_end::Action deletion, Callback<std::optional<LogEnd>> done,
                                     Doubt* doubt = nullptr);

inline constexpr const char* kMayBeDeleted = "it may yet be deleted, so try again";

Error fenced_error();
// What an owner is told once its session is not found.
Error fenced_by(const Error& not_found);
Error recovered_error();
Error went_back_error();           // R25.
Error awaits_an_exact_recovery();  // R27.

}  // namespace shardkeep
