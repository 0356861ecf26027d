// One node's metrics, in Prometheus's text format. docs/reference/metrics.md lists them.
#pragma once

#include <string>

#include "base/runtime.h"
#include "wire/message.pb.h"

namespace shardkeep {

// They are made from the node's report when somebody asks, so the data path pays nothing for them.
std::string metrics_text(const wire::NodeReport& report, const wire::Members& members,
                         Duration longest_turn);

}  // namespace shardkeep
