// What an operator does to a simulated cluster.
#pragma once

#include "io/monitor/repair_totals.h"
#include "tests/scenarios/scenario.h"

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

// The procedure of incidents.md. Nodes that are down start with the others.
inline void restore_etcd(Scenario& s, Revision backup) {
  for (Client& client : s.clients()) client.restart();
  for (Node& node : s.nodes()) node.crash();
  s.wait(1min);
  s.etcd().restore_backup(backup);
  s.etcd().renew_id();
  for (Node& node : s.nodes()) {
    node.settings().trust_catalog = true;
    node.start();
  }
  s.wait(10s);
}

}  // namespace shardkeep::sim
