// A node starts only with the storage that it last had, unless a reboot has taken that (R23). Its
// folder says what that was, so a start is refused before it has changed anything, and without
// etcd. core/membership/claim.h covers a folder that is itself new or old.
#pragma once

#include <functional>
#include <vector>

#include "core/server/identity.h"

namespace shardkeep {

class Disk;
class Witness;

// With a disk it has nothing that a reboot changes, so the node starts even if its folder is full.
LastStart last_start_of(const Whereabouts& where, Incarnation incarnation, uint64_t handovers);

// Fails with kUnavailable, and says what to do, if the node lacks something. `disk` may be null.
Status check_storage(const IdentityRecord& record, const NodeIdentity& identity,
                     const Witness& witness, Disk* disk);

// For a node that fails that check. If etcd shows that nobody counts on its storage any more, as
// after a forget, the record is changed so that it passes. This ends within a few seconds.
[[nodiscard]] Pending release_storage_if_forgotten(Runtime runtime, std::vector<Kv*> etcd,
                                                   IdentityStore& folder,
                                                   std::function<void()> done);

}  // namespace shardkeep
