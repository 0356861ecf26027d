// A node's claim on its host's cores.
//
// Every read and resume waits for the slowest of its holders, so a node must not queue behind
// programs that never sleep. But where cores are usually free, only a burst of resumes uses them
// up, and a node that went first then would starve the working sessions' clients on its host.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// For all threads of the process. Throws FatalError if that is not allowed.
void set_nice(int nice);

// Raises the process's priority for as long as its cores are busy all the time. It does nothing if
// that is not allowed, or if the process was started with another nice value than 0. Nor does it
// for a while after this host's etcd was slow, because nodes must not starve what they wait for.
// Nor if the host has so many nodes that they could starve their own clients.
[[nodiscard]] Pending go_first_while_busy(Clock& clock, std::function<Time()> etcd_was_slow_at,
                                          std::function<size_t()> nodes_here);

}  // namespace shardkeep
