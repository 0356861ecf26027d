// Repair acts with a node's rights on whatever a manifest names, and quotas count the slots that
// nodes have agreed to. So a tenant may publish an extent only as a node prepared it. Otherwise it
// could have another's data copied into its own session, or keep manifests that no node counts.
#pragma once

#include "trust/token.h"
#include "wire/message.pb.h"

namespace shardkeep {

void add_voucher(const TokenKeys& keys, const wire::Prepare& asked, wire::Prepared& prepared);

// These take the vouchers out, and say whether the request may go on.
[[nodiscard]] bool redeem_vouchers(const TokenKeys& keys, wire::Create& create);
[[nodiscard]] bool redeem_voucher(const TokenKeys& keys, wire::Seal& seal);

}  // namespace shardkeep
