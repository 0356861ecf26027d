// What the nodes and etcd have of a family, for the tests of their side of forks.
#pragma once

#include "core/manifests/manifest_keys.h"
#include "core/store/storage.h"
#include "tests/scenarios/forks/family.h"
#include "wire/fork.h"

namespace shardkeep::sim {

// A block of a forkable session has twelve. The empty ones of truncations do not count.
inline uint64_t fragments_in(Cluster& s) {
  uint64_t fragments = 0;
  for (Node& node : s.nodes()) {
    if (!node.is_up()) continue;
    const Storage& store = node.server().store();
    for (const auto& [session, keys] : store.sessions()) {
      for (const HoldingKey key : keys) {
        const HoldingView& holding = *store.find(key);
        for (auto at = holding.record_from({}); at; at = holding.record_after(at->id))
          fragments += at->has_fragment && at->fragment_bytes > 0 ? 1 : 0;
      }
    }
  }
  return fragments;
}

inline Match writes_of(Cluster& s, std::string_view prefix) {
  const KeySpace& all = s.etcd().keys();
  for (const KvEntry& entry : all.range({"a", "z"}, all.revision()).entries) {
    if (const size_t at = entry.key.find(kManifestKeyPrefix); at != std::string::npos)
      return etcd_writes(entry.key.substr(0, at).append(prefix));
  }
  check(false, "there is a session, whose key shows the cluster's prefix");
  return nullptr;
}

inline uint64_t lost_blocks_in(Cluster& s) {
  uint64_t lost = 0;
  for (Node& node : s.nodes())
    lost += node.is_up() ? node.server().report().repair().lost_blocks() : 0;
  return lost;
}

// The keys of manifests, links and forks, without the cluster's prefix.
inline std::vector<std::string> session_keys_in(Cluster& s) {
  std::vector<std::string> keys;
  const KeySpace& all = s.etcd().keys();
  for (const KvEntry& entry : all.range({"a", "z"}, all.revision()).entries) {
    const size_t at = std::min(entry.key.find(kManifestKeyPrefix), entry.key.find(kForkKeyPrefix));
    if (at != std::string::npos) keys.push_back(entry.key.substr(at));
  }
  return keys;
}

inline void expect_all_to_be_freed(Family& s) {
  s.wait(kFreeingTakes);
  EXPECT_THAT(session_keys_in(s), testing::IsEmpty());
  EXPECT_EQ(fragments_in(s), 0);
}

inline std::string stored_name_of(const ScriptedSession& session) {
  return session.handle().log().manifest().name();
}

}  // namespace shardkeep::sim
