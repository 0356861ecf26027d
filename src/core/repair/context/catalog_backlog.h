// Estimates how long etcd needs for the manifest changes that failures call for, and gives each
// session its turn within that time. One event can damage thousands of sessions at once.
#pragma once

#include <set>

#include "core/holder/manifest_cache.h"
#include "core/repair/context/health.h"

namespace shardkeep::repair {

// Every node hears of the same failures, and takes each failed node to be in as many open extents
// as it is itself. So all of them come to about the same estimate without exchanging a message.
class CatalogBacklog {
 public:
  CatalogBacklog(const Clock& clock, const Membership& membership, const ManifestCache& cache,
                 const Health& health)
      : clock_(clock), membership_(membership), cache_(cache), health_(health) {}

  // Takes the nodes that Health reports as changed.
  void on_health(const std::set<NodeId>& nodes);

  // When to roll a damaged session and name its new holders, after which its blocks are rebuilt.
  Time turn_to_rebuild(SessionId session) const;
  // Whether the damage is such that changes should share their transactions.
  bool is_large() const { return clock_.now() < large_until_; }

 private:
  const Clock& clock_;
  const Membership& membership_;
  const ManifestCache& cache_;
  const Health& health_;
  std::set<NodeId> down_;  // As of the last call of `on_health`.
  // By this time, all known damage has had its turn.
  Time ends_{};
  Time large_until_{};
};

}  // namespace shardkeep::repair
