// Deletes an evictable session that has lost its majority for good (R12). The usual deletion needs
// that majority, so what a power cut has left on the other nodes would fill them for ever.
#pragma once

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

// So many slots must be gone (R8) that neither the open extent nor a reserved successor can have a
// majority again. Nobody can then use the session unless its manifest changes, and the manifest is
// deleted only if it has not. Ends with kNotFound if it was.
[[nodiscard]] Pending delete_remains(RepairContext& ctx, ManifestRead read,
                                     std::function<void(const Status&)> done);

}  // namespace shardkeep::repair
