// Deletes an evictable session that has lost its majority for good (R12). The usual deletion needs
// that majority, so what a power cut has left on the other nodes would fill them for ever.
#pragma once

#include <optional>

#include "core/repair/detect/total_loss.h"

namespace shardkeep::repair {

// etcd's member records, which all deletions share until the members change.
struct KnownRecords {
  std::optional<RegisteredNodes> registered;
  uint64_t members_version = 0;
};

// A vote is lost if its node says so itself, or has been forgotten or replaced. So many must be
// lost that neither the open extent nor a reserved successor can have a majority again. Nobody can
// then use the session unless its manifest or one of those members' records changes, and the
// manifest is deleted only if none has. Ends with kNotFound if it was. `records` outlives the
// operation.
[[nodiscard]] Pending delete_remains(RepairContext& ctx, Catalog& catalog, KnownRecords& records,
                                     ManifestRead read, std::function<void(const Status&)> done);

}  // namespace shardkeep::repair
