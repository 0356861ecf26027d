// The steps of docs/operating/incidents.md for a rollback of etcd.
#pragma once

#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {

// Under a new token. Nodes and clients are left as they are.
inline void roll_etcd_back(Scenario& s, Revision backup) {
  s.etcd().roll_back_to(backup);
  s.etcd().renew_id();
}

inline void start_all_that_are_down(Scenario& s) {
  for (Node& node : s.nodes()) {
    if (!node.is_up()) node.start();
  }
}

// `shardkeep accept-restore`, in a new process that has every node as a seed.
inline Future<epoch::Acceptance> accept_rollback(Scenario& s, epoch::AcceptOptions options = {}) {
  if (options.cluster == ClusterId{}) options.cluster = s.id();
  if (options.seeds.empty()) {
    for (Node& node : s.nodes()) options.seeds.push_back(node.host().address);
  }
  const Future<epoch::Acceptance> future(s.world());
  Client& client = s.client("restorer");
  client.restart();
  client.accept_rollback(std::move(options), future.callback());
  return future;
}

// The whole procedure, after everything has been down. Nodes that were down start with the others.
inline epoch::Acceptance go_through_a_rollback(Scenario& s, Revision backup) {
  for (Client& client : s.clients()) client.restart();
  for (Node& node : s.nodes()) node.crash();
  s.wait(1min);
  roll_etcd_back(s, backup);
  start_all_that_are_down(s);
  s.wait(5s);
  epoch::Acceptance acceptance = *accept_rollback(s);
  if (acceptance.awaits_newer_nodes || !acceptance.held_back.empty())
    acceptance = *accept_rollback(s, {.without_newer_nodes = true});
  if (!acceptance.lost_for_now.empty())
    acceptance.lost_for_now = (*accept_rollback(s, {.without_newer_nodes = true})).lost_for_now;
  EXPECT_THAT(acceptance.left, testing::IsEmpty());
  return acceptance;
}

// The sessions of the snapshot that the command names, for whatever reason.
inline std::set<std::string> listed_in(epoch::Acceptance acceptance) {
  std::set<std::string> names = std::move(acceptance.cut_short);
  names.merge(acceptance.held_back);
  names.merge(acceptance.lost);
  for (const auto& [name, blocks] : acceptance.incomplete) names.insert(name);
  return names;
}

// What a new handle reads, provided that it says that writes may be missing.
inline std::vector<std::string> recovered_blocks(Scenario& s, const std::string& client = "after") {
  const Future<ScriptedSession> resumed = s.resume(client);
  if (!resumed.ok()) return {"a resume ends " + resumed.outcome()};
  const wire::Manifest& manifest = (*resumed).handle().log().manifest();
  if (manifest.recoveries() == 0 || manifest.recoveries_were_exact())
    return {"it claims to be whole"};
  return (*resumed).blocks();
}

// Neither served, nor told that it is lost or gone, on which it might discard the session.
template <typename T>
bool is_put_off(const Future<T>& call) {
  return call.wait().is(ErrorCode::kUnavailable) || call.wait().is(ErrorCode::kLostForNow);
}

}  // namespace shardkeep::sim
