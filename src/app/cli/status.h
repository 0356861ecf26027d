// The command `shardkeep status`, which prints a cluster's report.
#pragma once

#include "shardkeep/client.h"

namespace shardkeep::cli {

struct StatusOptions {
  bool json = false;
  bool watch = false;
};

// Fails only if no seed answers.
void run_status(const ClientOptions& cluster, const StatusOptions& options);

}  // namespace shardkeep::cli
