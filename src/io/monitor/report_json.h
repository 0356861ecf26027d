// A cluster's report as JSON, for `shardkeep status --json` and for the status page.
#pragma once

#include <boost/json/object.hpp>

#include "io/monitor/cluster_report.h"

namespace shardkeep {

// Everything, with each node's counters and the names of sessions in trouble.
boost::json::object status_json(const ClusterReport& cluster);
// Leaves out sessions' names, and has only a summary of each node.
boost::json::object overview_json(const ClusterReport& cluster);
boost::json::array troubles_json(const ClusterReport& cluster);

// Where one session lives.
boost::json::object session_json(const wire::SessionView& view, const wire::Members& members);

}  // namespace shardkeep
