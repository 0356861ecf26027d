// The gateway's part in the forced deletion of a session whose manifest is damaged in etcd (R6).
// The manifest cannot say which slots to fence, so every member is asked for its own.
#pragma once

#include "core/catalog/manifests.h"

namespace shardkeep {

// Why a forced deletion waits, whether or not the manifest is damaged.
inline constexpr const char* kMayLiveOnElsewhere =
    "a member of etcd is silent, behind or missing from the nodes' `etcd` setting, and many nodes "
    "are silent too, so the session could live on behind a partition: bring that member back, or "
    "`shardkeep forget` those nodes";

// Ends with CORRUPT and the remains, or with `otherwise` if the manifest is not damaged.
[[nodiscard]] Pending find_remains(Peers& peers, Manifests& manifests, const Membership& membership,
                                   const std::string& session, wire::Reply otherwise,
                                   std::function<void(wire::Reply)> done);

}  // namespace shardkeep
