// One node's metrics, in Prometheus's text format. docs/reference/metrics.md lists them.
#pragma once

#include <string>

#include "base/runtime.h"
#include "wire/message.pb.h"

namespace shardkeep {

// They are built from the node's report on request, so they cost the data path nothing.
std::string metrics_text(const wire::NodeReport& report, const wire::Members& members,
                         Duration longest_turn);

// Of the whole cluster.
std::string tenant_metrics_text(const wire::UsagePage& tenants);

}  // namespace shardkeep
