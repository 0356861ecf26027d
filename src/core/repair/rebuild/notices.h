// Keeps a swap from taking away parity that some steward has called protected (R2,
// spec/notices.pml). The two meet in the votes of the open extent, which outlast restarts:
//  - A clearance gives notice to a majority, and only then checks the length and lists the slots.
//  - A verdict lists the slots, and only then hears a majority's notices.
// So the verdict knows which nodes may go, or the clearance sees the truncation and the parity.
#pragma once

#include "core/repair/context/repair_context.h"
#include "core/session/records/block_class.h"

namespace shardkeep::repair {

inline bool has_a_window(const wire::Manifest& manifest) {
  const WindowSize window = protected_window_of(manifest);
  return (window.first > 0 || window.last > 0) && !manifest.has_forkable();
}

// Ends with whether a majority has the notice, and the session still had `blocks` blocks after
// that. Here and below, the view must outlive the work.
[[nodiscard]] Pending give_notice(RepairContext& ctx, const wire::SessionView& view,
                                  const wire::Notice& notice, uint32_t blocks,
                                  std::function<void(bool)> done);

// Ends with every notice that was given before this call, or with kUnavailable.
[[nodiscard]] Pending hear_notices(RepairContext& ctx, const wire::SessionView& view,
                                   Callback<wire::Notice> done);

// Ends with true only if no truncation before this call has left the session's window over blocks
// that are bulk at a length of `blocks`.
[[nodiscard]] Pending check_length(RepairContext& ctx, const wire::SessionView& view,
                                   uint32_t blocks, std::function<void(bool)> done);

}  // namespace shardkeep::repair
