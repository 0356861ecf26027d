// Fits a local cluster to this machine: ports, memory, names and commands.
#pragma once

#include <vector>

#include "app/cli/commands.h"
#include "app/cli/local_cluster.h"
#include "io/file/file.h"

namespace shardkeep::cli {

struct ClusterLayout {
  LocalCluster cluster;     // Nothing runs yet.
  std::vector<File> ports;  // Keep other clusters off ours until its processes listen.
};

// Changes nothing. Prints a note wherever it departs from the defaults.
ClusterLayout lay_out_cluster(const UpOptions& options);

}  // namespace shardkeep::cli
