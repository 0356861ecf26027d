// What an operator does to a simulated cluster.
#pragma once

#include "io/monitor/repair_totals.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {

// What `shardkeep status` shows.
inline ClusterReport status(Scenario& s) {
  Request request;
  request.mutable_list_members();
  Client& client = s.client("operator");
  Node& asked = *std::ranges::find_if(s.nodes(), &Node::is_answering);
  const Future<ClusterReport> report(s.world());
  const Pending collecting =
      collect_report(client.process().runtime(), client.process(),
                     ask(client, asked, request).members(), report.callback());
  return *report;
}

inline Future<Recovery> recover(Scenario& s, RecoverOptions options = {}) {
  const Future<Recovery> future(s.world());
  s.client("operator").recover(kName, options, kScriptTimeout, future.callback());
  return future;
}

}  // namespace shardkeep::sim
