// How many connections an event loop keeps. The limits follow from the process's limit on open
// files, so that no process needs that raised to be safe
// (journal/decisions/network/connections.md).
#pragma once

#include <cstddef>

#include "base/runtime.h"

namespace shardkeep::net {

struct ConnectionLimits {
  // At this many outgoing connections, the one that has been idle longest makes room for a new one.
  // The loops of a process share this number.
  size_t outgoing;
  // Beyond this many incoming connections, the server asks the client that it has not heard from
  // for longest to close its own.
  size_t incoming;
  // At this many, including those that are anonymous or about to close, it accepts no more.
  size_t accepted;
};

// Both read the limit on open files as it is now.
ConnectionLimits limits_of_client();
ConnectionLimits limits_of_node();

// Has the kernel make room for the descriptors of that many connections now. Otherwise it doubles
// its table whenever that is full, which stops a process with several threads for some 30 ms. All
// nodes would meet that at the same time, when repair opens its connections.
void reserve_descriptors(const ConnectionLimits& limits);
// The same for a client, which would meet it when a failure makes it dial. Only the first call in a
// process does anything. The wait falls on another thread, which inherits the caller's blocked
// signals. Destroying the result waits for that thread.
[[nodiscard]] Pending reserve_descriptors_aside();

}  // namespace shardkeep::net
