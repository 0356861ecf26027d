// Finds sessions by their owner's label (R22). The nodes name those that may have it, and each
// session's mark then says whether it does.
#pragma once

#include <string>
#include <vector>

#include "core/session/context/context.h"
#include "core/session/context/doubt.h"

namespace shardkeep {

// The result is sorted by name. A session whose end is lost is judged by what a salvage would find.
[[nodiscard]] PendingCall find_owned(Context& context, const std::string& prefix,
                                     const std::vector<std::string>& labels, Duration timeout,
                                     Callback<std::vector<Claim>> done);

}  // namespace shardkeep
