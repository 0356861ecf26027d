// What the tests of the critical window look at: the blocks' classes, and their fragments.
#pragma once

#include "sim/cluster/arena_snapshot.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {

inline std::vector<bool> classes_of(const ScriptedSession& session) {
  const Table& table = session.handle().log().table();
  std::vector<bool> is_critical(table.size());
  for (uint32_t i = 0; i < table.size(); ++i) is_critical[i] = table.info(i).critical;
  return is_critical;
}

// For each block, in how many racks it has a fragment. The handle must know the blocks' records.
inline std::vector<int> racks_of(Cluster& cluster, const ScriptedSession& session) {
  const Log& log = session.handle().log();
  const wire::Manifest manifest = cluster.manifest(log.manifest().name()).value();
  const ArenaSnapshot snapshot(cluster);
  std::vector<int> racks;
  log.table().for_each_version([&](const Version& version) {
    racks.push_back(snapshot.racks_with(*find_extent(manifest, version.extent), version.record()));
  });
  return racks;
}

// "protected", "unprotected", or the name of the truncation's error.
inline Future<std::string> truncation(ScriptedSession& session, uint32_t blocks,
                                      Duration timeout = kScriptTimeout) {
  Future<std::string> future(session.client().process().world());
  Handle& handle = session.handle();
  handle.change({.kind = Change::Kind::kTruncate, .index = blocks}, timeout,
                [&handle, done = future.callback()](const Result<uint32_t>& cut) {
                  if (!cut) return done(std::string(name_of(cut.error().code)));
                  done(std::string(handle.is_window_protected() ? "protected" : "unprotected"));
                });
  return future;
}

inline Future<Ok> protection(ScriptedSession& session, Duration timeout = kScriptTimeout) {
  Future<Ok> future(session.client().process().world());
  session.handle().await_protection(timeout, future.callback());
  return future;
}

}  // namespace shardkeep::sim
