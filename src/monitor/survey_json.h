// A survey as JSON, for `shardkeep status --json` and for the status page.
#pragma once

#include <boost/json/object.hpp>

#include "monitor/survey.h"

namespace shardkeep {

// Everything, with each node's counters and the names of sessions in trouble.
boost::json::object status_json(const ClusterSurvey& survey);
// Names no session, and says little of each node.
boost::json::object overview_json(const ClusterSurvey& survey);
boost::json::array troubles_json(const ClusterSurvey& survey);

// Where one session lives.
boost::json::object session_json(const wire::SessionView& view, const wire::Members& members);

}  // namespace shardkeep
