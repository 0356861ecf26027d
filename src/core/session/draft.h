// What the owner of a draft does beyond writing it: keeping it alive, and publishing or discarding
// it (R20). None of these has a deadline of its own.
#pragma once

#include "core/session/context/context.h"
#include "core/session/context/doubt.h"
#include "core/session/records/log.h"

namespace shardkeep {

// Touches the session again and again, so that it is neither taken for abandoned nor expires.
// `coming_ttl_ms` is a time to live that may take effect at any moment.
[[nodiscard]] Pending keep_draft_alive(Context& context, const Log& log,
                                       uint64_t coming_ttl_ms = 0);

// `doubt` is raised once the publication may take effect, and only kExists dispels it. A
// draft with a block that cannot be read is not published. After kExists or kLost it has been
// discarded. `on_progress` is that of check_wholeness. `on_named` gets the least generation that
// has come with the name (R22).
[[nodiscard]] Pending publish_draft(Context& context, const wire::SessionView& draft,
                                    const PublishOptions& options, Duration timeout,
                                    std::function<void()> on_progress,
                                    std::function<void(uint64_t)> on_named, Doubt& doubt,
                                    Callback<Ok> done);

// As discard_draft, for one that its creator has never tried to publish. It is deleted like a
// session, because only that mark lets its nodes free it at once (R13).
[[nodiscard]] Pending discard_unoffered_draft(Context& context, const Log& log, Callback<Ok> done);

}  // namespace shardkeep
