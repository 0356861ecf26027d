// The gateway's part in the forced deletion of a session whose manifest is damaged in etcd (R6).
// The manifest cannot say which slots to fence, so every member is asked for its own.
#pragma once

#include "core/catalog/manifests.h"

namespace shardkeep {

// Ends with CORRUPT and the remains, or with `otherwise` if the manifest is not damaged.
[[nodiscard]] Pending find_remains(Peers& peers, Manifests& manifests, const Membership& membership,
                                   const std::string& session, wire::Reply otherwise,
                                   std::function<void(wire::Reply)> done);

}  // namespace shardkeep
