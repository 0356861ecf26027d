// Proves that nothing is left of a session: neither its open extent nor a reserved successor can
// ever have a majority again, and no extent has the k slots that it takes to read a block.
#pragma once

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

// A slot is lost only if its own node says so, or was forgotten. A node that is down or silent may
// still have it.
[[nodiscard]] Pending prove_total_loss(RepairContext& ctx, ManifestRead read,
                                       std::function<void(bool proven)> done);

}  // namespace shardkeep::repair
