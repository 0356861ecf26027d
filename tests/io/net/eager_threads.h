// Makes an event loop use all its worker threads on any machine and at any load.
#pragma once

#include "io/net/event_loop.h"

namespace shardkeep::net {

inline const LoopOptions kEagerThreads{.threads = {.most_threads = 4, .busy_share = 1e-9}};

// Returns once the loop has measured its load, and so shares its next large job.
inline void start_workers(EventLoop& loop) {
  while (loop.runtime().executor.run(
             kMiB, [] {}, [] {}) == nullptr)
    continue;
}

}  // namespace shardkeep::net
