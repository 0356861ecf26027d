// Tells a forked child from its parent. A stream asks for every block, so it makes no system call.
#pragma once

#include <sys/types.h>

namespace shardkeep {

// As getpid.
pid_t process_id();

}  // namespace shardkeep
