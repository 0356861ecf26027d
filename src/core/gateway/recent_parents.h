// The manifests that a gateway has lately read for forks. Thousands of forks may name one parent at
// the same moment, and a fork's swap does not rest on the copy being current (F3).
#pragma once

#include <map>

#include "core/gateway/tuning.h"
#include "core/manifests/manifests.h"
#include "core/paxos/snapshots.h"

namespace shardkeep {

class RecentParents {
 public:
  explicit RecentParents(Clock& clock) : clock_(clock) {}

  // The name is the public or the stored one. Null unless a recent copy lists that snapshot.
  const ManifestRead* find(const std::string& name, uint64_t snapshot) const {
    const auto found = reads_.find(name);
    const bool lists_it = found != reads_.end() && find_snapshot(*found->second.manifest, snapshot);
    return lists_it ? &found->second : nullptr;
  }

  void note(const std::string& name, const ManifestRead& read) {
    if (!read.manifest) return void(reads_.erase(name));
    if (reads_.empty()) timer_ = clock_.after(kParentsRememberedFor, [this] { reads_.clear(); });
    if (reads_.size() >= kMaxParentsRemembered && !reads_.contains(name)) return;
    ManifestRead& known = reads_[name];
    if (read.as_of >= known.as_of) known = read;
  }

 private:
  Clock& clock_;
  std::map<std::string, ManifestRead> reads_;
  Pending timer_;
};

}  // namespace shardkeep
