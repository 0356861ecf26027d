// The forced deletion of a session whose manifest is damaged in etcd (R6).
#pragma once

#include "core/session/context/context.h"

namespace shardkeep {

// Removes the damaged value, and then sends a deletion notice to the slots that the gateway has
// found. Ends once each has answered or failed.
[[nodiscard]] Pending erase_damaged(Context& context, const std::string& name,
                                    wire::Remains remains, Callback<Ok> done);

}  // namespace shardkeep
