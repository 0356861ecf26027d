// Repair acts with a node's rights on whatever a manifest names, and quotas count the slots that
// nodes have agreed to. So a tenant may create a session only on an extent that a node prepared.
// Otherwise it could have another's data copied into its own session, or keep manifests that no
// node counts.
#pragma once

#include "io/crypto/token.h"
#include "wire/message.pb.h"

namespace shardkeep {

void add_voucher(const TokenKeys& keys, const wire::Prepare& asked, wire::Prepared& prepared);

// Takes the vouchers out, and says whether the request may go on.
[[nodiscard]] bool redeem_vouchers(const TokenKeys& keys, wire::Create& create);

}  // namespace shardkeep
