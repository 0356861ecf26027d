// The part of `shardkeep status` that is about repair.
#pragma once

#include <string>

#include "monitor/survey.h"

namespace shardkeep::cli {

std::string repair_as_text(const ClusterSurvey& survey);

}  // namespace shardkeep::cli
