// The part of `shardkeep status` that is about repair.
#pragma once

#include <string>

#include "io/monitor/cluster_report.h"

namespace shardkeep::cli {

std::string repair_as_text(const ClusterReport& cluster);

}  // namespace shardkeep::cli
