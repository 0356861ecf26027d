// A forkable session under the scenario's name, and its forks.
#pragma once

#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {

using Texts = std::vector<std::string>;

// Long enough for a steward to raise the horizon and to free what is behind it.
inline constexpr Duration kFreeingTakes = 3min;

class Family : public Scenario {
 public:
  using Scenario::Scenario;

  ScriptedSession parent(const Texts& blocks, CreateOptions options = {}) {
    options.forkable = true;
    ScriptedSession session = create("parent", options);
    for (const std::string& text : blocks) check(session.append(text).ok(), "it is appended");
    return session;
  }
  // Each name has a client of its own, unless `host` is given.
  Future<ScriptedSession> fork(const Snapshot& from, const std::string& name,
                               const CreateOptions& options = {}, const std::string& host = "") {
    return ScriptedSession::fork(client(host.empty() ? name : host), from, name, options);
  }
  // As a client reads them that has seen nothing yet.
  Texts blocks_of(const std::string& name) {
    return (*ScriptedSession::open(cold(), name)).blocks();
  }
  Texts blocks_of(const Snapshot& snapshot) {
    return (*ScriptedSession::open_snapshot(cold(), snapshot)).blocks();
  }
  std::vector<Snapshot> snapshots() { return *ScriptedSession::snapshots(client("lister"), kName); }
  Future<Ok> drop(const Snapshot& snapshot) {
    return ScriptedSession::drop(client("dropper"), snapshot);
  }
  Future<Ok> remove(const std::string& name) {
    return ScriptedSession::remove(client("remover"), name);
  }

  Client& cold() { return client("cold-" + std::to_string(++cold_clients_)); }
  wire::Manifest manifest_of(const ScriptedSession& session) {
    return manifest(session.handle().log().manifest().name()).value();
  }

 private:
  int cold_clients_ = 0;
};

// The names, classes and versions of its blocks.
inline auto descriptions(ScriptedSession session) {
  const Texts listed = session.blocks();
  std::vector<std::tuple<std::string, bool, uint64_t>> all;
  for (uint32_t index = 0; index < listed.size(); ++index) {
    const BlockInfo info = session.handle().info(index);
    all.emplace_back(info.name, info.critical, info.version);
  }
  return all;
}

}  // namespace shardkeep::sim
