// Fences a session whose manifest is damaged in etcd, so that it can be deleted (R8). The manifest
// cannot say where the slots are, so every member is asked for its own.
#pragma once

#include "core/manifests/manifests.h"

namespace shardkeep {

// Ends with OK once no extent of that name can have a majority, or if the value of that revision is
// gone. REFUSED names the nodes that must be started or forgotten first, and has changed nothing.
// Otherwise it is UNAVAILABLE.
[[nodiscard]] Pending fence_damaged(Peers& peers, Manifests& manifests,
                                    const Membership& membership, const std::string& session,
                                    Revision damaged_at, std::function<void(wire::Reply)> done);

}  // namespace shardkeep
