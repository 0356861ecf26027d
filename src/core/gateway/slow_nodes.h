// The nodes that have lately kept a gateway waiting for their agreement to a slot, long after the
// others. One with a slow disk answers pings at once, so no probe can tell.
#pragma once

#include <map>

#include "base/ids.h"
#include "core/gateway/tuning.h"

namespace shardkeep {

class SlowNodes {
 public:
  void note(NodeId node, Time now) {
    std::erase_if(until_, [&](const auto& entry) { return entry.second <= now; });
    until_[node] = now + kSlowToAgreeFor;
  }

  bool has(NodeId node, Time now) const {
    const auto found = until_.find(node);
    return found != until_.end() && now < found->second;
  }

 private:
  std::map<NodeId, Time> until_;
};

}  // namespace shardkeep
