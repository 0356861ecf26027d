// The part of `shardkeep status` that is about repair: the sum of what the stewards report.
#pragma once

#include <boost/json/object.hpp>
#include <string>

#include "cli/survey.h"

namespace shardkeep::cli {

boost::json::object repair_as_json(const ClusterSurvey& survey);
std::string repair_as_text(const ClusterSurvey& survey);

}  // namespace shardkeep::cli
