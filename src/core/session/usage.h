// Asks the cluster who uses its space. Names are those in the cluster, with their tenants.
#pragma once

#include "core/session/context/context.h"
#include "core/session/context/doubt.h"

namespace shardkeep {

[[nodiscard]] PendingCall ask_for_usage(Context& context, const std::string& prefix, UsageBy by,
                                        Duration timeout, Callback<Usage> done);

}  // namespace shardkeep
