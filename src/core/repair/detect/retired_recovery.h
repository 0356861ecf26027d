// Recovers a retired session whose end is lost (F4). Nobody writes to it, and no recovery cuts a
// snapshot short (F6). So that needs no operator, and without it the snapshots' blocks in the open
// extent would never be repaired.
#pragma once

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

[[nodiscard]] Pending recover_retired(RepairContext& ctx, const std::string& session,
                                      std::function<void()> done);

}  // namespace shardkeep::repair
