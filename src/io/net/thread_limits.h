// How many threads an event loop may use for its work on bytes. See worker_pool.h.
#pragma once

#include <cstddef>

namespace shardkeep::net {

struct ThreadLimits {
  size_t most_threads = 1;  // Including the loop's own.
  // Another thread is used once each has been busy for this share of the time.
  double busy_share = 0.75;
};

// How many cores this thread is allowed to run on.
size_t usable_cores();

}  // namespace shardkeep::net
