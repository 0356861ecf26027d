// The process around a Server: its disk, its memory, its sockets and its signals.
#pragma once

#include "app/daemon/config.h"
#include "shardkeep/result.h"

namespace shardkeep {

// Serves until SIGTERM or SIGINT, and then stops cleanly; a second signal stops it at once. Fails
// only while starting. An etcd that does not answer is waited for.
void run_node(const NodeConfig& given);

}  // namespace shardkeep
