// Finds out whether a client's seeds are plainly wrong, so that its calls need not wait in vain.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "io/net/event_loop.h"

namespace shardkeep {

// After a grace for nodes that are just starting, it dials each seed. If all of them refuse, and no
// node has ever answered this loop, it ends with an error. Otherwise it ends with Ok: a seed that
// is silent may be behind a passing outage, and so may one that has answered before.
[[nodiscard]] Pending check_seeds(EventLoop& loop, std::vector<Address> seeds, Callback<Ok> done);

bool has_been_answered(EventLoop& loop);

}  // namespace shardkeep
