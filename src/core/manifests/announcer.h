// Tells holders that a manifest has changed. This is only a hint, so it is never retried.
#pragma once

#include <map>
#include <set>

#include "core/membership/membership.h"
#include "wire/transport.h"

namespace shardkeep {

// The holders of all extents, with the incoming and the parked ones.
std::set<NodeId> nodes_of(const wire::Manifest& manifest);

class Announcer {
 public:
  Announcer(Runtime runtime, Transport& transport, const Membership& membership)
      : runtime_(runtime), transport_(transport), membership_(membership) {}

  void announce(wire::Request request, const std::set<NodeId>& nodes);
  // The same for a creation or a deletion. While a node makes many of those, each holder gets its
  // hints a few at a time, because a message costs both nodes far more than what it says.
  void announce_soon(wire::Request request, const std::set<NodeId>& nodes);

 private:
  struct Call {
    Pending call;
    Pending timer;  // First delays the sending, and then times the call out.
  };

  void send(uint64_t number, const Address& address, NodeId node, const wire::Request& request);
  void send_waiting(NodeId node);
  void send_all_waiting();

  Runtime runtime_;
  Transport& transport_;
  const Membership& membership_;
  std::map<uint64_t, Call> calls_;  // Oldest first.
  uint64_t sent_ = 0;
  std::map<NodeId, std::vector<std::shared_ptr<const wire::ManifestChanged>>> waiting_;
  NodeId sent_up_to_{};
  int changes_in_period_ = 0;
  bool was_busy_ = false;  // In the last period.
  Pending period_;
};

}  // namespace shardkeep
