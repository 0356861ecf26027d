// Founds a cluster in a real etcd, for `shardkeep found` and `shardkeep up`.
#pragma once

#include <string>
#include <vector>

#include "core/catalog/founding.h"
#include "io/net/event_loop.h"

namespace shardkeep::cli {

// Throws unless etcd then has a cluster with that name, id and settings.
void found_cluster(EventLoop& loop, const std::vector<std::string>& etcd, Tls* tls,
                   const Founding& founding, Duration timeout);

}  // namespace shardkeep::cli
