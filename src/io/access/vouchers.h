// Vouchers prove that a node prepared the extent on which a tenant creates a session. Repair acts
// with a node's rights on whatever a manifest names, and quotas count the slots that nodes have
// agreed to. Without vouchers, a tenant could have another's data copied into its own session, or
// keep manifests that no node counts.
#pragma once

#include "io/crypto/token.h"
#include "wire/message.pb.h"

namespace shardkeep {

void add_voucher(const TokenKeys& keys, const wire::Prepare& asked, wire::Prepared& prepared);

// Removes the vouchers from the request, and returns whether they are valid.
[[nodiscard]] bool redeem_vouchers(const TokenKeys& keys, wire::Create& create);

}  // namespace shardkeep
