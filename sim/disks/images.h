// What the nodes' disks would have after a power cut at this instant.
#pragma once

#include "core/session/records/table.h"
#include "sim/cluster/cluster.h"

namespace shardkeep::sim::disks {

// The slots of which some disk has an intact fragment of that record.
int slots_with_fragment(Cluster& cluster, const Version& version);
// Those of which some disk has a mark that is at least as high.
int slots_with_mark(Cluster& cluster, ExtentId extent, const wire::Mark& mark);

}  // namespace shardkeep::sim::disks
