// Nodes that recently left a probe unanswered, so that the next placement need not wait for them
// too. This covers the seconds before the member list shows them as down.
#pragma once

#include <map>
#include <optional>

#include "wire/transport.h"

namespace shardkeep {

class RecentTimeouts {
 public:
  RecentTimeouts(Runtime runtime, Transport& transport)
      : runtime_(runtime), transport_(transport) {}

  // Remembers the node until it answers a ping, or for a few seconds.
  void note(NodeId node, const Address& address, Time since);
  std::optional<Time> silent_since(NodeId node) const;

 private:
  struct Silence {
    Time since;
    Pending ping;
    Pending expiry;
  };

  Runtime runtime_;
  Transport& transport_;
  std::map<NodeId, Silence> recent_timeouts_;
};

}  // namespace shardkeep
