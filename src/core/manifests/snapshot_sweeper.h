// Removes dropped snapshots to which no fork refers, and a retired manifest after its last (F3,
// F4). Any node may do that at any time, because a dropped snapshot gains no fork.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "core/catalog/catalog.h"

namespace shardkeep {

class Manifests;

class SnapshotSweeper {
 public:
  SnapshotSweeper(Runtime runtime, Catalog& catalog, Manifests& manifests)
      : runtime_(runtime), catalog_(catalog), manifests_(manifests) {}

  // Calls that come close together share a sweep. One that fails is not repeated. With
  // `checks_forks` it also looks for keys whose fork is gone, as after `rm` of a damaged one.
  void sweep_soon(const std::string& session, bool checks_forks = false);

 private:
  class Sweep;

  void start_some();
  void wake_after(Duration pause);

  Runtime runtime_;
  Catalog& catalog_;
  Manifests& manifests_;
  std::deque<std::pair<Time, std::string>> queue_;  // With the time at which each is due.
  std::map<std::string, bool> waiting_;             // The same, with `checks_forks`.
  std::map<std::string, Pending> sweeps_;
  Pending timer_;
};

}  // namespace shardkeep
