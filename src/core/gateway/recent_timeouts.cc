#include "core/gateway/recent_timeouts.h"

#include "core/catalog/tuning.h"

namespace shardkeep {

void RecentTimeouts::note(NodeId node, const Address& address, Time since) {
  const auto [entry, is_new] = recent_timeouts_.try_emplace(node, Silence{.since = since});
  if (!is_new) return;
  const auto forget = [this, node](auto&&...) { recent_timeouts_.erase(NodeId{node}); };
  wire::Request ping;
  ping.mutable_ping();
  // A refused connection ends the entry too, because it does not delay the next placement.
  entry->second.ping = transport_.call(address, ping, {}, forget);
  entry->second.expiry = runtime_.clock.after(kRememberTimeoutFor, forget);
}

std::optional<Time> RecentTimeouts::silent_since(NodeId node) const {
  const auto found = recent_timeouts_.find(node);
  if (found == recent_timeouts_.end()) return std::nullopt;
  return found->second.since;
}

}  // namespace shardkeep
