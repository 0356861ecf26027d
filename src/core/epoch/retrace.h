// Brings a manifest from a snapshot into the present epoch (R8). It follows the rolls, and repeats
// the drops, that the session's slots remember and etcd has forgotten. The session then awaits an
// ordinary recovery.
//
// It changes nothing until every node that the manifest names has testified or has been forgotten.
// Nodes testify only within the epoch, so by then none of the session's earlier votes is left.
#pragma once

#include "core/catalog/manifests.h"
#include "core/flow/peers.h"
#include "wire/epoch.pb.h"

namespace shardkeep::epoch {

// Errors are kNotFound, and those of Manifests.
[[nodiscard]] Pending retrace(Peers& peers, Manifests& manifests, const Membership& membership,
                              wire::Retrace request, Callback<wire::Retraced> done);

}  // namespace shardkeep::epoch
