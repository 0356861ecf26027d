// Finishes a revival whose witnesses are still listed as untold (R18). Until then, the session's
// next resume depends on nodes that it may have left.
#pragma once

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

// `are_told` if the open extent has records, since their writer has seen to that.
[[nodiscard]] Pending finish_revival(RepairContext& ctx, const wire::Manifest& manifest,
                                     bool are_told, Callback<Ok> done);

}  // namespace shardkeep::repair
