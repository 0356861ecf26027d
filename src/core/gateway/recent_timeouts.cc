#include "core/gateway/recent_timeouts.h"

namespace shardkeep {
namespace {

constexpr Duration kMemory = 4s;

}  // namespace

void Silences::note(NodeId node, const Address& address, Time since) {
  const auto [entry, is_new] = silences_.try_emplace(node, Silence{.since = since});
  if (!is_new) return;
  const auto forget = [this, node](auto&&...) { silences_.erase(NodeId{node}); };
  wire::Request ping;
  ping.mutable_ping();
  // A refusal ends the silence too: it costs the next placement no time.
  entry->second.ping = transport_.call(address, ping, {}, forget);
  entry->second.expiry = runtime_.clock.after(kMemory, forget);
}

std::optional<Time> Silences::silent_since(NodeId node) const {
  const auto found = silences_.find(node);
  if (found == silences_.end()) return std::nullopt;
  return found->second.since;
}

}  // namespace shardkeep
