// Changes that a node knows etcd to have made. An etcd that lacks one was rolled back, whatever its
// id, and however far other writers have taken its revision since (R13).
#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/catalog/kv.h"

namespace shardkeep {

// A key's revision only rises, and whoever deletes the key writes its tombstone.
struct Landmark {
  std::string key;
  std::string tombstone;  // Empty if the key is never deleted.
  Revision revision = 0;  // 0 if there is no landmark.
  bool operator==(const Landmark&) const = default;
};

struct Landmarks {
  // The node's last write to a key that nobody else writes, so nobody can cover up its loss.
  Landmark own;
  // The newest change of a manifest that it holds. That covers the time since its own write.
  Landmark newest;
  bool operator==(const Landmarks&) const = default;

  std::vector<KvRange> reads() const;
  // The revision of one that the replies to `reads` lack, or 0. They must not be stale.
  Revision missing_in(std::span<const KvPage> pages) const;
};

}  // namespace shardkeep
