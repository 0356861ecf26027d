// What a holder does once it has heard that a session was recovered (R8). A recovery changes only
// the manifest, so the slots have to shut out for themselves whoever has not noticed it.
#pragma once

#include <set>
#include <string>

#include "core/holder/manifest_cache.h"

namespace shardkeep {

// Whether the manifest shows a recovery for which the holding has yet to end its vote.
bool has_a_vote_to_end(ExtentId extent, const wire::StoredHolding& state,
                       const wire::Manifest& manifest);

class RecoveryFence {
 public:
  RecoveryFence(Runtime runtime, Storage& store, ManifestCache& cache);

 private:
  void end_votes_after(Duration pause);
  bool end_votes_of(const std::string& session);

  Runtime runtime_;
  Storage& store_;
  const ManifestCache& cache_;
  std::set<std::string> recovered_;  // Sessions that may still have a vote to end.
  Pending step_;
  Pending subscription_;
};

}  // namespace shardkeep
