// How many threads an event loop may use for its work on bytes. See worker_pool.h.
#pragma once

#include <cstddef>

namespace shardkeep::net {

struct ThreadLimits {
  size_t most_threads = 1;  // Including the loop's own.
  // Workers are used once the threads together are busy for this share of one thread's time.
  double busy_share = 0.75;
  // Whether waiting for a core counts as being busy. That speeds up resumes on busy hosts, and is
  // on for clients. In nodes it doubled the time of working sessions' reads
  // (journal/decisions/network/worker-pool.md).
  bool makes_up_for_waits = false;
};

// How many cores this thread is allowed to run on.
size_t usable_cores();

}  // namespace shardkeep::net
